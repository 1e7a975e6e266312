package coordinator

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/overview"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// listFrom reads a listing to its end, and returns its ids and its last cursor.
func (s *site) listFrom(after string, filter url.Values) (ids []string, next string) {
	s.t.Helper()
	s.within(time.Minute, "the listing has no end", func() bool {
		p, err := s.Search(s.t.Context(), s.addr, s.operator, after, true, filter)
		if client.Final(err) {
			s.t.Fatal(err)
		} else if err != nil {
			return false
		}
		for _, l := range p.Reports {
			if ids = append(ids, l.ID); len(l.Report) == 0 {
				s.t.Errorf("%s is not in full", l.ID)
			}
		}
		after = p.Next
		return !p.More
	})
	return ids, after
}

func TestAListingGoesOnAcrossTheGainOfACell(t *testing.T) {
	need.TimeOrCI(t)
	first := newSite(t, 1, time.Hour)
	first.startAll()
	first.fileFor("before", "tech")
	_, next := first.listFrom("", nil)
	eu := first.addCell("eu", 1)
	unite(first, eu)
	var want []string
	for _, call := range []string{"a@@eu", "b", "c@@eu", "d@@eu", "e"} {
		first.fileFor(call, "tech")
		want = append(want, call+"/tech")
		time.Sleep(2 * time.Millisecond) // so that their dates differ
	}
	eu.fileFor("a@@eu", "clinic")
	got, next := eu.listFrom(next, nil)
	if !slices.Equal(got, append(want, "a@@eu/clinic")) {
		t.Errorf("listed %v", got)
	}
	first.fileFor("f@@eu", "tech")
	for _, filter := range []url.Values{nil, {"cell": {"eu"}}} {
		if got, _ := first.listFrom(next, filter); !slices.Equal(got, []string{"f@@eu/tech"}) {
			t.Errorf("with %v, it goes on with %v", filter, got)
		}
	}
	if got, _ := first.listFrom("", url.Values{"party": {"clinic"}}); !slices.Equal(got, []string{"a@@eu/clinic"}) {
		t.Errorf("found %v", got)
	}
	first.gets(400, "GET /v1/reports?after=0.x_eu.", first.operator)
}

func TestAListingOfOneNamedCellGoesOnAcrossTheGainOfAnother(t *testing.T) {
	need.TimeOrCI(t)
	keys := newSite(t, 1, time.Hour)
	us, eu := keys.addCell("us", 1), keys.addCell("eu", 1)
	us.giveMap(mapOf(us) + "plain: [us]\n")
	us.startAll()
	us.fileFor("before", "tech")
	_, next := us.listFrom("", nil)
	for _, s := range []*site{us, eu} {
		s.giveMap(mapOf(us, eu) + "plain: [us]\n")
	}
	eu.startAll()
	eu.awaitCells()
	eu.fileFor("after@@eu", "tech")
	if got, _ := eu.listFrom(next, nil); !slices.Equal(got, []string{"after@@eu/tech"}) {
		t.Errorf("it goes on with %v", got)
	}
}

func TestLiveCallsAreListedFromEveryCellOrNotAtAll(t *testing.T) {
	first, eu := twoCells(t)
	want := []string{"a", "b@@eu", "c@@eu", "d@@eu", "e"}
	for _, call := range want {
		token := first.tokenFor(call, "tech")
		first.Hello(t.Context(), first.addr, token, meet.Hello{Place: first.places(token, meet.Hello{}).Place})
	}
	var got []string
	for after := ""; ; {
		var p backend.LivePage
		must(t, json.Unmarshal([]byte(eu.gets(200, "GET /v1/live?limit=2&after="+after, first.operator)), &p))
		for _, c := range p.Calls {
			got = append(got, c.Call)
		}
		if after = p.Next; after == "" {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("listed %v", got)
	}
	eu.stopAll()
	for _, request := range []string{"GET /v1/live", "GET /v1/reports"} {
		if status, body := first.ask(request, first.operator, ""); status != 503 {
			t.Errorf("with a cell away, %s gets %d %s", request, status, body)
		}
		first.gets(200, request+"?cell=0", first.operator)
	}
}

func TestACoordinatorWhoseMapLacksACellListsNothing(t *testing.T) {
	first, eu := twoCells(t)
	us := first.addCell("us", 1)
	us.giveMap(mapOf(first, eu, us))
	us.startAll()
	us.awaitCells()
	for _, request := range []string{"GET /v1/live", "GET /v1/reports", "GET /v1/cells"} {
		if status, body := first.ask(request, first.operator, ""); status != 503 {
			t.Errorf("%s gets %d %s", request, status, body)
		}
	}
	fleet := overview.Survey(t.Context(), us.Client, us.addrs, us.operator)
	if text := fmt.Sprint(fleet.Troubles); len(fleet.Coordinators) != 3 || !strings.Contains(text, "different maps") {
		t.Errorf("the operator is shown %+v", fleet)
	}
}

// It follows "Lose and restore a cell" in docs/cells.md.
func TestACellIsLostAndRestoredWhileTheOtherServes(t *testing.T) {
	first, eu := twoCells(t)
	removed := first.tokenFor("c1@@eu", "thief")
	first.fileFor("c1@@eu", "tech")
	first.gets(204, deleting("c1@@eu/thief", time.Now().Add(-time.Second)), first.operator)
	first.gets(400, "GET /v1/backup", first.operator)
	var ofEU, ofFirst bytes.Buffer
	must(t, first.BackupOf(t.Context(), first.addr, first.operator, "eu", &ofEU))
	must(t, first.BackupOf(t.Context(), eu.addr, first.operator, "0", &ofFirst))
	first.fileFor("after-the-backup@@eu", "tech")
	_, next := first.listFrom("", nil)

	eu.wipeAll()
	first.places(first.tokenFor("c2", "tech"), meet.Hello{})
	first.fileFor("c2", "tech")
	dir := eu.configs[0].Store.Dir
	if _, cell, err := Restore(dir, 1, &ofFirst); err != nil || cell != "0" {
		t.Fatal(cell, err)
	} else if _, err := openMap(eu.configs[0]); err == nil {
		t.Error("it starts from another cell's backup")
	}
	eu.wipeAll()
	_, _, err := Restore(dir, 1, &ofEU)
	must(t, err)
	unite(first, eu)

	first.keepsOut(0, removed)
	if got, _ := first.listFrom("", nil); !slices.Equal(got, []string{"c1@@eu/tech", "c2/tech"}) {
		t.Errorf("listed %v", got)
	}
	first.gets(409, "GET /v1/reports?after="+next, first.operator)
}

func TestARegionsReportsAreReadOnlyThere(t *testing.T) {
	first, eu := twoCells(t)
	regional := strings.Replace(mapOf(first, eu), "eu: {", "eu: {region: europe, ", 1)
	first.giveMap(regional)
	eu.giveMap(regional)
	for _, s := range []*site{first, eu} {
		s.within(time.Minute, "the map is not taken", func() bool { return strings.Contains(s.gets(200, "GET /v1/cells", s.operator), "europe") })
	}
	first.fileFor("c1@@eu", "tech")
	first.fileFor("c2", "tech")
	for _, path := range []string{"reports/c1@@eu/tech", "calls/c1@@eu", "calls/c1@@eu/explanation", "reports?cell=eu&full=true", "backup?cell=eu"} {
		if body := first.gets(307, "GET /v1/"+path, first.operator); !strings.Contains(body, eu.addr) {
			t.Errorf("%s is sent to %s", path, body)
		}
	}
	first.gets(400, "GET /v1/reports?full=true", first.operator)
	if ids, err := first.List(t.Context(), first.addr, first.operator); len(ids) != 2 {
		t.Errorf("listed %v: %v", ids, err)
	}
	if r, err := first.Get(t.Context(), first.addr, first.operator, "c1@@eu/tech"); r.Party != "tech" {
		t.Errorf("our own client does not follow: %v", err)
	}
	if all, _ := eu.listFrom("", nil); len(all) != 2 {
		t.Errorf("in the region, %v are listed", all)
	}
}

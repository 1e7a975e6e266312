package overview

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/table"
)

func entry(id string, seq uint32, calls int, health float64) table.Entry {
	return table.Entry{ID: id, Region: "eu", Seq: seq, Load: table.Load{Capacity: 10, Reserve: 1, Calls: calls, Health: health}}
}

func TestARelayIsSilentOnlyIfNoCoordinatorHearsIt(t *testing.T) {
	f := combine([]Coordinator{
		{Addr: "cut-off", State: "not ready", table: []table.Entry{entry("a", 1, 9, 0), entry("b", 5, 7, 0)}},
		{Addr: "fine", State: "leader", table: []table.Entry{entry("a", 90, 4, 1), entry("b", 5, 7, 0)}},
	})
	if want := []string{"coordinator cut-off is not ready", `relay "b" is silent`}; !slices.Equal(f.Troubles, want) {
		t.Errorf("troubles are %q, want %q", f.Troubles, want)
	}
	if eu := f.Regions[0]; eu.Seated != 4 || eu.Free != 5 || eu.Capacity != 10 {
		t.Errorf("the region counts more than relay a: %+v", eu)
	}
}

func TestANameCannotSteerTheTerminal(t *testing.T) {
	f := combine([]Coordinator{{table: []table.Entry{entry("\x1b[2J", 1, 0, 0)}}})
	var out strings.Builder
	f.Print(&out)
	if text := out.String() + strings.Join(f.Troubles, ""); strings.Contains(text, "\x1b") {
		t.Errorf("printed %q", text)
	}
}

func TestACoordinatorThatNoRelayReportsToIsATrouble(t *testing.T) {
	f := combine([]Coordinator{{Addr: "new", State: "ready"}, {Addr: "old", State: "leader", table: []table.Entry{entry("a", 90, 4, 1)}}})
	if len(f.Troubles) != 1 || !strings.HasPrefix(f.Troubles[0], "coordinator new hears no relay") {
		t.Errorf("troubles are %q", f.Troubles)
	}
}

func TestACoordinatorThatCannotSealIsATrouble(t *testing.T) {
	dir := t.TempDir()
	auth.Generate(dir)
	keys, err := auth.Load(dir, auth.Coordinator)
	if err != nil {
		t.Fatal(err)
	}
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			json.NewEncoder(w).Encode(client.Status{Ready: true, Leader: true, Why: "access denied"})
		} else {
			json.NewEncoder(w).Encode([]table.Entry{entry("a", 90, 4, 1)})
		}
	}))
	node.TLS = keys.ServerTLS()
	node.StartTLS()
	defer node.Close()
	c := client.New(keys.Pin, nil)
	defer c.End()
	f := combine([]Coordinator{ask(t.Context(), c, node.Listener.Addr().String(), "")})
	if len(f.Troubles) != 1 || !strings.HasSuffix(f.Troubles[0], "cannot use the object storage") || f.Coordinators[0].Why != "access denied" {
		t.Errorf("troubles are %q, and it is %+v", f.Troubles, f.Coordinators[0])
	}
}

func TestARelayThatDrainedAndLeftIsNoTroubleButDifferentSecretsAre(t *testing.T) {
	gone := entry("b", 1, 0, 0)
	gone.Draining = true
	for digest, troubles := range map[string]int{"x": 0, "y": 1} {
		relays := []table.Entry{entry("a", 1, 0, 1), gone}
		f := combine([]Coordinator{{table: relays, secrets: map[string]string{"1": "w", "2": "x"}}, {table: relays, secrets: map[string]string{"2": digest}}})
		if len(f.Troubles) != troubles {
			t.Errorf("with %s: %q", digest, f.Troubles)
		}
	}
}

func TestARegionThatTheHealthyRelaysCouldNotTakeOverIsATrouble(t *testing.T) {
	in := func(region string, e table.Entry) table.Entry {
		e.Region = region
		return e
	}
	page := func(e table.Entry, taken int) table.Entry {
		e.Web = &table.Web{Seats: 20, Taken: taken}
		return e
	}
	a, b := entry("a", 1, 6, 1), entry("b", 1, 6, 1)
	for want, relays := range map[string][]table.Entry{
		"":                          {a, b, in("us", entry("c", 1, 4, 1)), in("asia", entry("d", 1, 4, 1))},
		"only 11 of its 12 calls":   {a, b, in("us", entry("c", 1, 5, 1)), in("asia", entry("d", 1, 4, 1))},
		"only 6 of its 12 calls":    {a, b, in("us", entry("c", 1, 0, 0.4)), in("asia", entry("d", 1, 4, 1))},
		"only 0 of its 12 browsers": {page(a, 12), in("us", entry("c", 1, 0, 1))},
	} {
		troubles := strings.Join(combine([]Coordinator{{table: relays}}).Troubles, "; ")
		if said := strings.Contains(troubles, `if region "eu" failed`); said != (want != "") || !strings.Contains(troubles, want) {
			t.Errorf("troubles are %q, want %q", troubles, want)
		}
	}
	if f := combine([]Coordinator{{table: []table.Entry{a, b}}}); len(f.Troubles) > 0 {
		t.Errorf("a cluster of one region has the troubles %q", f.Troubles)
	}
}

func TestStatusSaysWhyRelaysTurnPartiesAway(t *testing.T) {
	shared, spent := entry("a", 1, 1, 1), entry("b", 1, 9, 1)
	shared.Strain = &table.Strain{Refused: map[table.Cause]uint64{table.OverShare: 4}}
	spent.Strain = &table.Strain{Used: 0.94, Full: table.NoCores, CeilingKbps: 2300}
	f := combine([]Coordinator{{table: []table.Entry{shared, spent}}})
	if len(f.Troubles) != 1 || !strings.Contains(f.Troubles[0], "--address-share") {
		t.Errorf("troubles are %q", f.Troubles)
	}
	var out strings.Builder
	if f.Print(&out); !strings.Contains(out.String(), "94%, ceiling 2300") || !strings.Contains(out.String(), table.NoCores.Advice()) {
		t.Errorf("it prints:\n%s", &out)
	}
}

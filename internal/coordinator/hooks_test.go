package coordinator

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/durable"
)

// So no crash can lose it. Only an answer that ran out of patience is excused.
func TestAJoinIsOnDiskBeforeItsPartyIsTold(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	t.Cleanup(receiver.Close)
	s.configs[0].Webhook = receiver.URL
	s.startAll()
	s.admits(0, s.token("first", 0))
	for n := range 10 {
		call := fmt.Sprint("visit-", n)
		token, err := s.keys.JoinToken(call, "tech", time.Now(), time.Hour)
		must(t, err)
		began := time.Now()
		if _, err := s.Hello(t.Context(), s.addr, token, meet.Hello{}); err != nil || time.Since(began) >= savePatience {
			continue
		}
		list := func() []string {
			names, _ := filepath.Glob(filepath.Join(s.configs[0].Store.Dir, webhookFolder, "*"))
			return names
		}
		names := list()
		saved := slices.ContainsFunc(names, func(name string) bool {
			text, err := os.ReadFile(name)
			return err != nil || bytes.Contains(text, []byte(call)) // one that has gone was merged into another
		})
		if !saved && slices.Equal(names, list()) {
			t.Errorf("a crash now would lose the join of %s", call)
		}
	}
}

// It was alone, so it could give the join to nobody. Its party's report is all that is left to tell of the stay.
func TestAStayIsToldOfThoughTheOnlyCoordinatorThatHeardItLostItsDisk(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	var told sync.Map
	var receiving atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if e, err := backend.WebhookSecret(s.keys.WebhookSecret).Read(r); err != nil || !receiving.Load() {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			told.Store(e.Type+" "+e.Data.Party+" "+e.Data.Stay, true)
		}
	}))
	t.Cleanup(receiver.Close)
	for id := range s.configs {
		s.configs[id].Webhook = receiver.URL
	}
	s.startAll()
	s.stop(0)
	s.stop(1)
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addrs[2], token, meet.Hello{Stay: 1})
	must(t, err)
	s.replaceDisk(2)
	receiving.Store(true)

	never := s.token("never-joined", 0)
	must(t, s.Deliver(t.Context(), s.addrs, never, stayOf(never, 1)))
	must(t, s.Deliver(t.Context(), s.addrs, auth.Stub(token, w.Stub), stayOf(token, 1)))
	has := func(kind, party string) bool {
		_, ok := told.Load(kind + " " + party + " " + report.StayName(1))
		return ok
	}
	s.within(30*time.Second, "its join or its leave has not come", func() bool { return has(backend.PartyJoined, "tech") && has(backend.PartyLeft, "tech") })
	if has(backend.PartyJoined, "never-joined") {
		t.Error("a party that had no place is said to have joined")
	}
}

// A stub outlives its party's removal. It is a sign only of the stay that it was given to.
func TestAStubTellsOfNoStayButItsOwn(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	var told sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if e, err := backend.WebhookSecret(s.keys.WebhookSecret).Read(r); err == nil {
			told.Store(e.Type+e.Data.Stay, true)
		}
	}))
	t.Cleanup(receiver.Close)
	s.configs[0].Webhook = receiver.URL
	s.startAll()
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1})
	must(t, err)
	for _, stay := range []int{2, 1} {
		must(t, s.Deliver(t.Context(), s.addrs[:1], auth.Stub(token, w.Stub), stayOf(token, stay)))
	}
	has := func(kind string, stay uint64) bool { _, ok := told.Load(kind + report.StayName(stay)); return ok }
	s.within(30*time.Second, "the true stay's leave has not come", func() bool { return has(backend.PartyLeft, 1) })
	if time.Sleep(200 * time.Millisecond); has(backend.PartyJoined, 2) || has(backend.PartyLeft, 2) {
		t.Error("the backend is told of a stay that never was")
	}
}

// A place and its join are saved apart, so a kill before the party is answered can keep the first without the second.
func TestALeaveHasItsJoinThoughAKillKeptOnlyThePlace(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	var told sync.Map
	var receiving atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if e, err := backend.WebhookSecret(s.keys.WebhookSecret).Read(r); err != nil || !receiving.Load() {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			told.Store(e.Type, true)
		}
	}))
	t.Cleanup(receiver.Close)
	s.configs[0].Webhook = receiver.URL
	s.startAll()
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1})
	must(t, err)
	s.stop(0)
	must(t, os.RemoveAll(filepath.Join(s.configs[0].Store.Dir, webhookFolder)))
	receiving.Store(true)
	s.startAll()
	_, err = s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1, Place: w.Place, Left: true})
	must(t, err)
	has := func(kind string) bool { _, ok := told.Load(kind); return ok }
	s.within(30*time.Second, "the leave has not come", func() bool { return has(backend.PartyLeft) })
	if time.Sleep(500 * time.Millisecond); !has(backend.PartyJoined) {
		t.Error("the backend is told of a leave with no join")
	}
}

// A stay and its join travel apart, so the store may have the one though the other was lost. Here it is never told.
func TestAReportTellsOfItsJoinThoughTheStoreKnewOfTheStay(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	var told sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if e, err := backend.WebhookSecret(s.keys.WebhookSecret).Read(r); err == nil {
			told.Store(e.Type, true)
		}
	}))
	t.Cleanup(receiver.Close)
	s.startAll()
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1})
	must(t, err)
	s.stop(0)
	must(t, os.Remove(filepath.Join(s.configs[0].Store.Dir, placesFile)))
	s.configs[0].Webhook = receiver.URL
	s.startAll()
	must(t, s.Deliver(t.Context(), s.addrs, auth.Stub(token, w.Stub), stayOf(token, 1)))
	has := func(kind string) bool { _, ok := told.Load(kind); return ok }
	s.within(30*time.Second, "its join or its leave has not come", func() bool { return has(backend.PartyJoined) && has(backend.PartyLeft) })
}

// A kill can keep the places from after a removal without its leave. The party has crashed, and will never say that it left.
func TestARemovedPartysLeaveOutlastsAKill(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	var left, receiving atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if e, err := backend.WebhookSecret(s.keys.WebhookSecret).Read(r); err != nil || !receiving.Load() {
			w.WriteHeader(http.StatusBadGateway)
		} else if e.Type == backend.PartyLeft && e.Data.Party == "tech" {
			left.Store(true)
		}
	}))
	t.Cleanup(receiver.Close)
	s.configs[0].Webhook = receiver.URL
	s.startAll()
	s.admits(0, s.token("tech", 0))
	s.putOut("tech")
	s.admits(0, s.token("clinic", 0))
	s.stop(0)
	must(t, os.RemoveAll(filepath.Join(s.configs[0].Store.Dir, webhookFolder)))
	receiving.Store(true)
	s.startAll()
	s.within(30*time.Second, "the leave has not come", left.Load)
}

// returned lays out a site whose second coordinator can be made to remember that a stay came back. It misses the hang-up.
func returned(t *testing.T) (_ *site, remember, file func(), hasLeft func() bool) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	var left atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if e, err := backend.WebhookSecret(s.keys.WebhookSecret).Read(r); err == nil && e.Type == backend.PartyLeft && e.Data.Returns == 1 {
			left.Store(true)
		}
	}))
	t.Cleanup(receiver.Close)
	for id := range s.configs {
		s.configs[id].Webhook = receiver.URL
	}
	token := s.token("tech", 0)
	filed := stayOf(token, 1)
	k := desk.Kept{Call: "c1", At: time.Duration(time.Now().UnixNano())}
	k.Slots[0] = desk.KeptPlace{Badge: meet.Badge{Party: "tech", Issued: filed.Issued}, Stay: 1, Returns: 1}
	remember = func() {
		must(t, durable.WriteFile(filepath.Join(s.configs[1].Store.Dir, placesFile), appendKept(nil, &k)))
	}
	return s, remember, func() { must(t, s.Deliver(t.Context(), s.addrs[:1], token, filed)) }, left.Load
}

func TestAReportEndsAReturnThatOnlyAnotherCoordinatorToldOf(t *testing.T) {
	s, remember, file, hasLeft := returned(t)
	remember()
	s.startAll()
	file()
	s.within(30*time.Second, "its last leave has not come", hasLeft)
}

// A coordinator that was away skips the reports that the others have told of. Here it has read past this one.
func TestAReportEndsAReturnThoughItIsNotReadForItsWebhook(t *testing.T) {
	s, remember, file, hasLeft := returned(t)
	s.startAll()
	file()
	time.Sleep(3 * time.Second)
	s.stop(1)
	remember()
	s.startAll()
	s.within(30*time.Second, "its last leave has not come", hasLeft)
}

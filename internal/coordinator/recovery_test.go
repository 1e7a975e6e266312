package coordinator

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// It is the same at the upgrade from a release that had no roster.
func TestAStayThatFilesIsToldOfThoughTheRosterHasLostIt(t *testing.T) {
	s, r := hookedSite(t, 1)
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1})
	must(t, err)
	r.open.Store(true)
	s.within(time.Minute, "its join has not come", func() bool { _, ok := r.has(backend.PartyJoined, "tech", 1); return ok })
	s.stopAll()
	must(t, os.RemoveAll(filepath.Join(s.configs[0].Store.Dir, cell.Folder)))
	s.startAll()
	for _, stay := range []int{2, 1} {
		must(t, s.Deliver(t.Context(), s.addrs, auth.Stub(token, w.Stub), stayOf(token, stay)))
	}
	r.awaitBoth("tech", 1, "unknown, presumably filed")
	if _, told := r.has(backend.PartyLeft, "tech", 2); told {
		t.Error("the backend is told of a stay that never was")
	}
}

// Only the roster had them, since the stores were full.
func TestTwoStaysThatCrashedAreMissedThoughEveryCopyOfThemIsLost(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	var full atomic.Bool
	s.sicken(0, func() error { return map[bool]error{true: syscall.ENOSPC}[full.Load()] })()
	s.startAll()
	s.visit()
	full.Store(true)
	s.crash(0)
	s.stopAll()
	full.Store(false)
	must(t, os.RemoveAll(filepath.Join(s.configs[0].Store.Dir, cell.Folder)))
	s.startAll()
	s.doubts(0)
	s.loseRoster()
	s.doubts(0)
}

// doubts waits until a coordinator names a gap. It must never say that the call is reconciled.
func (s *site) doubts(id int) {
	s.t.Helper()
	s.within(time.Minute, "it names no gap", func() bool {
		c := s.account(id)
		if c.Reconciled || !c.Partial {
			s.t.Fatalf("the call is not partial: %+v", c)
		}
		return len(c.Gaps) > 0
	})
}

func (s *site) loseRoster() {
	s.stopAll()
	for _, c := range s.configs {
		must(s.t, os.RemoveAll(filepath.Join(c.Store.Dir, cell.Folder)))
	}
	s.startAll()
}

func TestACallThatBeginsAfterALossReconciles(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	s.loseRoster()
	s.visit()
	if c := s.account(0); !c.Reconciled || len(c.Gaps) != 1 {
		t.Errorf("it is %+v", c)
	}
}

// Its backend's clock is ahead, by more than it takes to lose the disks and found a roster. The store stays shut.
func TestATokenThatWasDatedAheadStaysRemovedThoughMostDisksAreLost(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	const ahead = 20 * time.Second
	tech, asOf := s.token("tech", -ahead), time.Now().Add(ahead)
	var later backend.Removal
	if status, body := s.ask(deleting("c1/tech", asOf), s.operator, ""); status == http.StatusAccepted {
		must(t, json.Unmarshal([]byte(body), &later))
		s.keepsOut(1, tech)
		time.Sleep(time.Duration(later.RetryAfterMs) * time.Millisecond)
	}
	s.putOutAsOf("tech", asOf)
	s.wipeAll()
	s.start(0)
	s.start(1)
	s.admits(0, s.token("clinic", -3*time.Minute))
	s.admitsNobody(0, tech)
}

func TestADeleteThatIsDatedAheadWaitsForItsSecondOrSaysWhenToAskAgain(t *testing.T) {
	need.TimeOrCI(t)
	f := start(t, 1)
	asOf := time.Now().Add(time.Second).Truncate(time.Second)
	if status, _ := f.ask(deleting("c1", asOf), f.operator, ""); status != http.StatusNoContent || time.Now().Before(asOf) {
		t.Errorf("it gave %d, %v before its second", status, time.Until(asOf))
	}
	var later backend.Removal
	status, body := f.ask(deleting("c1", time.Now().Add(2*time.Minute)), f.operator, "")
	if json.Unmarshal([]byte(body), &later); status != http.StatusAccepted || later.RetryAfterMs < 60_000 {
		t.Errorf("it gave %d %s", status, body)
	}
}

// awaitCopy returns once the store has a party's stay.
func (s *site) awaitCopy(id int, party string) {
	s.within(time.Minute, "the store lacks the stay", func() (has bool) {
		var backup bytes.Buffer
		s.Backup(s.t.Context(), s.addrs[id], s.operator, &backup)
		reports.Found(s.t.TempDir(), 1, func(a *archive.Archive) error {
			err := a.Import(&backup, func(string, []byte) error { return nil })
			open, _ := a.StaysAfter(0)
			has = slices.ContainsFunc(open, func(r archive.Record) bool { _, name := report.Split(r.ID); return name == party })
			return err
		})
		return has
	})
}

// The receiver was down, so both joins were waiting. Neither report has a stub that could prove its stay.
func TestAfterALossTheBackendIsToldOfTheStaysInTheStoreAndOfTheGap(t *testing.T) {
	s, r := hookedSite(t, 1)
	s.takePlace(0, "tech")
	began := time.Now()
	time.Sleep(time.Second) // a gap begins at a whole second, so one that is dated by anything after the first join now shows
	clinic := s.takePlace(0, "clinic")
	s.awaitCopy(0, "clinic")
	lost := time.Now()
	s.loseRoster()
	s.putOut("tech")
	if untold, _ := s.untold(); !slices.Contains(untold, "clinic") {
		t.Errorf("those who may not know of the removal are %q", untold)
	}
	must(t, s.Deliver(t.Context(), s.addrs, clinic, stayOf(clinic, 1)))
	r.awaitBoth("clinic", 1, "unknown, presumably filed")
	s.within(time.Minute, "the gap is not told of", func() bool { return r.lost.Load() != nil })
	if gap := r.lost.Load(); gap.From.After(began) || gap.From.Before(began.Add(-5*time.Minute)) || gap.Until.Before(lost) {
		t.Errorf("the gap is from %v until %v, and events were lost from %v until %v", gap.From, gap.Until, began, lost)
	}
}

// Only 1 and 2 had the stay, and no store did. 2 loses its disk, and founds a roster with 0 while 1 is away.
func TestOneBadDiskBesideACoordinatorThatWasAwayLosesNothing(t *testing.T) {
	s, r := hookedSite(t, 3)
	s.visit()
	s.stopAll()
	var full atomic.Bool
	for id := range s.addrs {
		s.sicken(id, func() error { return map[bool]error{true: syscall.ENOSPC}[full.Load()] })()
	}
	s.startAll()
	s.stop(0)
	full.Store(true)
	for _, token := range s.crash(1) {
		_, err := s.greet(t.Context(), s.addrs[1], token, meet.Hello{Stay: 1}.Withdrawing())
		must(t, err)
	}
	s.within(time.Minute, "they are still listed", func() bool {
		f := *s.fixture
		f.addr = s.addrs[1]
		status, _ := f.ask("GET /v1/live/c1", s.operator, "")
		return status == http.StatusNotFound
	})
	s.stopAll()
	full.Store(false)
	must(t, os.RemoveAll(s.configs[2].Store.Dir))
	s.start(0)
	s.start(2)
	s.admits(0, s.token("newer", -time.Minute))
	_, err := s.greet(t.Context(), s.addr, s.token("newer", -time.Minute), meet.Hello{}.Withdrawing())
	must(t, err)
	s.startAll()
	r.awaitBoth("tech", 1, "unknown, presumably hung_up")
	s.within(time.Minute, "the call does not reconcile", func() bool { return s.account(0).Reconciled })
	if gap := r.lost.Load(); gap != nil {
		t.Errorf("the backend is told of a gap: %+v", gap)
	}
}

func (s *site) untold() (names []string, partial bool) {
	var call backend.LiveCall
	_, body := s.ask("GET /v1/live/c1?untold=true", s.operator, "")
	must(s.t, json.Unmarshal([]byte(body), &call))
	for _, p := range call.Parties {
		names = append(names, p.Party)
	}
	return names, call.Partial
}

func TestThePartiesOfACallThatWasEndedAreUntoldUntilTheyFile(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	tokens := s.crash(0)
	s.putOut("")
	s.stopAll()
	s.startAll()
	for i, want := range [][]string{{"clinic", "tech"}, {"clinic"}, nil} {
		s.within(time.Minute, fmt.Sprintf("the untold are not %q", want), func() bool {
			got, partial := s.untold()
			return slices.Equal(got, want) && !partial
		})
		if i < len(tokens) {
			must(t, s.Deliver(t.Context(), s.addrs, tokens[i], stayOf(tokens[i], 1)))
		}
	}
}

// The release before the roster stored one for each party that it turned away.
func TestAWithdrawalInTheStoreIsNoJoin(t *testing.T) {
	for kind, want := range map[string]bool{"": true, archive.Shown: true, archive.Withdrawn: false, archive.Disclaimed: false} {
		if e, ok := eventOf(archive.Record{ID: report.Prefix("c1", "tech", 1) + report.StayName(1) + kind}); ok != want {
			t.Errorf("a stay marked %q gives %+v, %v", kind, e, ok)
		}
	}
}

package coordinator

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/durable"
)

// crash has two parties get places from one coordinator, and say no more. It returns their tokens.
func (s *site) crash(id int) (tokens []string) {
	return []string{s.takePlace(id, "tech"), s.takePlace(id, "clinic")}
}

// takePlace keeps to one token, as a party does: a Hello that got no place may have been committed all the same.
func (s *site) takePlace(id int, party string) (token string) {
	token = s.token(party, 0)
	s.within(30*time.Second, "the party has no place", func() bool {
		time.Sleep(50 * time.Millisecond)
		w, _ := s.Hello(s.t.Context(), s.addrs[id], token, meet.Hello{Stay: 1})
		return w.Place != nil
	})
	return token
}

// visit files a report that names nobody.
func (s *site) visit() {
	token := s.token("later", 0)
	must(s.t, s.Deliver(s.t.Context(), s.addrs, token, stayOf(token, 2)))
}

func (s *site) account(id int) (c report.Call) {
	s.t.Helper()
	s.within(time.Minute, "the call cannot be read", func() bool {
		var err error
		c, err = s.Call(s.t.Context(), s.addrs[id], s.operator, "c1")
		return err == nil
	})
	return c
}

// lacks waits until a coordinator is sure that the call is not reconciled. It must never say that it is.
func (s *site) lacks(id int, when string) {
	s.t.Helper()
	s.within(time.Minute, "it cannot know, "+when, func() bool {
		c := s.account(id)
		if c.Reconciled {
			s.t.Fatal("the call reconciles without the two that crashed,", when)
		}
		return !c.Partial
	})
}

func (s *site) replaceDisk(id int) {
	s.stop(id)
	must(s.t, os.RemoveAll(s.configs[id].Store.Dir))
	s.startAll()
}

func TestTwoStaysThatCrashedAreMissedThoughEveryDiskIsNew(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	tokens := s.crash(1)
	s.visit()
	s.lacks(0, "at once")
	for id := range s.addrs {
		s.replaceDisk(id)
	}
	s.lacks(1, "with new disks")
	for _, token := range tokens {
		must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 1)))
	}
	s.within(time.Minute, "their reports do not close them", func() bool { return s.account(2).Reconciled })
}

func TestTheStaysOfACoordinatorWithAFullDiskAreStoredByTheOthers(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.stop(2)
	s.sicken(2, func() error { return syscall.ENOSPC })()
	s.start(2)
	s.crash(2)
	s.visit()
	s.stop(2)
	s.lacks(0, "with that one gone")
}

func TestAStayThatTookItsPlaceIsMissedThoughNobodyKnowsWhomItMet(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.visit()
	token := s.token("tech", 0)
	w, err := s.greet(t.Context(), s.addr, token, meet.Hello{Stay: 1})
	must(t, err)
	_, err = s.greet(t.Context(), s.addr, token, meet.Hello{Stay: 1, Place: w.Place})
	must(t, err)
	_, err = s.greet(t.Context(), s.addr, token, meet.Hello{Stay: 1}.Withdrawing()) // which is a lie
	must(t, err)
	s.lacks(1, "at once")
	for id := range s.addrs {
		s.replaceDisk(id)
	}
	s.lacks(1, "with new disks")
	must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 1)))
	s.within(time.Minute, "its report does not close it", func() bool { return s.account(2).Reconciled })
}

// A party that waits alone shows its place in a Hello that is held for 20 s, which its coordinator may not outlive.
func TestAPlaceThatIsShownIsRecordedWhileItsHelloIsHeld(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	s.visit()
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1})
	must(t, err)
	var holding sync.WaitGroup
	t.Cleanup(holding.Wait)
	holding.Go(func() { s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1, Place: w.Place, Wait: true}) })
	s.within(meet.MaxWait*3/4, "a call that is under way reconciles", func() bool { return !s.account(0).Reconciled })
}

// Whoever steals the key can make any number of tokens, each with its own room in the store.
func TestARetiredKeyWithdrawsNothing(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	s.visit()
	tokens := s.crash(0)
	folder := filepath.Join(filepath.Dir(s.configs[0].Store.Dir), "coordinator")
	key, err := os.ReadFile(filepath.Join(folder, "backends.pem"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(folder, "retired.pem"), key, 0o600))
	s.within(time.Minute, "the key is not retired", func() bool {
		_, err := s.Hello(t.Context(), s.addr, tokens[0], meet.Hello{Trial: true})
		return client.Final(err)
	})
	for _, token := range tokens {
		s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1}.Withdrawing())
	}
	s.lacks(0, "on the word of a retired key")
}

// The coordinator that gave the places loses its disk in the same moment, and the stores are shut until later.
func TestTwoStaysThatCrashedAreMissedThoughTheStoreNeverHeardOfThem(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := newSite(t, size, time.Hour)
			var full atomic.Bool
			for id := range size {
				s.sicken(id, func() error { return map[bool]error{true: syscall.ENOSPC}[full.Load()] })()
			}
			s.startAll()
			s.visit()
			full.Store(true)
			s.crash(0)
			s.stopAll()
			full.Store(false)
			s.replaceDisk(0)
			s.lacks(1, "once the store is back")
		})
	}
}

func TestACallReconcilesWhileOneCoordinatorIsSilent(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.visit()
	s.stop(2)
	s.within(time.Minute, "the call does not reconcile", func() bool { return s.account(0).Reconciled })
}

// The coordinator that made the offers is down when their parties give up.
func TestOffersThatAreWithdrawnLeaveACallReconciled(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.visit()
	tokens := s.crash(0)
	s.stop(0)
	for _, token := range tokens {
		_, err := s.greet(t.Context(), s.addrs[1], token, meet.Hello{Stay: 1}.Withdrawing())
		must(t, err)
	}
	// Nor can a place that no registrar gave keep the call open.
	s.Hello(t.Context(), s.addrs[1], tokens[0], meet.Hello{Stay: 2, Place: make([]byte, 25), Left: true})
	s.within(time.Minute, "the call does not reconcile", func() bool { return s.account(2).Reconciled })
}

// Its Join may yet be committed, once there is a majority.
func TestAPartyThatGivesUpWaitingWithdraws(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.visit()
	s.stop(1)
	s.stop(2)
	call, err := harborline.Join(t.Context(), s.addr, s.token("tech", 0), harborline.Options{Outbox: t.TempDir()})
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if call.Accepted(ctx) == nil {
		t.Fatal("it is accepted")
	}
	call.Close()
	s.startAll()
	s.within(time.Minute, "the call does not reconcile", func() bool { return s.account(0).Reconciled })
}

func TestStaysThatTheFirstReleaseLeftQueuedReachTheStore(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	s.visit()
	s.stopAll()
	file := filepath.Join(s.configs[0].Store.Dir, "stays", "0000000000000000")
	line := durable.AppendLine(nil, []byte(report.Prefix("c1", "tech", 1)+report.StayName(1)+archive.Shown))
	must(t, errors.Join(os.Mkdir(filepath.Dir(file), 0o700), os.WriteFile(file, line, 0o600)))
	s.startAll()
	s.within(time.Minute, "the file is still there", func() bool { _, err := os.Stat(file); return err != nil })
	s.lacks(0, "after the upgrade")
}

func TestTheRosterAndTheStoreGroupCallsAlikeWhenTheOutboxOverflows(t *testing.T) {
	sum := sha256.Sum256([]byte("c1"))
	if line := spillLine("c1"); !strings.HasPrefix(line, fmt.Sprintf("*%x/", sum[:2])) || !mayLackFrames([]string{line}, nil) {
		t.Errorf("it is marked by %q", line)
	}
}

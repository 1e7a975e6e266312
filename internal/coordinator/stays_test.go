package coordinator

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// crash has two parties get places from one coordinator, and say no more. It returns their tokens.
func (s *site) crash(id int) (tokens []string) {
	for _, party := range []string{"tech", "clinic"} {
		s.within(30*time.Second, "the party has no place", func() bool {
			time.Sleep(50 * time.Millisecond)
			token := s.token(party, 0)
			w, _ := s.Hello(s.t.Context(), s.addrs[id], token, meet.Hello{Stay: 1})
			if w.Place != nil {
				tokens = append(tokens, token)
			}
			return w.Place != nil
		})
	}
	return tokens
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
	must(t, s.Deliver(t.Context(), s.addrs, tokens[0], stayOf(tokens[0], 1)))
	s.within(time.Minute, "one stay alone keeps the call from reconciling", func() bool { return s.account(2).Reconciled })
}

func TestTwoStaysThatCrashedWithNoMajorityAreMissedOnceThereIsOne(t *testing.T) {
	need.TimeOrCI(t)
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := newSite(t, size, time.Hour)
			s.startAll()
			for id := 1; id < size; id++ {
				s.stop(id)
			}
			s.crash(0)
			s.stop(0)
			for id := 1; id < size; id++ {
				s.start(id)
			}
			os.Remove(s.configs[0].Store.Dir + "/" + placesFile) // as when the call was ended
			s.start(0)
			s.awaitReady(s.addrs)
			s.visit()
			s.lacks(1, "once it is back")
		})
	}
}

func TestNoCallIsSaidToReconcileWhileACoordinatorIsSilent(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.visit()
	s.stop(2)
	if c := s.account(0); c.Reconciled || !c.Partial || len(c.Reports) != 1 {
		t.Errorf("it may be setting up the call alone, and yet: %+v", c)
	}
	s.startAll()
	s.within(time.Minute, "the call does not reconcile", func() bool { return s.account(0).Reconciled })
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
	s.stop(2) // which hands on what is left
	s.lacks(0, "with that one gone")
}

// So no crash can lose it. Only an answer that ran out of patience is excused.
func TestAStayIsOnDiskBeforeItsPartyIsTold(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.crash(0)
	s.stop(1)
	s.stop(2)
	for n := range 5 {
		party, began := fmt.Sprint("party-", n), time.Now()
		token, err := s.keys.JoinToken(party, party, began, time.Hour)
		must(t, err)
		if w, _ := s.Hello(t.Context(), s.addr, token, meet.Hello{}); w.Place == nil || time.Since(began) >= 100*time.Millisecond {
			continue
		}
		names, _ := filepath.Glob(filepath.Join(s.configs[0].Store.Dir, staysFolder, "*"))
		if !slices.ContainsFunc(names, func(name string) bool { text, _ := os.ReadFile(name); return bytes.Contains(text, []byte(party)) }) {
			t.Errorf("a crash now would lose the stay of %s", party)
		}
	}
}

// So the loss of that one disk cannot hide it. A busy machine may run out of patience for some.
func TestAStayIsInTheStoreBeforeItsPartyIsToldWhileThereIsAMajority(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.crash(0)
	peer, n, inARow := client.ForNode(s.keys, nil), 0, 0
	defer peer.Close()
	s.within(time.Minute, "stays still wait in the queue when their parties are told", func() bool {
		n++
		call := fmt.Sprint("call-", n)
		token, err := s.keys.JoinToken(call, "tech", time.Now(), time.Hour)
		must(t, err)
		w, _ := s.Hello(t.Context(), s.addr, token, meet.Hello{})
		var q queued
		err = peer.AskPeer(t.Context(), s.addr, "queued-stays", call, &q)
		if inARow++; w.Place == nil || err != nil || len(q.Stays) > 0 {
			inARow = 0
		}
		return inARow == 8
	})
}

// One waits, and the coordinator that alone hears the other is lost with its disk. Both then crash.
func TestAStayThatTookItsPlaceIsMissedThoughNobodyKnowsWhomItMet(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.visit()
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1})
	must(t, err)
	_, err = s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1, Place: w.Place})
	must(t, err)
	_, err = s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1}.Withdrawing()) // which is a lie
	must(t, err)
	s.lacks(1, "at once")
	for id := range s.addrs {
		s.replaceDisk(id)
	}
	s.lacks(1, "with new disks")
	must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 1)))
	s.within(time.Minute, "its report does not close it", func() bool { return s.account(2).Reconciled })
}

// The coordinator that made the offers is down when their parties give up, and hands them to the store only afterwards.
func TestOffersThatAreWithdrawnLeaveACallReconciled(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.visit()
	s.stop(1)
	s.stop(2)
	tokens := s.crash(0)
	s.stop(0)
	s.start(1)
	s.start(2)
	s.within(time.Minute, "it does not listen", func() bool { _, err := s.Status(t.Context(), s.addrs[1]); return err == nil })
	for _, token := range tokens {
		s.Hello(t.Context(), s.addrs[1], token, meet.Hello{Stay: 1}.Withdrawing()) // it may be refused, for doubts about removals
	}
	// Nor can a place that no desk gave keep the call open.
	s.Hello(t.Context(), s.addrs[1], tokens[0], meet.Hello{Stay: 2, Place: make([]byte, 21), Left: true})
	s.startAll()
	s.within(time.Minute, "the call does not reconcile", func() bool { return s.account(2).Reconciled })
}

// Another coordinator may have offered it a place. With no majority, what it says stays in the queue.
func TestAPartyThatIsTurnedAwayWithdraws(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.stop(1)
	s.stop(2)
	expired, err := s.keys.JoinToken("c1", "tech", time.Now().Add(-2*time.Hour), time.Hour)
	must(t, err)
	peer := client.ForNode(s.keys, nil)
	defer peer.Close()
	s.within(time.Minute, "it says nothing", func() bool { // a busy machine may take longer than Close waits
		call, err := harborline.Join(t.Context(), s.addr, expired, harborline.Options{Outbox: t.TempDir()})
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if call.Accepted(ctx) == nil {
			t.Fatal("it is accepted")
		}
		call.Close()
		var q queued
		peer.AskPeer(t.Context(), s.addr, "queued-stays", "c1", &q)
		return len(q.Stays) > 0 && strings.HasSuffix(q.Stays[0], archive.Withdrawn)
	})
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

package webhooks

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/durable"
)

const refused = http.StatusInternalServerError

func TestAFleetsEventsKeepUpWithAReceiverThatTakes50ms(t *testing.T) {
	need.TimeOrCI(t)
	simulate(t, func(r *rig) {
		r.answer = func(backend.Event, http.Header) int { time.Sleep(50 * time.Millisecond); return http.StatusOK }
		r.start()
		const seconds = 4
		for range 100 * seconds {
			r.tell("in", 25, "")
			r.tell("out", 25, "hung_up")
			r.file(25)
			time.Sleep(10 * time.Millisecond)
		}
		r.hasGot(7500*seconds, time.Second/2)
		r.isAtRest(0)
	})
}

func TestEventsOutlastADeadReceiverAndTheLossOfTheirSender(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		r.file(250)
		_, stop := r.start()
		r.tell("early", 500, "")
		time.Sleep(10 * time.Second)
		r.tell("late", 500, "timeout")
		stop()
		r.recover()
		r.file(2 * lookBack)
		r.config.Dir = r.TempDir()
		r.start()
		r.hasGot(1250+2*lookBack, 2*time.Second)
		r.isAtRest(0)
	})
}

func TestOnlyTheLeaderSendsAndTheNextRepeatsNothingThatWasCommitted(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, func(e backend.Event) bool { return e.Data.Party == "p3" || e.Data.ReportID == "c/3" })
		r.start()
		r.tell("p", 10, "")
		r.file(10)
		r.hasGot(18, time.Second)
		r.locked(func() {
			if r.term = 0; r.store.Untold != 3 {
				r.Errorf("the store is told that %d is the first to be sent", r.store.Untold)
			}
		})
		time.Sleep(time.Second)
		r.recover()
		r.tell("p", 1, "")
		r.hasGot(18, lastRetry)
		r.locked(func() { r.term = 2 })
		r.hasGot(21, 2*time.Second)
		r.isAtRest(0)
	})
}

func TestEventsThatAreAlwaysRefusedHoldUpNoOtherOfTheirType(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, func(e backend.Event) bool { return e.Data.Call == "refused" })
		r.start()
		r.tell("refused", 4*newAtOnce, "")
		r.tell("taken", 1, "")
		r.hasGot(1, 2*outboxEvery)
		time.Sleep(3 * lastRetry)
		r.tell("taken", 1, "")
		r.hasGot(2, 2*outboxEvery)
		r.recover()
		r.hasGot(2+4*newAtOnce, lastRetry+5*time.Second)
		r.isAtRest(0)
	})
}

func TestATypeThatIsAlwaysRefusedOrHangsHoldsUpNoOther(t *testing.T) {
	for _, status := range []int{refused, hang} {
		t.Run("", func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.refuse(status, func(e backend.Event) bool { return e.Type != backend.PartyJoined })
				r.start()
				r.file(2000)
				r.tell("out", 2000, "hung_up")
				time.Sleep(5 * time.Second)
				r.tell("in", 10, "")
				r.hasGot(10, 2*outboxEvery)
			})
		})
	}
}

// A lane keeps no report, so 30,000 of any size stand for more than 64 MB.
func TestReportsThatAreAlwaysRefusedStopNoLaterOne(t *testing.T) {
	need.TimeOrCI(t)
	simulate(t, func(r *rig) {
		r.refuse(refused, func(e backend.Event) bool { return e.Data.ReportID != "c/30001" })
		r.start()
		r.file(30_000)
		r.hasGot(0, 5*time.Second)
		r.file(1)
		r.hasGot(1, 2*storeEvery)
	})
}

func TestARefusedEventIsTriedAgainSoonThoughOthersAlwaysFail(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		r.start()
		r.tell("never", 1, "")
		time.Sleep(5 * lastRetry)
		r.tell("once", 1, "")
		time.Sleep(2 * outboxEvery)
		r.refuse(refused, func(e backend.Event) bool { return e.Data.Call == "never" })
		r.hasGot(1, 2*firstRetry)
	})
}

func TestADeadReceiverIsNotFloodedHoweverManyWait(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		r.tell("p", 5000, "")
		s, _ := r.start()
		time.Sleep(10 * time.Second)
		if n := s.Failed.Load(); n > 5000+10*2*256 || s.Waiting() != 5000 {
			r.Errorf("%d tries, and %d wait", n, s.Waiting())
		}
	})
}

func TestScatteredRefusalsLoseNothingAtAChangeOfLeader(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, func(e backend.Event) bool { return strings.HasSuffix(e.Data.Party, "7") })
		r.start()
		r.tell("p", 20*mostSaved, "")
		r.hasGot(18*mostSaved, time.Second)
		r.locked(func() { r.term++ })
		time.Sleep(time.Second)
		r.recover()
		r.hasGot(20*mostSaved, lastRetry)
		r.isAtRest(18 * mostSaved)
	})
}

func TestRetryAfterIsHonoured(t *testing.T) {
	for _, after := range []func() string{func() string { return "120" }, func() string { return time.Now().Add(2 * time.Minute).UTC().Format(http.TimeFormat) }} {
		t.Run("", func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.answer = func(_ backend.Event, h http.Header) int {
					h.Set("Retry-After", after())
					return http.StatusTooManyRequests
				}
				r.start()
				r.tell("p", 1, "")
				time.Sleep(time.Second)
				r.recover()
				r.file(5)
				r.hasGot(0, 118*time.Second)
				r.hasGot(6, 2*time.Second)
			})
		})
	}
}

func TestAnEventIsGivenUpAfterAWeekOfRefusalsWhateverItsDate(t *testing.T) {
	simulate(t, func(r *rig) {
		r.skew = 45 * 24 * time.Hour // so the event is dated that much too early
		r.refuse(refused, func(e backend.Event) bool { return e.Type != backend.EventsLost })
		s, stop := r.start()
		r.tell("p", 1, "")
		defer r.hasLost(time.Now(), time.Now())
		if time.Sleep(5 * lastRetry); s.Dropped.Load() > 0 {
			r.Error("it gave up on a new event")
		}
		stop()
		r.skew += giveUpAfter
		s, _ = r.start()
		time.Sleep(2 * firstRetry)
		if r.isAtRest(0); s.Dropped.Load() != 1 {
			r.Errorf("it counts %d as dropped", s.Dropped.Load())
		}
	})
}

func TestWhatTheLogsNoLongerHaveIsCountedAsDropped(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		s, _ := r.start()
		r.tell("p", 10, "")
		r.file(10)
		defer r.hasLost(time.Now(), time.Now())
		time.Sleep(5 * time.Second)
		r.locked(func() { r.events, r.store.Expired, r.answer = r.events[3:], 4, nil })
		r.hasGot(13, lastRetry)
		if r.isAtRest(0); s.Dropped.Load() != 7 {
			r.Errorf("it counts %d", s.Dropped.Load())
		}
	})
}

// After a restore the roster has no cursor, and the outboxes empty into the store as soon as it opens.
func TestEveryReportIsToldThoughTheRosterIsNewOrTheStoreIsRestored(t *testing.T) {
	simulate(t, func(r *rig) {
		r.file(3 * lookBack)
		_, stop := r.start()
		r.hasGot(3*lookBack, time.Second)
		stop()
		r.delivered = roster.Delivered{}
		r.file(3 * lookBack)
		r.start()
		r.hasGot(6*lookBack, time.Second)
		r.isAtRest(0)
		r.locked(func() { r.store = archive.Summary{Cluster: 8, Last: 7 * lookBack, Untold: 7*lookBack - 9} })
		r.hasGot(6*lookBack+10, time.Second)
		r.isAtRest(0)
	})
}

func TestABackupHoldsTheJoinsAndLeavesThatWait(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, func(e backend.Event) bool { return e.Data.Call == "waits" })
		s, stop := r.start()
		r.tell("waits", outboxPage, "")
		r.tell("taken", 5, "")
		r.tell("waits", 5, "removed")
		r.hasGot(5, time.Second)
		stop()
		r.restore(s, r.config.Dir)
		r.events, r.last, r.delivered, r.answer = nil, 0, roster.Delivered{}, nil
		s, _ = r.start()
		r.hasGot(outboxPage+10, time.Second)
		if r.isAtRest(0); len(s.spool.list()) > 0 {
			r.Error("files are left")
		}
	})
}

// The text is as the last release before the roster wrote it.
func TestAnEarlierReleasesSpoolIsSentUnlessItIsDamaged(t *testing.T) {
	const spooled = `[{"id":"evt_1","type":"party.joined","timestamp":"1999-12-31T09:30:00Z","data":{"call":"c","party":"bed-8","stay":"9be2c4a1d07f3e58"},"told":946632600},` +
		`{"id":"evt_2","type":"party.left","timestamp":"1999-12-31T09:31:00Z","data":{"call":"c","party":"bed-7","stay":"9be2c4a1d07f3e59"},"told":946632660}]`
	simulate(t, func(r *rig) {
		text := durable.AppendLine(nil, []byte(spooled))
		os.WriteFile(filepath.Join(r.config.Dir, "18a0c0ffee000000-0.json"), text, 0o600)
		os.WriteFile(filepath.Join(r.config.Dir, "18a0c0ffee000001-0.json"), bytes.Replace(text, []byte("bed-8"), []byte("bed-9"), 1), 0o600)
		r.refuse(refused, func(e backend.Event) bool { return e.ID == "evt_2" })
		_, stop := r.start()
		r.hasGot(1, lastRetry)
		stop()
		r.recover()
		s, _ := r.start()
		r.hasGot(2, lastRetry)
		if r.got["bed-8"] != 1 || len(s.spool.list()) > 0 {
			r.Errorf("got %v, and left %v", r.got, s.spool.list())
		}
		r.hasLost(time.Unix(946632600, 0), time.Unix(946632660, 0))
	})
}

// Receivers keep the ids, and are told to skip those that they have seen.
func TestIDsAreAsBeforeAndTellEventsApart(t *testing.T) {
	join, back := roster.Event{Call: "c", Party: "p", Stay: 1}, roster.Event{Call: "c", Party: "p", Stay: 1, Returns: 1}
	if id := stayEvent(join).ID; id != "evt_1ea79cbf9d6e3da296e389d3974374c1" || id == stayEvent(back).ID {
		t.Errorf("a join is %s, and its return %s", id, stayEvent(back).ID)
	}
	first := archive.Record{Position: 1, Stored: time.Now().AddDate(0, 0, -31).UnixMilli(), ID: "room/nurse"}
	if later := (archive.Record{Position: 900, Stored: time.Now().UnixMilli(), ID: first.ID}); storedEvent(first).ID == storedEvent(later).ID {
		t.Error("a report has the id of one that expired")
	}
}

func TestSpansAreASetThatOnlyGrowsWhenItIsCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var s spans
		var want [101]bool
		for p := uint64(1); p <= 100; p++ {
			if want[p] = random.IntN(4) > 0; want[p] {
				s.add(span{p - 1, p})
			}
		}
		for range 10 {
			after := random.Uint64N(95)
			gone := span{after, after + 1 + random.Uint64N(5)}
			s.remove(gone)
			clear(want[gone[0]+1 : gone[1]+1])
		}
		fewer := s.atMost(4)
		for p := uint64(1); p <= 100; p++ {
			if s.has(p) != want[p] || want[p] && !fewer.has(p) || len(fewer) > 4 {
				t.Fatalf("at %d: %v, and %v", p, s, fewer)
			}
		}
	}
}

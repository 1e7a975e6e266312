package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// filed runs the world, and returns each device's report as it first stood, which is the one that a driver submits.
func (w *world) filed(limit time.Duration, all ...*device) []report.Report {
	reports := make([]report.Report, len(all))
	for end := w.Now() + limit; w.Now() < end; w.run(time.Millisecond) {
		for i, d := range all {
			if r, ok := d.Report(); ok && reports[i].Party == "" {
				reports[i] = r
			}
		}
	}
	return reports
}

func TestAPartyThatDialsAsAnotherLeavesConfirmsNothingThatTheOtherDidNotFile(t *testing.T) {
	for after := time.Duration(0); after < 1500*time.Millisecond; after += 100 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			w := newWorld(t, 1)
			in := w.gather(two...)
			in[0].Hangup(w.now())
			var late *device
			w.After(after, func() { late = w.dial("c", "c's") })
			reports := w.filed(5*time.Second, in[0])
			in[1].Hangup(w.now())
			late.Hangup(w.now())
			reports = append(reports, w.filed(25*time.Second, in[1], late)...)
			for _, l := range reports[2].Ledgers {
				if l.Confirmed && (l.From == "a" || l.To == "a") && !slices.Contains(reports[0].Ledgers, l) {
					t.Fatalf("c confirmed %+v, which a's report lacks", l)
				}
			}
		})
	}
}

// The two never find a path, so they settle by notes. The first has waited a while for the second.
func TestPartiesThatNeverMeetCountOnlyTheTimeThatBothWereThere(t *testing.T) {
	for _, waited := range []time.Duration{time.Minute, 10 * time.Minute} {
		t.Run(fmt.Sprint(waited), func(t *testing.T) {
			w := newWorld(t, 1)
			w.unrelayed = true
			early := w.dial("a", "a's")
			w.run(waited)
			late := w.dial("b", "b's")
			w.run(10 * time.Second)
			early.Hangup(w.now())
			late.Hangup(w.now())
			reports := w.filed(25*time.Second, early, late)
			// They shared 10 s. A ledger may start a little before that, since a note's age is not known.
			for _, a := range report.Reconcile("c", reports).Accounts {
				if a.State != report.Agreed || a.Lost > int(15*time.Second/tick) {
					t.Errorf("%s to %s, %s: %s, with %d frames lost, where %d were captured", a.From, a.To, a.Kind, a.State, a.Lost, 10*time.Second/tick)
				}
			}
		})
	}
}

// Again they share 10 s, but one stays on. The first may also have settled with a third by notes, long before.
func TestPartiesThatNeverMeetCountNothingFromAfterOneHasHungUp(t *testing.T) {
	for _, third := range []bool{false, true} {
		for first := range 2 {
			t.Run(fmt.Sprint(third, first), func(t *testing.T) {
				w := newWorld(t, 1)
				in := []*device{w.dial("a", "a's")}
				if third {
					w.gather("c")[0].Hangup(w.now())
				}
				w.unrelayed = true
				w.run(time.Minute)
				in = append(in, w.dial("b", "b's"))
				w.run(10 * time.Second)
				in[first].Hangup(w.now())
				w.run(15 * time.Second)
				in[1-first].Hangup(w.now())
				accounts := slices.DeleteFunc(report.Reconcile("c", w.filed(5*time.Second, in...)).Accounts, func(a report.Account) bool {
					return a.From == "c" || a.To == "c"
				})
				if len(accounts) != 4 {
					t.Errorf("the accounts are %+v", accounts)
				}
				for _, a := range accounts {
					if a.State != report.Agreed || a.Lost < int(10*time.Second/tick) || a.Lost > int(12*time.Second/tick) {
						t.Errorf("%s to %s, %s: %s, with %d frames lost, where %d were captured", a.From, a.To, a.Kind, a.State, a.Lost, 10*time.Second/tick)
					}
				}
			})
		}
	}
}

func TestAPartyThatCrashedDoesNotStopTheOthersMessagesForGood(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(three...)
	in[2].off = true
	var err error
	for range 600 { // a reading of 200 bytes each second, for ten minutes
		err = in[0].Send(w.now(), make([]byte, 200))
		w.run(time.Second)
	}
	if err != nil {
		t.Errorf("ten minutes after c crashed, Send gives %q, and b has had %d of 600", err, len(eventsOf[event.Message](in[1])))
	}
}

// Each reaches one coordinator first, so their slots may clash, and some change slots while they settle.
func TestPartiesThatHangUpAsTheyDialTogetherWriteEachLedgerOnce(t *testing.T) {
	seeds := []uint64{17, 61, 131, 166, 419, 450}
	if need.Long() {
		for seed := range uint64(300) {
			seeds = append(seeds, 1000+seed)
		}
	}
	for _, seed := range seeds {
		hangUpAsTheyDial(t, seed, "a", "b", "c")
	}
	hangUpAsTheyDial(t, 5234, "a", "b", "c", "d")
}

// b has filed its report when d turns up. Its slot is wanted, so it leaves at once, and d never hears its tally.
func TestANewcomerFilesNoLedgerOfAPartyThatHadFiledAndHadToGo(t *testing.T) {
	hangUpAsTheyDial(t, 5061, "a", "b", "c", "d")
}

func hangUpAsTheyDial(t *testing.T, seed uint64, parties ...string) {
	w := newWorld(t, seed)
	w.deskLag, w.loss = time.Duration(seed%4)*60*time.Millisecond, float64(seed/4%2)*0.05
	var in []*device
	for _, party := range parties {
		in = append(in, w.dial(party, party+"'s"))
	}
	for _, d := range in {
		d.cut = [3]bool{true, true, true}
		d.cut[w.rand.IntN(3)] = false
		w.After(time.Duration(w.rand.IntN(1+int(seed%5)*400))*time.Millisecond, func() { d.cut = [3]bool{} })
	}
	w.lag = time.Duration(seed%3) * 15 * time.Millisecond
	w.run(time.Duration(w.rand.IntN(300)) * time.Millisecond)
	for _, d := range in {
		d.Hangup(d.now())
	}
	for _, l := range report.Reconcile("c", w.filed(25*time.Second, in...)).Accounts {
		if !l.Confirmed {
			t.Errorf("seed %d: %s>%s is %s", seed, l.From, l.To, l.State)
			return
		}
	}
}

package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

const ms = time.Millisecond

// A model is a kind of call between two books, whose words are late or lost, and whose clocks drift, sleep and step.
type model struct {
	name  string
	leaps int
	delay time.Duration
	loss  float64
	// noPath leaves only notes. One in giveUp parties waits for nobody, if that is not 0.
	noPath bool
	giveUp int
}

// A stay is one party of a model. Its times are true ones.
type stay struct {
	*party
	join, leave time.Duration
	drift       float64
	// Its clock is ahead by steps, and it sleeps until wakes.
	steps, wakes, ran time.Duration
	left              bool
	captured          []time.Duration
	// heard is the newest packet that it has had, and when by its own clock.
	heard body.Crossing
	filed *report.Report
}

func (s *stay) clock(t time.Duration) time.Duration {
	return time.Duration(float64(t-s.join)*(1+s.drift)) + s.steps
}

func (s *stay) runs(t time.Duration) bool { return t >= s.join && t >= s.wakes && s.filed == nil }

func (m model) call(dice *rand.Rand) (ends [2]*stay) {
	upTo := func(d time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(d))) }
	for i, name := range []string{"a", "b"} {
		s := &stay{party: newParty(name, uint32(i+1)), join: upTo(5 * time.Second).Round(20 * ms), drift: (dice.Float64() - 0.5) / 1000}
		s.leave, ends[i] = s.join+upTo(20*time.Second).Round(20*ms)+20*ms, s
	}
	type delivery struct {
		at time.Duration
		to *stay
		do func(now time.Duration)
	}
	var inFlight []delivery
	for t := time.Duration(0); ends[0].filed == nil || ends[1].filed == nil; t += 20 * ms {
		for i, s := range ends {
			if !s.runs(t) {
				continue
			}
			other := ends[1-i]
			send := func(do func(now time.Duration)) {
				if dice.Float64() >= m.loss {
					inFlight = append(inFlight, delivery{t + 1 + upTo(m.delay), other, do})
				}
			}
			if m.leaps > 0 && dice.IntN(2000/m.leaps) == 0 {
				if by := (200*ms + upTo(8*time.Second)).Round(20 * ms); dice.IntN(2) == 0 {
					s.wakes = t + by
					continue
				} else {
					s.steps += by
				}
			}
			now := s.clock(t)
			if now-s.ran > 100*ms {
				s.Leap(s.ran, now)
				s.Excuse(s.ran, now)
			}
			s.ran = now
			inFlight = slices.DeleteFunc(inFlight, func(d delivery) bool {
				due := d.to == s && d.at <= t
				if due && d.at > t-20*ms { // or it was not there to take it
					d.do(now)
				}
				return due
			})
			if t >= s.leave && !s.left {
				s.leave, s.left = t, true
				if s.Hangup(now); m.giveUp > 0 && dice.IntN(m.giveUp) == 0 {
					s.GiveUp()
				}
			}
			if !s.left {
				s.Capture(event.Microphone, now)
				s.captured = append(s.captured, t)
			}
			// The later of the two always hears of the other from its coordinator.
			if t >= other.join && (s.join >= other.join && (other.filed == nil || s.join < other.leave) || dice.IntN(50) == 0) {
				s.Open(now, other.who())
			} else if t < other.join {
				s.Listed(now)
			}
			playedOut, _ := s.Poll(now)
			if a := s.Find(other.who()); a != nil && (t-s.join)%(500*ms) == 0 {
				m.talk(now, s, other, a, send)
			}
			if playedOut && s.Closed() && (!s.Needed(now) || s.Impatient()) {
				s.filed = new(s.file(now))
			}
		}
	}
	return ends
}

// talk sends a goodbye if there is one, and else a packet with the clock, an echo and the newest frame.
func (m model) talk(now time.Duration, s, other *stay, a *Account, send func(func(now time.Duration))) {
	if a.Stopped() {
		g := overTheWire(a.goodbye(now))
		send(func(now time.Duration) { other.Open(now, s.who()).Hear(now, g, m.noPath) })
	}
	sent, echo, leaving, count := s.Read(now), s.heard, s.left, s.Book.captured
	if m.noPath {
		return
	}
	send(func(now time.Duration) {
		a := other.Open(now, s.who())
		if !a.met {
			other.meet(now, a, count)
		}
		a.Arrived(now, sent, leaving)
		if other.heard = (body.Crossing{Sent: sent, Arrived: other.Read(now)}); echo.Sent.At > 0 && echo.Sent.Leapt == other.Read(now).Leapt {
			a.Echoed(echo.Arrived, echo.Sent.At)
		}
		if !other.left && !a.Stopped() {
			other.player.play(count[0])
		}
	})
}

// The frames that both were there for are each played, lost or unheard, and only those near an edge are lost without having been owed.
func TestEveryAccountBracketsTheTruthWhateverIsLateOrLostOrLeaps(t *testing.T) {
	need.TimeOrCI(t)
	for _, m := range []model{
		{name: "ordinary", delay: 150 * ms, loss: 0.05},
		{name: "no path, and notes take up to 4 s", delay: 4 * time.Second, loss: 0.3, noPath: true},
		{name: "sleeps and steps", leaps: 3, delay: 150 * ms, loss: 0.05},
		{name: "all of it, with 90% loss", leaps: 3, delay: 4 * time.Second, loss: 0.9, noPath: true, giveUp: 4},
		{name: "the same by packets", leaps: 3, delay: 4 * time.Second, loss: 0.9, giveUp: 4},
	} {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			var unheard []int
			for seed := range uint64(1000) {
				ends := m.call(rand.New(rand.NewPCG(seed, 1)))
				c := report.Reconcile("c", []report.Report{*ends[0].filed, *ends[1].filed})
				if !c.Reconciled {
					t.Fatalf("seed %d: the accounts are %+v", seed, c.Accounts)
				}
				for i, from := range ends {
					var a report.Account
					if j := slices.IndexFunc(c.Accounts, func(a report.Account) bool { return a.From == from.Party && a.Kind == "audio" }); j >= 0 {
						a = c.Accounts[j]
					}
					m.check(t, seed, a, from, ends[1-i])
					unheard = append(unheard, a.Unheard)
				}
			}
			slices.Sort(unheard)
			t.Logf("unheard frames: median %d, p99 %d", unheard[len(unheard)/2], unheard[len(unheard)*99/100])
		})
	}
}

func (m model) check(t *testing.T, seed uint64, a report.Account, from, to *stay) {
	count := func(at time.Duration) int { n, _ := slices.BinarySearch(from.captured, at); return n }
	first, end, mayFirst := count(to.join), count(to.leave), a.First-a.UnheardBefore
	if first < end && (mayFirst > first || mayFirst+a.Captured+a.Unheard < end) {
		t.Fatalf("seed %d: frames %d to %d were owed, and some are in no count: %+v", seed, first, end, a)
	}
	// The end may be later by the 400 ms for which a party plays on, too.
	if slack := int(tolerance/(20*ms)) + 2; a.Captured > 0 && (a.First < first-slack || a.First+a.Captured > end+slack+20) {
		t.Fatalf("seed %d: only frames %d to %d were owed: %+v", seed, first, end, a)
	}
	if played := int(cmp.Or(to.player, new(player)).played[0]); a.Played != played || a.Lost != a.Captured-played {
		t.Fatalf("seed %d: %d were played: %+v", seed, played, a)
	}
	if m.name == "ordinary" && end-first > 100 && (a.State != report.Agreed || a.Unheard > 0) {
		t.Fatalf("seed %d: both lived and could talk: %+v", seed, a)
	}
}

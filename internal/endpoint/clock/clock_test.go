package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

const ms = time.Millisecond

// A party has a wrong clock, and what it has learnt of the other's.
type party struct {
	offset time.Duration
	drift  float64
	lead   Lead
	local  Local
}

func (p *party) read(t time.Duration) time.Duration {
	return t + p.offset + time.Duration(float64(t)*p.drift)
}

// tell sends all that p knows at a true time, in a packet that takes a while.
func (p *party) tell(to *party, at, takes, floor time.Duration) {
	sent, now := p.read(at), to.read(at+takes)
	if to.lead.Arrived(now, sent, floor); !p.lead.least.known {
		return
	}
	to.lead.Claimed(now, sent, p.lead.Claim(sent))
	theirs, timed := p.local.Offset(sent)
	if ours, ok := to.local.Offset(now); ok && timed {
		to.lead.Compared(now, ours, sent, theirs)
	}
}

func (p *party) ask(relay string, wrong, at, out, back time.Duration) {
	p.local.Answered(p.read(at+out+back), relay, p.read(at), at+out+wrong, 5*ms)
}

// waste is how much older than it is p takes the other's frame to be.
func (p *party) waste(other *party, at time.Duration) time.Duration {
	most, _ := p.lead.Most(p.read(at))
	return most - (other.read(at) - p.read(at))
}

// exchange has us ask and be answered, over a link whose floor is as given.
func exchange(us, them *party, at, out, back, floor time.Duration) {
	us.tell(them, at, out, floor)
	them.tell(us, at+out, back, floor)
}

func TestTheLeadIsNeverUnderstated(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		upTo := func(n int) time.Duration { return time.Duration(random.IntN(n)) * ms }
		draw := func() *party {
			return &party{offset: upTo(100_000) - 50_000*ms, drift: []float64{-500e-6, 0, 500e-6}[random.IntN(3)]}
		}
		us, them := draw(), draw()
		for at := time.Duration(0); at < 10*time.Minute; {
			for _, p := range []*party{us, them} {
				p.ask("fast", 5*ms, at, upTo(20), upTo(500))
				p.ask("slow", -5*ms, at, upTo(500), upTo(20))
				p.ask("liar", upTo(2000)-1000*ms, at, 0, 0)
				if random.IntN(10) == 0 {
					p.local.Vouch(p.read(at), at-p.read(at)+upTo(11)-5*ms, 5*ms)
				}
			}
			at += time.Second
			out, back := upTo(500), upTo(500)
			exchange(us, them, at, out, back, 0)
			at += out + back + upTo(60_000)
			if truth := them.read(at) - us.read(at); us.waste(them, at) < 0 || us.lead.Least(us.read(at)) > truth {
				t.Fatalf("seed %d: the lead is %v, and at most %v more; at least %v", seed, truth, us.waste(them, at), us.lead.Least(us.read(at)))
			}
		}
	}
}

func TestOneQuickPacketIsEnough(t *testing.T) {
	us, them := &party{}, &party{offset: time.Hour}
	us.tell(them, 0, 20*ms, 0)
	exchange(us, them, time.Second, 300*ms, 300*ms, 0)
	if waste := us.waste(them, 2*time.Second); waste > 24*ms {
		t.Errorf("%v is wasted", waste)
	}
}

func TestEachEndIsBoundedByItsNearestRelaysOrItsOwnWord(t *testing.T) {
	us, them := &party{offset: -time.Minute}, &party{offset: time.Hour}
	us.local.Vouch(us.read(0), time.Minute, 5*ms)
	them.ask("a", 0, 0, 300*ms, 10*ms)
	exchange(us, them, time.Second, 150*ms, 150*ms, 0)
	if waste := us.waste(them, 2*time.Second); waste < 150*ms {
		t.Errorf("one relay was believed: only %v is wasted", waste)
	}
	them.ask("b", 0, 2*time.Second, 300*ms, 12*ms)
	exchange(us, them, 3*time.Second, 150*ms, 150*ms, 0)
	if waste := us.waste(them, 4*time.Second); waste > 28*ms {
		t.Errorf("%v is wasted", waste)
	}
}

func floorOf(long bool, trips ...time.Duration) time.Duration {
	var link Link
	if long {
		link.Declared = 275 * ms
	}
	for _, took := range trips {
		link.Timed(took * ms)
	}
	return link.Floor(false)
}

func TestALongLinkCanPlayAndIsStillSafe(t *testing.T) {
	for _, trips := range []struct{ count, apart time.Duration }{{5, 250 * ms}, {12, 70 * ms}} {
		for _, way := range [][2]time.Duration{{315 * ms, 265 * ms}, {265 * ms, 315 * ms}} {
			us, them := &party{}, &party{offset: 7 * time.Second, drift: 40e-6}
			for i := range trips.count {
				exchange(us, them, i*trips.apart, way[0], way[1], floorOf(true, 570, 570, 570))
			}
			now := 2 * time.Second
			if waste := us.waste(them, now); !us.lead.Assumed(now) || waste < 0 || way[1]+waste > 350*ms {
				t.Errorf("%v, every %v: a fresh frame is taken to be %v older than it is", way, trips.apart, waste)
			}
		}
	}
}

func TestALinkThatOnlyLooksLongIsNotTakenToBeEven(t *testing.T) {
	if floor := floorOf(false, 2000, 2000, 2000, 580, 580, 580); floor != 0 {
		t.Errorf("each way is taken to be over %v", floor)
	}
}

func TestAQueueAtTheStartIsNotTakenForADeclaredLongLink(t *testing.T) {
	trips := []time.Duration{2000, 1750, 1500, 1250, 1000, 750, 580, 585, 578}
	for i := range trips {
		if floor := floorOf(true, trips[:i+1]...); (floor > 0) != (i == 8) {
			t.Errorf("after a round trip of %d ms, the floor is %v", trips[i], floor)
		}
	}
}

func TestAQueueBeyondALongLinkOrOnItIsNotTakenToBeEven(t *testing.T) {
	for _, trip := range []time.Duration{570, 770} {
		us, them := &party{}, &party{}
		for i := range time.Duration(6) {
			exchange(us, them, i*250*ms, 280*ms, 280*ms+200*ms, floorOf(true, trip, trip, trip))
		}
		if waste := us.waste(them, 2*time.Second); waste < 0 {
			t.Errorf("frames are taken to be %v younger than they are", -waste)
		}
	}
}

func TestAQueueThatChangesDirectionOnADeclaredLinkIsFoundOut(t *testing.T) {
	for _, trip := range []time.Duration{540, 550} {
		us, them := &party{}, &party{}
		for i := range time.Duration(12) {
			out, back := 520*ms, 20*ms
			if i >= 6 {
				out, back = back, out
			}
			exchange(us, them, i*600*ms, out, back, floorOf(true, trip, trip, trip))
		}
		if waste := us.waste(them, 8*time.Second); waste < 0 {
			t.Errorf("timed at %d ms, frames are taken to be %v younger than they are", trip, -waste)
		}
	}
}

func TestADeclarationIsNotReliedOnWhereClocksAreVouchedFor(t *testing.T) {
	us, them := &party{}, &party{}
	us.local.Vouch(0, 0, 5*ms)
	them.local.Vouch(0, 0, 5*ms)
	if exchange(us, them, 0, 160*ms, 420*ms, floorOf(true, 580, 580, 580)); us.waste(them, time.Second) < 0 {
		t.Error("a queue on the link was taken for distance")
	}
}

// The other party's leg takes so long each way. What the bound wastes is the way back less the declaration, and no bound can
// waste less: a path that took that much longer, and came back that much sooner, would show the same times.
func TestATrueDeclarationIsBelievedWholeAndAFalseOneHasAMargin(t *testing.T) {
	const declared = 290 * ms
	for leg := time.Duration(0); leg <= 60*ms; leg += 5 * ms {
		for _, excess := range []time.Duration{0, 10 * ms, 25 * ms} {
			link, us, them := Link{Declared: declared}, &party{}, &party{offset: 7 * time.Second}
			for range 3 {
				link.Timed(2 * declared)
			}
			for i := range time.Duration(3) {
				exchange(us, them, i*250*ms, declared-excess+leg, declared+excess+leg, link.Floor(false))
			}
			if waste := us.waste(them, 1500*ms); waste < 0 || waste > max(leg, asymmetry/2)-excess+3*ms {
				t.Errorf("with a leg of %v and a declaration %v too long, a frame is taken to be %v older than it is", leg, excess, waste)
			}
		}
	}
}

// An application that no longer knows the time says so with the greatest error that it can, to which the driver adds its own.
func TestAVouchWithNoBoundOnItsErrorPromisesNothing(t *testing.T) {
	const date = 1_800_000_000 * time.Second
	for _, doubt := range []time.Duration{0, time.Microsecond} {
		var c Local
		c.Vouch(0, date, 5*ms)
		c.Vouch(0, date, unbounded+doubt)
		if o, ok := c.Offset(time.Second); ok || c.Vouched() {
			t.Errorf("it is taken to promise %+v", o)
		}
	}
}

// One party's time server smears a leap second, and both state an error of 5 ms.
func TestAStatedErrorThatPacketsDisproveIsNotBelieved(t *testing.T) {
	for _, wrong := range []time.Duration{500 * ms, -500 * ms} {
		if short := shortfall(wrong); short > 0 {
			t.Errorf("with a clock that is off by %v, frames are taken to be %v younger than they are", wrong, short)
		}
	}
}

func TestAStatedErrorThatIsWrongByLessThanATripMakesNoFrameLate(t *testing.T) {
	need.Fix(t, "K33")
	if short := shortfall(30 * ms); short > 0 {
		t.Errorf("frames are taken to be %v younger than they are", short)
	}
}

// shortfall is the most by which either of two parties, 40 ms apart, understates a frame's age, if one has vouched so wrongly.
func shortfall(wrong time.Duration) time.Duration {
	var a, b party
	a.local.Vouch(0, wrong, 5*ms)
	b.local.Vouch(0, 0, 5*ms)
	for at := time.Duration(0); at < time.Second; at += 100 * ms {
		a.tell(&b, at, 40*ms, 0)
		b.tell(&a, at+50*ms, 40*ms, 0)
	}
	ofB, _ := a.lead.Most(time.Second)
	ofA, _ := b.lead.Most(time.Second)
	return -min(ofA, ofB)
}

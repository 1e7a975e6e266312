package signalling_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestANewcomerComesBackWhenItIsToldToAndSaysHowLongItHasWaited(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Place = nil
	r.each(func(n *node) { n.comeBack = 10 * time.Second })
	r.say(9 * time.Second)
	r.wantAsks(1, 0, 0, 0, 0)
	if r.open() > 0 {
		t.Errorf("it holds %d connections meanwhile", r.open())
	}
	r.Run(25 * time.Second)
	r.wantAsks(1, 1, 1, 0, 0)
	if waited := r.nodes[2].waited; waited < 20*time.Second || waited > 21*time.Second {
		t.Errorf("it says that it has waited %v", waited)
	}
	r.each(func(n *node) { n.comeBack = 0 })
	r.nodes[3].paused = true // whose turn it is
	r.Run(35 * time.Second)
	r.wantTold()
}

func TestAPartyThatHasGotAPlaceNoLongerWaitsWithTheNewcomers(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Place = nil
	r.each(func(n *node) { n.comeBack = 20 * time.Second })
	r.say(2 * time.Second)
	r.nodes[1].comeBack = 0 // whose turn it is
	r.Run(21 * time.Second)
	r.wantTold()
	r.each(func(n *node) { n.comeBack = 0 })
	r.nodes[1].down, r.hello.Place = true, []byte("place")
	r.say(time.Second)
	r.wantTold()
}

// Its connection is the one that it made as a newcomer, which a held wait keeps open.
func TestAPartyThatHasJustGotItsPlaceComesBackOnlyWhenItIsToldTo(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Place, r.nodes[0].holds = nil, true
	r.say(time.Second)
	r.hello.Place, r.hello.Wait = []byte("place"), true
	r.say(500 * ms)
	r.each(func(n *node) { n.comeBack, n.asks = 4*time.Second, 0 })
	r.say(3 * time.Second)
	r.wantAsks(1, 1, 1, 1, 1)
}

func TestANewcomerThatHasBeenLetInIsNotHeldBackByAnothersRefusal(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Place = nil
	r.each(func(n *node) { n.comeBack = time.Second })
	r.say(time.Second)
	r.each(func(n *node) { n.comeBack = 20 * time.Second })
	r.nodes[1] = node{welcome: meet.Welcome{Pending: true}} // whose turn it is, as while a roll is called
	r.Run(6 * time.Second)
	r.nodes[1].welcome.Pending = false
	r.Run(7 * time.Second)
	r.wantTold()
}

func TestAPageWhoseHandshakesFailBacksOffAndStillFindsAMajoritySoon(t *testing.T) {
	for seed := range uint64(50) {
		r := newRigFor(t, seed, true)
		r.hello.Place = nil
		r.Prefer(0)
		r.each(func(n *node) { n.down = true })
		if r.say(30*time.Second + time.Duration(seed)*100*ms); r.asks() > 65 {
			t.Fatalf("it asked %d times in %v", r.asks(), r.Now())
		}
		for i := range 3 {
			r.nodes[(int(seed)+i)%5].down = false
		}
		r.Run(r.Now() + signalling.LongestRetry + 200*ms)
		r.wantTold()
	}
}

func TestAPageThatIsToldWhenToComeBackKeepsToItsCoordinator(t *testing.T) {
	r := newRigFor(t, 1, true)
	r.hello.Place = nil
	r.Prefer(0)
	r.each(func(n *node) { n.comeBack = 10 * time.Second })
	r.say(25 * time.Second)
	r.wantAsks(3, 0, 0, 0, 0)
}

func TestAPartyWhoseDigestsHaveStoppedAsksSeldomUntilItHasNews(t *testing.T) {
	for _, page := range []bool{false, true} {
		r := newRigFor(t, 1, page)
		r.Prefer(0)
		r.say(time.Second)
		r.each(func(n *node) { n.down, n.asks = true, 0 })
		r.hello.Lapse.Version = r.hello.Note.Version + 1
		r.say(1900 * ms)
		r.wantAsks(1, 0, 0, 0, 0)
		if r.Run(time.Minute); r.asks() < 6 || r.asks() > 25 {
			t.Errorf("it asked %d times in a minute", r.asks())
		}
		r.nodes[3].down = false
		r.say(2 * time.Second)
		r.wantTold()
	}
}

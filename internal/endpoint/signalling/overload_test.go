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
	r.wantAsks(1, 1, 1, 1, 1)
	if r.open() > 0 {
		t.Errorf("it holds %d connections meanwhile", r.open())
	}
	r.Run(25 * time.Second)
	r.wantAsks(2, 2, 1, 1, 1)
	if waited := r.nodes[1].waited; waited < 20*time.Second || waited > 21*time.Second {
		t.Errorf("it says that it has waited %v", waited)
	}
	r.each(func(n *node) { n.comeBack = 0 })
	r.nodes[2].paused = true // whose turn it is
	r.Run(35 * time.Second)
	r.wantTold()
}

func TestAPartyThatHasGotAPlaceNoLongerWaitsWithTheNewcomers(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Place = nil
	r.each(func(n *node) { n.comeBack = 20 * time.Second })
	r.nodes[4].comeBack = 0
	r.say(2 * time.Second)
	r.wantTold()
	r.each(func(n *node) { n.comeBack = 0 })
	r.nodes[4].down, r.hello.Place = true, []byte("place")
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
	r.nodes[0] = node{welcome: meet.Welcome{Pending: true}} // as while a roll is called
	r.Run(6 * time.Second)
	r.nodes[0].welcome.Pending = false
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

package signalling_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/timeline"
)

const ms = time.Millisecond

// A rig is one party and five coordinators, in virtual time. Each is 20 ms further away than the last.
type rig struct {
	timeline.Timeline
	*signalling.Greeter
	t     *testing.T
	hello meet.Hello
	alarm timeline.Timer
	nodes [5]node
	conns []*conn
}

type node struct {
	// One that is down refuses connections. One that is paused takes them, and says nothing. One that is swamped turns hedges away.
	down, paused, swamped bool
	hint, comeBack        time.Duration
	// holds keeps the waits that it has for as long as a test lasts.
	holds   bool
	welcome meet.Welcome
	// withNoUDP is the Watch for a Hello that says so.
	withNoUDP uint32
	// has is the newest version that it has answered.
	has                  uint64
	asks, waits, watches int
	hedged               bool
	// waited is what the last ask said of that.
	waited time.Duration
}

type network struct {
	*rig
	dead bool
}

type conn struct {
	*network
	to            int
	closed, stuck bool
	// hedged is as lasting as in a client.Greeting.
	hedged bool
}

func (n *network) Conn(to int) signalling.Conn {
	n.conns = append(n.conns, &conn{network: n, to: to, stuck: n.dead})
	return n.conns[len(n.conns)-1]
}

func (c *conn) trip() time.Duration { return time.Duration(c.to+1) * 20 * ms }
func (c *conn) Close()              { c.closed = true }

func (c *conn) after(d time.Duration, f func()) {
	c.After(d, func() {
		if !c.closed && !c.stuck {
			f()
			c.poll()
		}
	})
}

func (c *conn) Dial() {
	if !c.nodes[c.to].down {
		c.after(c.trip(), func() { c.Connected(c.Now(), c.to, c.trip()) })
	}
}

func (c *conn) Send(r *signalling.Request) {
	n, hold := &c.nodes[c.to], time.Second
	n.hedged, c.hedged = n.hedged || r.Hedge, c.hedged || r.Hedge
	switch {
	case r.Hello.Scout:
		hold = 0
	case r.Hello.Watch != 0:
		n.watches++
	case r.Hello.Wait:
		if n.waits++; n.holds {
			return
		}
	default:
		n.asks, n.waited, hold = n.asks+1, r.Hello.Waited(), 0
	}
	c.after(c.trip()+hold, func() {
		if n.comeBack > 0 {
			c.Refused(c.Now(), r, time.Second, n.comeBack)
		} else if n.down || n.hint > 0 {
			c.Failed(c.Now(), r, n.hint)
		} else if n.swamped && c.hedged {
			c.Failed(c.Now(), r, time.Second)
		} else if !n.paused {
			n.has = max(n.has, r.Hello.Note.Version)
			w := n.welcome
			if r.Hello.NoUDP {
				w.Watch = max(w.Watch, n.withNoUDP)
			}
			c.Answered(c.Now(), r, w)
		}
	})
}

func newRig(t *testing.T, seed uint64) *rig { return newRigFor(t, seed, false) }

func newRigFor(t *testing.T, seed uint64, page bool) *rig {
	r := &rig{t: t, Greeter: signalling.New(signalling.Config{Coordinators: 5, Rand: rand.New(rand.NewPCG(seed, 0)), Page: page})}
	r.alarm.Fire, r.hello.Place = r.poll, []byte("place")
	r.SetNetworks(&network{rig: r})
	return r
}

func (r *rig) poll() { r.Set(&r.alarm, r.Poll(r.Now(), r.hello)) }

// say has news, and then lets some time pass.
func (r *rig) say(then time.Duration) {
	r.hello.Note.Version++
	r.poll()
	r.Run(r.Now() + then)
}

func (r *rig) wantTold() {
	r.t.Helper()
	if !r.Told(r.hello.Note.Version) {
		r.t.Fatalf("nobody was told by %v: %+v", r.Now(), r.nodes)
	}
}

func (r *rig) wantAsks(want ...int) {
	r.t.Helper()
	var got []int
	for _, n := range r.nodes {
		got = append(got, n.asks)
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("they were asked %v times, want %v", got, want)
	}
}

func (r *rig) open() int {
	return len(slices.DeleteFunc(slices.Clone(r.conns), func(c *conn) bool { return c.closed }))
}

func (r *rig) each(f func(*node)) {
	for i := range r.nodes {
		f(&r.nodes[i])
	}
}

func TestOnlyTheNearestIsGreetedAndNoConnectionIsLeftOpen(t *testing.T) {
	r := newRig(t, 1)
	for range 3 {
		r.say(time.Second)
	}
	if r.wantAsks(3, 0, 0, 0, 0); r.open() != 1 {
		t.Errorf("%d connections are open", r.open())
	}
	if r.Run(time.Minute); r.open() != 0 {
		t.Error("an idle connection is open")
	}
}

func TestTheNextIsGreetedFromWhenOneIsOfNoUse(t *testing.T) {
	for name, c := range map[string]struct {
		node
		within time.Duration
	}{
		"down":    {node{down: true}, 70 * ms},
		"busy":    {node{hint: time.Second}, 70 * ms},
		"cut off": {node{welcome: meet.Welcome{Partial: true}}, 70 * ms},
		"old key": {node{welcome: meet.Welcome{Bare: true}}, 70 * ms},
		"paused":  {node{paused: true}, 450 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.nodes[0].paused = true // for long enough to learn how far the others are
			r.say(200 * ms)
			r.nodes[0].paused = false
			r.SetNetworks(&network{rig: r})
			r.say(time.Second)
			r.nodes[0] = c.node
			r.say(c.within)
			r.wantTold()
			r.say(time.Minute)
			r.wantAsks(1, 2, 0, 0, 0)
		})
	}
}

func TestABroadcastReachesAllAndWaitsForOneThatIsDown(t *testing.T) {
	r := newRig(t, 1)
	r.say(time.Second)
	r.hello.Broadcast = 2
	r.say(time.Second)
	r.say(time.Second)
	r.wantAsks(3, 1, 1, 1, 1)
	r.nodes[4].down, r.hello.Broadcast = true, 4
	r.say(time.Minute)
	r.nodes[4].down = false
	if r.Run(r.Now() + 4*time.Second); r.nodes[4].has != 4 {
		t.Error("it was not asked when it came back")
	}
}

func TestAWaitMovesWhenItsCoordinatorDies(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Wait = true
	r.say(time.Minute)
	others := func() (n int) { return r.nodes[1].waits + r.nodes[2].waits + r.nodes[3].waits + r.nodes[4].waits }
	if r.nodes[0].waits == 0 || others() != 0 {
		t.Fatalf("a party that is alone waits at %+v", r.nodes)
	}
	r.nodes[0].down = true
	if r.Run(r.Now() + 1200*ms); others() != 1 {
		t.Errorf("it waits at %+v", r.nodes)
	}
}

func TestAPartyThatHasLongLostAPeerWaitsAtAll(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Wait, r.hello.Peers[1].Holder = true, 7
	r.say(1900 * ms)
	r.wantAsks(1, 0, 0, 0, 0)
	r.Run(2500 * ms)
	r.each(func(n *node) {
		if n.waits == 0 {
			t.Error("it does not wait at one")
		}
	})
}

// A removed party can forge Notices, and each is news.
func TestSteadyNewsDoesNotKeepACoordinatorFromBeingHeard(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Wait = true
	for range 1000 {
		r.say(ms)
	}
	if !r.Told(950) || r.nodes[0].asks > 50 {
		t.Errorf("after a second: %+v", r.nodes[0])
	}
}

func TestAPartyWatchesWhileThereIsRoomAndNewsDoesNotWaitBehindThat(t *testing.T) {
	r := newRig(t, 1)
	r.each(func(n *node) { n.welcome.Watch = 1 })
	r.nodes[3].welcome.Watch, r.nodes[4].down = 0, true
	r.say(30 * time.Second)
	for i, n := range r.nodes {
		if r.Unwatched(i) != (i >= 3) || (n.watches == 1) != (i == 3) || n.watches == 0 {
			t.Errorf("coordinator %d had %d watches", i, n.watches)
		}
	}
	for _, c := range r.conns { // a NAT has forgotten them
		c.stuck = true
	}
	r.say(25 * ms)
	r.wantTold()
}

func TestACoordinatorThatSaysItIsBusyHasLongerToAnswer(t *testing.T) {
	r := newRig(t, 1)
	r.nodes[0].welcome.Busy = true
	r.say(time.Second)
	r.nodes[0].paused = true
	if r.say(2500 * ms); r.Told(r.hello.Note.Version) {
		t.Error("another was asked")
	}
	r.Run(r.Now() + time.Second)
	r.wantTold()
}

func TestAnOfferForOneCoordinatorLeavesOneWatchWhichOutlivesIt(t *testing.T) {
	for _, first := range []uint32{1, 2} {
		r := newRig(t, 1)
		watched := func() (at []*node) {
			r.Run(r.Now() + 10*time.Second)
			r.each(func(n *node) { n.watches = 0 })
			r.say(10 * time.Second)
			r.each(func(n *node) {
				if n.watches > 0 && !n.down {
					at = append(at, n)
				}
			})
			return at
		}
		r.each(func(n *node) { n.welcome.Watch = first })
		r.say(time.Second)
		r.each(func(n *node) { n.welcome.Watch = 2 })
		for lost := range 3 {
			at := watched()
			if len(at) != 1 {
				t.Fatalf("after a first offer of %d, and %d losses, it watches at %d", first, lost, len(at))
			}
			at[0].down = true
		}
	}
}

func TestAnAnswerToAHelloFromBeforeUDPFailedCostsNoWatch(t *testing.T) {
	for _, waits := range []bool{true, false} {
		r := newRig(t, 1)
		r.each(func(n *node) { n.withNoUDP = 2 })
		r.hello.Wait = waits
		if r.say(500 * ms); !waits {
			r.say(ms)
		}
		for i := range r.nodes {
			r.WatchedByUDP(i, false)
		}
		r.hello.Wait = false
		r.poll()
		for range 20 {
			if r.Run(r.Now() + 400*ms); r.Unwatched(0) || r.nodes[0].asks > 3 {
				t.Errorf("waits is %v: at %v it has no watch, or has asked %d times", waits, r.Now(), r.nodes[0].asks)
				break
			}
		}
	}
}

func TestANetworkThatCarriesNothingDelaysAnotherOnlyByItsHeadStart(t *testing.T) {
	r := newRig(t, 1)
	r.SetNetworks(&network{r, true}, &network{r, false})
	for range 2 {
		r.say(300 * ms)
		r.wantTold()
	}
}

func TestAFreshConnectionIsTriedWhenAllAreStuck(t *testing.T) {
	r := newRig(t, 1)
	n := &network{r, true}
	r.SetNetworks(n)
	r.say(3 * time.Second)
	n.dead = false
	r.Run(4 * time.Second)
	r.wantTold()
	if r.open() != 1 {
		t.Errorf("%d connections are open", r.open())
	}
}

func TestAJoinFollowsTheMajoritysReturnWithinThreeSeconds(t *testing.T) {
	for seed := range uint64(100) {
		r := newRig(t, seed)
		r.hello.Place = nil
		r.each(func(n *node) { n.down, n.hint = true, time.Duration(seed%2)*100*ms })
		r.say(10 * time.Minute)
		if asks := r.nodes[0].asks; asks > 350 {
			t.Errorf("one was asked %d times in ten minutes", asks)
		}
		r.nodes[seed%5] = node{}
		r.Run(r.Now() + 3200*ms)
		r.wantTold()
	}
}

func TestBusyCoordinatorsAreAskedEverMoreSeldom(t *testing.T) {
	r := newRig(t, 1)
	r.each(func(n *node) { n.hint = time.Second })
	r.say(time.Minute)
	r.wantAsks(10, 10, 10, 10, 10)
}

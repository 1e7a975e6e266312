package fleet

import (
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/relays"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/timeline"
)

const (
	// coreDelay is the scenario format's distance to a coordinator.
	coreDelay = 10 * time.Millisecond
	// What a coordinator's 16 cores spend on a TLS handshake and on a request,
	// and the store on a report, at full scale.
	handshakeTime = 10 * time.Microsecond
	requestTime   = 5 * time.Microsecond
	reportTime    = 25 * time.Microsecond
	// leastMachine is as far as a machine shrinks with the scale. Any further, and single requests would take long enough to show.
	leastMachine = 0.1
	// commitTime is a round trip between coordinators, and a write to disk.
	commitTime = 2*coreDelay + 5*time.Millisecond
	// electionTime is how long the store has no leader after losing one.
	electionTime = 2 * time.Second
	// tableLife is how long one copy of the table serves the relays that ask.
	tableLife = 100 * time.Millisecond
)

var fleetKey = ticket.NewFleetKey([]byte("simulated fleet"))

// A coordinatorNode is the product's registrar on a modelled machine.
type coordinatorNode struct {
	*island
	condition
	world     *world
	index     int
	addr      netip.AddrPort
	registrar *registrar.Registrar
	relays    *relays.Table
	free      time.Duration // when its queue empties
	held      map[seatOf]*heldHello

	entries []table.Entry
	listed  time.Duration
}

type seatOf struct {
	call, party string
}

type heldHello struct {
	who       registrar.Caller
	hello     meet.Hello
	answer    func(*meet.Welcome)
	registrar *registrar.Registrar
	// timer is stopped once the request is settled, or it would keep the request in memory.
	timer timeline.Timer
}

func (c *coordinatorNode) start() {
	c.condition = condition{mute: c.mute, deaf: c.deaf}
	c.relays = relays.New(c.world.distances)
	config := registrar.Config{ID: c.index, Coordinators: c.world.scenario.Coordinators, Secret: []byte("simulated calls"), Fleet: fleetKey, Relays: c.relays}
	if c.registrar != nil {
		config.Roster = c.registrar.Roster()
	} else {
		c.After(roster.TellEvery, c.tick)
	}
	c.registrar, c.entries = registrar.New(config), nil
}

// tick proposes again what was lost. No party of a fleet asks for another's place, so no registrar needs to lead.
func (c *coordinatorNode) tick() {
	proposals, _ := c.registrar.Tick(c.Now(), c.Now())
	c.registrar.Testify(c.Now())
	if c.hears() && c.speaks() {
		c.registrar.Receive(c.Now(), roster.Receipt{})
	}
	c.propose(proposals)
	c.share()
	c.After(roster.TellEvery, c.tick)
}

// share sends the registrar's batches to the coordinators that it can reach.
func (c *coordinatorNode) share() {
	for _, to := range c.world.coordinators {
		if !c.speaks() || !to.hears() {
			continue
		}
		if batch, ok := c.registrar.Share(c.Now(), to.index); ok {
			c.call(to.island, c.Now()+coreDelay, func() { to.wake(to.registrar.Merge(to.Now(), batch)) })
		}
	}
}

// propose takes the roster's log to have the store's leader. A coordinator that is down is given the entries all the same, as it would be before it answered.
func (c *coordinatorNode) propose(entries []roster.Entry) {
	if s := c.world.store; len(entries) > 0 {
		c.call(s.island, c.Now()+coreDelay, func() {
			if date := s.Now(); s.serving(c.index) {
				for _, to := range s.coordinators {
					s.call(to.island, date+commitTime+coreDelay, func() { to.apply(date, entries) })
				}
			}
		})
	}
}

func (c *coordinatorNode) apply(date time.Duration, entries []roster.Entry) {
	for _, e := range entries {
		c.wake(c.registrar.Apply(c.Now(), date, e))
	}
}

func (c *coordinatorNode) wake(a registrar.Applied) {
	for _, w := range a.Wake {
		c.release(seatOf{w.Call, w.Party})
	}
	c.share()
}

func (c *coordinatorNode) takeEntry(e table.Entry) (_ []table.Entry, answered bool) {
	if !c.hears() {
		return nil, false
	}
	now := c.Now()
	if now < start && !c.world.Thin {
		// The calls that are up at 0 s stand for ones that dialled into a fleet as busy as that.
		e.Calls = max(e.Calls, c.world.usual[e.Region])
	}
	c.registrar.Relay(now, e) // a simulated relay's entry is well formed
	if now-c.listed >= tableLife || c.entries == nil {
		c.entries, c.listed = c.registrar.Table(now), now
	}
	return c.entries, c.speaks()
}

// hello calls answer once, on this island: with nil if the party will hear nothing.
func (c *coordinatorNode) hello(who registrar.Caller, h meet.Hello, work time.Duration, answer func(*meet.Welcome)) {
	c.free = max(c.free, c.Now())
	if c.Now() >= start {
		c.free += time.Duration(float64(work) / max(c.world.Scale, leastMachine))
	}
	c.At(c.free, func() {
		if !c.hears() {
			answer(nil)
			return
		}
		a, _ := c.registrar.Hello(c.Now(), who, h) // as is a simulated party's Hello
		for _, party := range a.Wake {
			c.release(seatOf{who.Call, party})
		}
		c.share()
		if c.propose(a.Propose); a.Hold == 0 {
			answer(c.welcome(who, h))
			return
		}
		c.hold(&heldHello{who: who, hello: h, answer: answer, registrar: c.registrar}, a.Hold)
	})
}

// hold keeps only a party's latest request, and answers the last.
func (c *coordinatorNode) hold(h *heldHello, atMost time.Duration) {
	key := seatOf{h.who.Call, h.who.Party}
	c.release(key)
	c.held[key], h.timer.Fire = h, func() { c.release(key) }
	c.Set(&h.timer, c.Now()+atMost)
}

func (c *coordinatorNode) take(key seatOf) *heldHello {
	h := c.held[key]
	if h != nil {
		delete(c.held, key)
		c.Stop(&h.timer)
	}
	return h
}

func (c *coordinatorNode) release(key seatOf) {
	switch h := c.take(key); {
	case h == nil:
	case h.registrar != c.registrar: // it was lost in a restart
		h.answer(nil)
	default:
		h.answer(c.welcome(h.who, h.hello))
	}
}

func (c *coordinatorNode) welcome(who registrar.Caller, h meet.Hello) *meet.Welcome {
	if !c.speaks() {
		return nil
	}
	w := c.registrar.Welcome(c.Now(), who, h)
	if c.world.LeastLoaded {
		w.Relays = leastLoadedList(c.entries, w.Relays)
	}
	return &w
}

// A store stands in for the replicated report store, whose own tests and the
// lab prove it: here it only has a rate, and pauses when it loses its leader.
// It reads the coordinators' conditions, which change only between steps.
type store struct {
	*island
	coordinators []*coordinatorNode
	scale        float64
	leader       int
	// free is when its queue empties, and elected when it has a leader again.
	free, elected time.Duration
	ids           []string
	stored        map[string]bool
}

func (s *store) healthy(n int) bool { return s.coordinators[n].hears() && s.coordinators[n].speaks() }

func (s *store) serving(through int) bool {
	alive := 0
	for n := range s.coordinators {
		if s.healthy(n) {
			alive++
		}
	}
	return s.healthy(through) && 2*alive > len(s.coordinators) && s.Now() >= s.elected
}

// elect follows a change in the coordinators' conditions.
func (s *store) elect() {
	for range s.coordinators {
		if !s.healthy(s.leader) {
			s.leader, s.elected = (s.leader+1)%len(s.coordinators), s.Now()+electionTime
		}
	}
}

// submit calls done on this island. A report that is stored as the leader dies is not acknowledged.
func (s *store) submit(through int, id string, done func(acked bool)) {
	if !s.serving(through) {
		done(false)
		return
	}
	s.free = max(s.free, s.Now()) + time.Duration(float64(reportTime)/max(s.scale, leastMachine))
	s.At(s.free, func() {
		if !s.stored[id] {
			s.stored[id], s.ids = true, append(s.ids, id)
		}
		done(s.serving(through))
	})
}

func (s *store) list(log *record.Log) {
	for n, c := range s.coordinators {
		switch {
		case s.serving(n):
			log.Write(s.Now(), record.Listing{Coordinator: n, IDs: slices.Clip(s.ids)})
		case !c.dead:
			log.Write(s.Now(), record.Listing{Coordinator: n, Error: "no quorum"})
		}
	}
}

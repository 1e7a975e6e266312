package envelope

import (
	"cmp"
	"container/list"
	"sync"
	"time"
)

// What each step of a handshake is charged, on one core. Together they are about three times the work, so a crowd takes a third of the cores.
const (
	greetingCost = time.Millisecond
	answerCost   = 250 * time.Microsecond
	// signingCost is charged once a browser has signed our ClientHello, which one that forged its address never saw.
	signingCost = time.Millisecond
	// trickle is how many times as much they are charged while the relay is pressed. They do not stop, as some are for calls under way.
	trickle = 16
	// Those that would be refused are charged hopelessCost times as much, and wait until the relay has not been pressed for calmFor.
	hopelessCost, calmFor, lookEvery = 2, 100 * time.Millisecond, 5 * time.Millisecond
	// mostCredit makes up for a sleep that overran.
	mostCredit = 2 * time.Millisecond
)

// A pacer spaces out the steps of handshakes, so that a crowd of them does not stall the calls.
// Those that have been answered go before those that have yet to begin, so the work in hand stays small.
type pacer struct {
	cores   int
	pressed func() bool // or nil

	mu      sync.Mutex
	answers queue
	// Those who wait to be greeted are taken newest first, so that under a flood that no queue could hold, a browser's every check has a chance.
	// repeated has those that have checked again, as every browser does, and goes before greetings.
	repeated, greetings queue
	// hopeless has those that would only be refused. They go last, and only while the relay has long had time to spare.
	hopeless queue
	// pressedAt is when it was last seen to have none.
	pressedAt time.Time
	due       time.Time
	running   bool
}

// A queue holds each session's next step.
type queue struct {
	order  list.List // of step
	places map[*session]*list.Element
}

type step struct {
	session *session
	take    func()
}

func (q *queue) push(s *session, take func()) {
	if q.places == nil {
		q.places = map[*session]*list.Element{}
	}
	q.places[s] = q.order.PushBack(step{s, take})
}

func (q *queue) remove(s *session) {
	if place := q.places[s]; place != nil {
		q.order.Remove(place)
		delete(q.places, s)
	}
}

// greet calls begin in its turn. If that leaves over mostWaiting, it returns the oldest session that is hopeless, or else of the longer queue.
func (p *pacer) greet(s *session, hopeless bool, begin func()) (surplus *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unless(hopeless, &p.greetings).push(s, begin)
	if p.start(); p.greetings.order.Len()+p.repeated.order.Len()+p.hopeless.order.Len() > mostWaiting {
		longer := &p.greetings
		if p.repeated.order.Len() > longer.order.Len() {
			longer = &p.repeated
		}
		return p.unless(p.hopeless.order.Len() > 0, longer).order.Front().Value.(step).session
	}
	return nil
}

func (p *pacer) unless(hopeless bool, usual *queue) *queue {
	if hopeless {
		return &p.hopeless
	}
	return usual
}

// hurry moves a session that is waiting to be greeted to the head of its queue.
func (p *pacer) hurry(s *session, hopeless bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if place := cmp.Or(p.greetings.places[s], p.repeated.places[s], p.hopeless.places[s]); place != nil {
		p.greetings.remove(s)
		p.repeated.remove(s)
		p.hopeless.remove(s)
		p.unless(hopeless, &p.repeated).push(s, place.Value.(step).take)
	}
}

// answer calls read in its turn.
func (p *pacer) answer(s *session, read func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answers.push(s, read)
	p.start()
}

func (p *pacer) forget(s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.greetings.remove(s)
	p.repeated.remove(s)
	p.hopeless.remove(s)
	p.answers.remove(s)
}

func (p *pacer) charge(cost time.Duration) {
	if p.pressed != nil && p.pressed() {
		cost *= trickle
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if least := time.Now().Add(-mostCredit); p.due.Before(least) {
		p.due = least
	}
	p.due = p.due.Add(cost / time.Duration(p.cores))
}

// start needs the lock.
func (p *pacer) start() {
	if !p.running {
		p.running = true
		go p.run()
	}
}

func (p *pacer) run() {
	for {
		take, cost, wait := p.next()
		switch {
		case wait > 0:
			time.Sleep(wait)
		case take == nil:
			return
		default:
			p.charge(cost)
			take()
		}
	}
}

func (p *pacer) next() (take func(), cost, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	from, place, cost := &p.answers, p.answers.order.Front(), answerCost
	for _, waiting := range []*queue{&p.repeated, &p.greetings, &p.hopeless} {
		if place == nil {
			from, place, cost = waiting, waiting.order.Back(), greetingCost
		}
	}
	if place == nil {
		p.running = false
		return nil, 0, 0
	}
	if wait := time.Until(p.due); wait > 0 {
		return nil, 0, wait
	}
	if p.pressed != nil && p.pressed() {
		p.pressedAt = time.Now()
	}
	if from == &p.hopeless {
		if cost *= hopelessCost; time.Since(p.pressedAt) < calmFor {
			return nil, 0, lookEvery
		}
	}
	next := place.Value.(step)
	from.remove(next.session)
	return next.take, cost, 0
}

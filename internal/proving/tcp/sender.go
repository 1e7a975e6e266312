package tcp

import "time"

// Linux's bounds on the retransmission timeout.
const (
	firstRTO = time.Second
	minRTO   = 200 * time.Millisecond
	maxRTO   = 2 * time.Minute
)

// A sent segment is one that is not yet acknowledged in order.
type sent struct {
	bytes                int
	at                   time.Duration
	sacked, lost, resent bool
}

type phase uint8

const (
	flowing    phase = iota
	recovering       // from a loss that acknowledgements revealed
	restarting       // from a timeout
)

// A sender decides what to send and when.
type sender struct {
	unsent       int
	first        int // the number of flight[0]
	flight       []sent
	sacked, lost int
	window       cubic
	rtt          roundTrip
	lastSent     time.Duration
	progressed   time.Duration
	limited      int // the window held sending back, until this segment is acknowledged

	phase    phase
	recovery struct{ until, window, delivered, sent int }
	// rack is the most recently sent segment that is known to have arrived (RFC 8985).
	rack struct {
		sent, rtt time.Duration
		number    int
		recheck   time.Duration // when a segment sent before it becomes overdue, or 0
	}
	probed   bool
	probedAt time.Duration
	backoff  int
}

func (s *sender) inFlight() int { return len(s.flight) - s.sacked - s.lost }

// transmit sends what the window allows: lost segments, then new ones.
func (c *Conn) transmit() {
	if !c.open || c.closed {
		return
	}
	now := c.line.Now()
	if len(c.flight) == 0 {
		c.progressed = now
		if c.unsent > 0 && now-c.lastSent > c.rtt.timeout() {
			c.window.idle(int((now - c.lastSent) / c.rtt.timeout()))
		}
	}
	for i := 0; c.lost > 0 && c.inFlight() < c.window.segments(); i++ {
		if c.flight[i].lost {
			c.resend(i)
		}
	}
	for c.unsent > 0 && c.inFlight() < c.window.segments() {
		c.sendNew()
	}
	if c.inFlight() >= c.window.segments() {
		c.limited = c.first + len(c.flight)
	}
	c.arm()
}

func (c *Conn) sendNew() {
	bytes := min(c.unsent, c.MSS)
	c.unsent -= bytes
	c.flight = append(c.flight, sent{bytes: bytes})
	c.put(len(c.flight) - 1)
}

func (c *Conn) resend(i int) {
	if c.flight[i].lost {
		c.lost--
	}
	c.flight[i].lost, c.flight[i].resent = false, true
	c.put(i)
}

func (c *Conn) put(i int) {
	c.lastSent = c.line.Now()
	c.flight[i].at = c.lastSent
	c.recovery.sent++
	c.emit(Segment{number: c.first + i, bytes: c.flight[i].bytes})
}

// acknowledged takes what a segment says has arrived.
func (c *Conn) acknowledged(s Segment) {
	now, delivered, limited := c.line.Now(), 0, c.first < c.limited
	for _, run := range s.sacks {
		for n := max(run.from, c.first); n < run.to; n++ {
			delivered += c.deliver(n)
		}
	}
	for c.first < s.ack {
		delivered += c.deliver(c.first)
		c.first, c.flight, c.sacked = c.first+1, c.flight[1:], c.sacked-1
		c.progressed, c.backoff, c.probed = now, 0, false
	}
	if delivered == 0 {
		return
	}
	if c.phase != flowing && c.first >= c.recovery.until {
		if c.phase == recovering {
			c.window.size = c.window.threshold
		}
		c.phase = flowing
	}
	c.findLosses()
	if c.phase == recovering {
		c.reduce(delivered)
	} else if limited {
		c.window.grow(now, delivered, &c.rtt)
	}
}

// deliver marks segment n as arrived, and returns 1 if that is news.
func (c *Conn) deliver(n int) int {
	s := &c.flight[n-c.first]
	if s.sacked {
		return 0
	}
	if s.lost {
		c.lost--
	}
	s.sacked, s.lost = true, false
	c.sacked++
	rtt := c.line.Now() - s.at
	if !s.resent {
		c.rtt.sample(rtt)
	}
	if rtt >= c.rtt.least && s.at >= c.rack.sent {
		c.rack.sent, c.rack.rtt, c.rack.number = s.at, rtt, n
	}
	return 1
}

// findLosses gives up on segments that one sent later has overtaken by more than reordering explains.
func (c *Conn) findLosses() {
	c.rack.recheck = 0
	slack := c.rtt.least / 4
	if c.sacked >= 3 || c.phase != flowing {
		slack = 0
	}
	for i := range c.flight {
		s := &c.flight[i]
		overtaken := s.at < c.rack.sent || s.at == c.rack.sent && c.first+i < c.rack.number
		if !overtaken && !s.resent {
			break // first transmissions are in order of time
		}
		if !overtaken || s.sacked || s.lost {
			continue
		}
		if due := s.at + c.rack.rtt + slack; due > c.line.Now() {
			c.rack.recheck = max(c.rack.recheck, due)
			continue
		}
		s.lost = true
		c.lost++
	}
	if c.lost > 0 && c.phase == flowing {
		c.enter(recovering)
	}
}

func (c *Conn) enter(p phase) {
	c.recovery.until, c.recovery.window = c.first+len(c.flight), c.window.segments()
	c.recovery.delivered, c.recovery.sent = 0, 0
	if c.phase == flowing {
		c.window.congested()
	}
	c.phase = p
}

// reduce spreads the window's fall over a round trip (RFC 6937).
func (c *Conn) reduce(delivered int) {
	r, target := &c.recovery, int(c.window.threshold)
	r.delivered += delivered
	allowed := min(target-c.inFlight(), max(r.delivered-r.sent, delivered)+1)
	if c.inFlight() > target {
		allowed = (r.delivered*target+r.window-1)/r.window - r.sent
	}
	if r.sent == 0 {
		allowed = max(allowed, 1)
	}
	c.window.size = float64(c.inFlight() + max(allowed, 0))
}

func (c *Conn) mayProbe() bool { return c.phase == flowing && !c.probed && c.rtt.smooth > 0 }

// arm sets the one timer that serves reordering, the tail loss probe and the timeout.
func (c *Conn) arm() {
	if len(c.flight) == 0 {
		c.line.Stop(&c.retry)
		return
	}
	at := max(c.flight[0].at, c.progressed) + min(c.rtt.timeout()<<c.backoff, maxRTO)
	switch {
	case c.rack.recheck > 0:
		at = c.rack.recheck
	case c.mayProbe() && len(c.flight) == 1:
		at = min(at, max(c.lastSent, c.progressed)+2*c.rtt.smooth+minRTO) // its acknowledgement may be delayed
	case c.mayProbe():
		at = min(at, max(c.lastSent, c.progressed)+2*c.rtt.smooth+2*time.Millisecond)
	case c.phase == flowing && c.probed:
		at = max(at, c.probedAt+c.rtt.timeout())
	}
	c.line.Set(&c.retry, at)
}

func (c *Conn) timeout() {
	switch {
	case !c.open:
		c.Dial()
		return
	case c.rack.recheck > 0:
		if c.findLosses(); c.phase == recovering {
			c.reduce(0)
		}
	case c.mayProbe():
		c.probed, c.probedAt = true, c.line.Now()
		if c.unsent > 0 {
			c.sendNew()
		} else {
			c.resend(len(c.flight) - 1)
		}
	default:
		c.enter(restarting)
		c.window.size, c.backoff = 1, min(c.backoff+1, 10)
		for i := range c.flight {
			c.flight[i].lost = !c.flight[i].sacked
		}
		c.lost = len(c.flight) - c.sacked
	}
	c.transmit()
}

// A roundTrip is the estimator of RFC 6298.
type roundTrip struct{ smooth, spread, least, last time.Duration }

func (r *roundTrip) sample(d time.Duration) {
	d = max(d, time.Microsecond)
	if r.smooth == 0 {
		*r = roundTrip{smooth: d, spread: d / 2, least: d}
	}
	r.spread += ((r.smooth - d).Abs() - r.spread) / 4
	r.smooth += (d - r.smooth) / 8
	r.least, r.last = min(r.least, d), d
}

func (r *roundTrip) timeout() time.Duration {
	if r.smooth == 0 {
		return firstRTO
	}
	return r.smooth + max(4*r.spread, minRTO)
}

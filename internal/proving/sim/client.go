package sim

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// What the coordinators' client does; see internal/client.
const (
	connectTimeout = 10 * time.Second
	// deadAfter is how long a connection can go unanswered before its pings give up on it.
	deadAfter  = 10 * time.Second
	helloRetry = 300 * time.Millisecond
	firstHedge = 500 * time.Millisecond
	hedgeLimit = 5 * time.Second
	// After mostCuts Hellos with no answer, the next does not wait.
	mostCuts = 2
	// reportHedge is how long one coordinator has before the next is asked as well.
	reportHedge = time.Second
	// A report that has had no answer also goes by fresh connections, each given attemptTimeout.
	attemptTimeout = 20 * time.Second
	// segmentBytes is transport's smallSegment, less TCP's timestamps.
	segmentBytes = 524

	// HTTP/2's framing and headers. The first request spells out its token, and later ones refer to it.
	firstRequestBytes = 600
	headerBytes       = 60
)

// A client is a party's HTTP/2 connection to one coordinator, over one network.
type client struct {
	nic     *nic
	to      *coordinator
	life    int // the nic's, when it was made
	stream  *stream
	queued  []func() // requests that wait for the handshake
	headers int

	asked      *meet.Hello // the one whose answer is awaited
	submitting bool        // a report's is
	cuts       int         // Hellos said since the last answer
}

func (n *nic) newClient(to *coordinator) *client { return &client{nic: n, to: to, life: n.life} }

// standing is where a party stands with one coordinator, over all its networks.
type standing struct {
	answered bool
	toldLeft bool
	version  uint64 // of the newest note that the coordinator has
}

// request sends a body, and runs serve in the coordinator once it has all arrived.
func (c *client) request(body any, serve func(server *stream)) {
	if c.stream == nil {
		c.connect()
	}
	s := c.stream
	write := func() {
		s.write(c.headers+jsonSize(body), func() { serve(s.peer) })
		c.headers = headerBytes
	}
	if s.ready {
		write()
	} else {
		c.queued = append(c.queued, write)
	}
}

func jsonSize(body any) int {
	text, _ := json.Marshal(body) // only the size matters
	return len(text)
}

func (c *client) connect() {
	p := c.nic.party
	s := p.world.dial(&c.nic.port, c.to.port.public, segmentBytes)
	c.stream, c.queued, c.headers = s, nil, firstRequestBytes
	s.onReady = func() {
		for _, write := range c.queued {
			write()
		}
	}
	s.onClose = func() {
		c.stream = nil
		failed := c.asked
		p.after(helloRetry, func() {
			if c.asked == failed {
				c.asked = nil
			}
		})
	}
	c.watch(s, connectTimeout)
}

// watch stands for the connection's timeouts and pings.
func (c *client) watch(s *stream, limit time.Duration) {
	c.nic.party.after(limit, func() {
		rebound := s.peer.port != nil && s.peer.remote != c.nic.public
		if s.closed || !s.ready || rebound || s.conn.Stalled() > deadAfter || !c.to.reachable() {
			s.close()
		} else {
			c.watch(s, deadAfter/2)
		}
	})
}

// greet says the endpoint's Hello to each coordinator that should hear it, as driver/greet.go does:
// a first one never waits, nor one after mostCuts with no answer, and news cuts short only one that does.
func (p *party) greet() {
	hello := p.endpoint.Hello()
	for _, n := range p.nics {
		for i, c := range n.clients {
			h, s := hello, &p.standings[i]
			h.Wait = h.Wait && s.answered
			free := c.asked == nil || c.asked.Wait && c.asked.Note.Version != h.Note.Version
			if !n.off && free && (h.Wait || !s.answered || s.version < h.Note.Version) {
				h.Wait = h.Wait && c.cuts < mostCuts
				c.hello(h, s)
			}
		}
	}
}

func (c *client) hello(h meet.Hello, s *standing) {
	p := c.nic.party
	h.Note.Where, h.Note.Sealed = slices.Clone(h.Note.Where), slices.Clone(h.Note.Sealed)
	c.asked, c.cuts = &h, c.cuts+1
	welcome := func(w meet.Welcome) {
		if c.asked == &h && c.life == c.nic.life {
			c.asked, c.cuts, *s = nil, 0, standing{true, s.toldLeft || h.Left, max(s.version, h.Note.Version)}
			c.prevail()
			p.endpoint.Welcome(p.now(), w)
			p.poll()
			p.greet()
		}
	}
	c.request(h, func(server *stream) {
		c.to.hello(p.who, h, func(w meet.Welcome) {
			if c.asked == &h {
				server.write(headerBytes+jsonSize(w), func() { welcome(w) })
			}
		})
	})
}

func (p *party) welcomed() bool {
	return slices.ContainsFunc(p.standings, func(s standing) bool { return s.answered })
}

// hedge opens one more connection now and then until the first Welcome, as driver/hedge.go
// does: after a few losses, a new one is quicker than an old one's backed-off retransmission.
func (n *nic) hedge() {
	p, life, since := n.party, n.life, n.party.world.Now()
	turn := p.rand.IntN(len(n.clients))
	var again func()
	again = func() {
		p.after(max(firstHedge, (p.world.Now()-since)/5), func() {
			if n.life != life || n.off || p.endpoint == nil || p.welcomed() {
				return
			}
			turn = (turn + 1) % len(n.clients)
			c, h := n.newClient(p.world.coordinators[turn]), p.endpoint.Hello()
			h.Wait, n.hedges = false, append(n.hedges, c)
			c.hello(h, &p.standings[turn])
			p.after(hedgeLimit, c.abandon)
			again()
		})
	}
	again()
}

// prevail makes a hedge that was answered its network's client, and ends all the others.
func (c *client) prevail() {
	n := c.nic
	if i := slices.Index(n.hedges, c); i >= 0 {
		usual := &n.clients[slices.Index(n.party.world.coordinators, c.to)]
		n.hedges[i], *usual = *usual, c
	}
	for _, n := range n.party.nics {
		for len(n.hedges) > 0 {
			n.hedges[0].abandon()
		}
	}
}

func (c *client) abandon() {
	if i := slices.Index(c.nic.hedges, c); i >= 0 {
		c.nic.hedges, c.asked = slices.Delete(c.nic.hedges, i, i+1), nil
		if c.stream != nil {
			c.stream.close()
		}
	}
}

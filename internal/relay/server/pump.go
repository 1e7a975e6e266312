package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay/datapath"
	"github.com/harborline/harborline/internal/sys/cpu"
	"github.com/harborline/harborline/internal/sys/poll"
)

const (
	// pumpBatch is the most connections that a pump reads, and the most lanes that it writes, before it looks at the others.
	pumpBatch = 32
	// A pump that finds pumpBusyAt things to do when it wakes then lets more gather for a nap. Being woken costs as much as one.
	pumpBusyAt, pumpNap = 4, 500 * time.Microsecond
	// It keeps to its home while it has pumpHomeAt things to do between two looks, which is about a tenth of a core.
	pumpHomeAt, lookEvery = 2000, 100 * time.Millisecond
	// sweepEvery is how late an idle lane may be ended.
	sweepEvery = time.Second
	// One system call sends a lane more packets until it has gatherCalm bytes, or gatherBehind while the pump is.
	// What the kernel does not take of them can no longer be dropped.
	gatherCalm, gatherBehind = wire.BaseDatagram / 2, 3 * wire.BaseDatagram
)

// A pump is one goroutine that reads and writes all the connections of many lanes. While it is busy it keeps to one core,
// and it is given the lanes whose packets the kernel takes there, so that their state stays in one cache. See journal/relay-streams.md.
type pump struct {
	server *Server
	poller *poll.Poller[*strand]
	home   cpu.Home
	// load counts its lanes.
	load atomic.Int32

	mu sync.Mutex
	// arrivals are new connections, and due the lanes that may have something to write.
	arrivals        []*strand
	due             []dueLane
	asleep, stopped bool

	// The rest is the goroutine's own.
	intake  *datapath.StreamIntake
	strands map[*strand]bool
	now     time.Duration
	// stops is the clock's count of them, as of this batch.
	stops  int
	gather int
	// caughtUp is when it last had nothing more to read.
	caughtUp time.Duration
	// These are yet to be counted.
	packets, bytes int
	buffer         [2 * gatherBehind]byte
}

type dueLane struct {
	*lane
	since time.Duration
}

// pumps are a relay's. cores, unless it is nil, has each one's home.
type pumps struct {
	all   []*pump
	cores []int
}

func newPumps(s *Server, n int) (ps pumps, _ error) {
	if ps.cores = cpu.Allowed(); len(ps.cores) != n {
		ps.cores = nil
	}
	for i := range n {
		poller, err := poll.New[*strand]()
		if err != nil {
			ps.release()
			return pumps{}, err
		}
		p := &pump{server: s, poller: poller, intake: datapath.NewStreamIntake(&s.plane), strands: map[*strand]bool{}}
		if ps.all = append(ps.all, p); ps.cores != nil {
			p.home = cpu.NewHome(ps.cores[i], ps.cores)
		}
	}
	return ps, nil
}

// choose returns the pump at home on a core, unless that has far more lanes than another, as it would on a card with one queue.
func (ps pumps) choose(core int) *pump {
	const spareLanes = 16
	least := slices.MinFunc(ps.all, func(a, b *pump) int { return int(a.load.Load() - b.load.Load()) })
	if i := slices.Index(ps.cores, core); i >= 0 && ps.all[i].load.Load() <= least.load.Load()*5/4+spareLanes {
		return ps.all[i]
	}
	return least
}

func (ps pumps) stop() {
	for _, p := range ps.all {
		p.post(func() { p.stopped = true })
	}
}

func (ps pumps) release() {
	for _, p := range ps.all {
		p.poller.Close()
	}
}

// post changes what the pump has yet to do, and reports false if it has stopped.
func (p *pump) post(change func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped {
		return false
	}
	if change(); p.asleep {
		p.asleep = false
		p.poller.Wake()
	}
	return true
}

// adopt takes a connection that is detached.
func (p *pump) adopt(c *strand) {
	if !p.post(func() { p.arrivals = append(p.arrivals, c) }) {
		c.release()
	}
}

// call has a lane written soon.
func (p *pump) call(l *lane, now time.Duration) {
	if !l.called.Swap(true) {
		p.post(func() { p.due = append(p.due, dueLane{l, now}) })
	}
}

func (p *pump) run() {
	events, due := make([]poll.Event[*strand], pumpBatch), make([]dueLane, 0, pumpBatch)
	var looked, swept time.Duration
	var sinceRest, sinceLook int
	for sleepy := true; ; {
		events = p.wait(events, sleepy)
		arrivals, stopped := p.collect(&due)
		for _, c := range arrivals {
			events = p.admit(c, events)
		}
		if stopped {
			break
		}
		full := len(events) >= pumpBatch || len(due) == pumpBatch
		p.serve(events, due, full)
		sinceRest, sinceLook = sinceRest+len(events)+len(due), sinceLook+len(events)+len(due)
		if p.now-looked > lookEvery {
			p.home.Stay(sinceLook >= pumpHomeAt)
			looked, sinceLook = p.now, 0
		}
		if p.now-swept > sweepEvery {
			p.sweep()
			swept = p.now
		}
		if sleepy = !full && sinceRest < pumpBusyAt; !full && !sleepy {
			cpu.Nap(pumpNap)
		}
		if events = events[:0:pumpBatch]; !full {
			sinceRest = 0
		}
	}
	p.home.Stay(false)
	for c := range p.strands {
		p.drop(c)
	}
}

// wait returns the connections that are ready. If it is sleepy, and nothing has been posted, it waits for one.
func (p *pump) wait(events []poll.Event[*strand], sleepy bool) []poll.Event[*strand] {
	var patience time.Duration
	if sleepy {
		p.mu.Lock()
		if p.asleep = len(p.arrivals)+len(p.due) == 0 && !p.stopped; p.asleep {
			patience = sweepEvery
		}
		p.mu.Unlock()
	}
	return p.poller.Wait(events, patience)
}

// collect takes what has been posted, but no more than a batch of the lanes that are due.
func (p *pump) collect(due *[]dueLane) (arrivals []*strand, stopped bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := min(len(p.due), pumpBatch)
	*due, p.due = append((*due)[:0], p.due[:n]...), slices.Delete(p.due, 0, n)
	arrivals, p.arrivals, p.asleep = p.arrivals, nil, false
	return arrivals, p.stopped
}

// admit gives a new connection a turn at once, since what has been read beneath it is no longer the kernel's to tell of.
func (p *pump) admit(c *strand, events []poll.Event[*strand]) []poll.Event[*strand] {
	p.strands[c], c.lane.strands, c.unwatch = true, append(c.lane.strands, c), c.lane.queue.watch(c.socket)
	if p.poller.Add(c.socket, c) != nil || c.lane.ended {
		p.drop(c)
		return events
	}
	return append(events, poll.Event[*strand]{Of: c, Readable: true, Writable: true})
}

func (p *pump) serve(events []poll.Event[*strand], due []dueLane, full bool) {
	took := time.Now()
	p.now, p.stops = p.server.clock.at(took), p.server.clock.pulse()
	waited := p.waited(events, due)
	if p.gather = gatherCalm; full {
		p.gather = gatherBehind
	}
	p.intake.Begin(took, waited, full)
	for _, e := range events {
		if e.Readable && !e.Of.gone {
			p.read(e.Of)
		}
		if e.Writable && !e.Of.gone {
			p.resume(e.Of)
		}
	}
	for _, l := range due {
		l.called.Store(false)
		p.write(l.lane)
	}
	if p.intake.End(waited); p.packets > 0 {
		p.server.plane.Meter.Sent(p.packets, p.bytes)
		p.packets, p.bytes = 0, 0
	}
}

// waited estimates how long a batch's work has. TCP does not say when a packet came, but each connection's came after its last turn.
func (p *pump) waited(events []poll.Event[*strand], due []dueLane) time.Duration {
	if len(events) < pumpBatch {
		p.caughtUp = p.now
	}
	since := p.caughtUp
	for _, e := range events {
		since = max(since, e.Of.turned)
	}
	if len(due) > 0 {
		since = min(since, due[0].since)
	}
	return max(p.now-since, 0)
}

// sweep ends the lanes that have long sent nothing authentic.
func (p *pump) sweep() {
	for c := range p.strands {
		if p.now-c.lane.heard > idleLimit {
			p.drop(c)
		}
	}
}

// drop ends a connection, and its lane with the first.
func (p *pump) drop(c *strand) {
	if c.gone {
		return
	}
	l := c.lane
	c.gone, l.strands = true, slices.DeleteFunc(l.strands, func(o *strand) bool { return o == c })
	delete(p.strands, c)
	c.unwatch()
	p.poller.Remove(c.socket)
	c.release()
	if c.socket == l.first {
		for l.ended = true; len(l.strands) > 0; {
			p.drop(l.strands[0])
		}
	}
}

package coordinator

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/coordinator/admission"
	"github.com/harborline/harborline/internal/sys/ration"
)

const (
	// DefaultMaxConnections is 14 seconds of a fleet's new parties, and 2.2 GB when all are in use.
	DefaultMaxConnections = 32768
	// reservedFiles is for the store. To Pebble, running out of files is a failed
	// disk, and a burst would fail every coordinator's at once.
	reservedFiles = 2560
	// loiterAfter is how long a connection may be idle before it can be closed to make room. One that queues is refused sooner, and so with a hint.
	// It also outlasts the 3 s after which a party shows its place again, or hedges: otherwise a full listener makes each dial twice.
	loiterAfter = 5 * time.Second
	// muteAfter is the same for one that has not begun to speak, when even the porch is full. A client speaks as it connects, and has time to repeat that once.
	muteAfter = time.Second
	// tenure is how long one that keeps asking is safe from a party in the porch, and how long parties may be turned away before that is a trouble.
	tenure = 2 * loiterAfter
	// lookAgain is how often a full listener looks for room: little beside a handshake.
	lookAgain = 5 * time.Millisecond
	// acceptsPerCore are let in for each lap, so that newcomers do not starve those who are inside.
	acceptsPerCore = 8
	// The kernel queues one connection for each backlogShare places, and at least leastBacklog.
	backlogShare, leastBacklog = 8, 128
	// When places are short, one address keeps one in addressShare of them.
	addressShare = 16
	// Of each porchPer places, porchPlaces are the porch.
	porchPlaces, porchPer = 16, 256
)

// A listener bounds the connections of all its listeners. One is busy while a request on it has proved
// who sent it, and otherwise idle, whatever it sends. A full listener closes the oldest idle one
// of the address that has most. Failing that, newcomers stand in its porch, where a party is told to come back
// and anyone else is served. A full porch closes those that say nothing, and thins a crowd that keeps asking.
// Only past that do newcomers wait in the kernel's queue.
type listener struct {
	limit, porch int
	born         time.Time

	mu     sync.Mutex
	inside map[net.Conn]*visit
	// mute are those of the idle that have sent neither the start of a handshake nor a request.
	// served are those of them that have outstayed their tenure.
	idle, mute, served ration.Room[*visit]
	busy               ration.Share[netip.Addr]
	newest             *visit
	// full is when it last had no room. A full porch last closed one of the mute at hushed, and one of the served at thinned.
	full, hushed, thinned time.Time
	// shut and refused are when it turned away the first and the last of the parties since it let one in.
	shut, refused time.Time
	// besieged is when it last found that silent connections had long kept every party out.
	besieged time.Time
}

// A visit is one connection.
type visit struct {
	conn net.Conn
	from netip.Addr
	came time.Time
	// proven counts its requests that make it busy.
	proven int
	// peer is set for another coordinator's, which is neither idle nor rationed.
	peer bool
	// letIn says that its handshake has had a newcomer's turn, which its first Hello has yet to use.
	letIn atomic.Bool
}

func newListener(limit int) *listener {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil && files.Cur < uint64(limit+reservedFiles) {
		limit = min(limit, max(int(files.Cur)-reservedFiles, int(files.Cur)/4))
	}
	porch := limit / porchPer * porchPlaces
	limit -= porch
	return &listener{
		limit: limit, porch: porch, born: time.Now(), inside: map[net.Conn]*visit{},
		busy: ration.Share[netip.Addr]{Plenty: limit / 2, Each: max(limit/addressShare, 1)},
	}
}

// A doorway is a listener that accepts only while its listener has room.
type doorway struct {
	net.Listener
	listener *listener
	closed   atomic.Bool
	accepted int
}

// guard also shortens the kernel's queue, which no rank reaches into. A coordinator behind seconds of parties there would
// give up and dial again, for ever. One whose SYN is dropped only has to repeat it.
func (d *listener) guard(l net.Listener) *doorway {
	if raw, err := l.(*net.TCPListener).SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { syscall.Listen(int(fd), max(d.size()/backlogShare, leastBacklog)) }) // or it stays as the system set it
	}
	return &doorway{Listener: l, listener: d}
}

func (w *doorway) Accept() (net.Conn, error) {
	for !w.listener.makeRoom() && w.listener.jammed() && !w.closed.Load() {
		time.Sleep(lookAgain)
	}
	if w.accepted++; w.accepted%(acceptsPerCore*runtime.GOMAXPROCS(0)) == 0 {
		admission.Lap()
	}
	return w.Listener.Accept()
}

func (w *doorway) Close() error {
	w.closed.Store(true)
	return w.Listener.Close()
}

func (d *listener) size() int { return d.limit + d.porch }

// jammed reports that the porch is full, and that nobody could be closed for saying nothing or for outstaying its tenure.
func (d *listener) jammed() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.inside) >= d.size() && d.mute.Len() > 0 {
		if v, since := d.mute.Oldest(); time.Since(d.born)-since > muteAfter {
			d.putOut(v)
			d.hushed = time.Now()
		}
	}
	// A few may be relays. A crowd goes at a pace that leaves half of it past its tenure, for parties to displace.
	if len(d.inside) >= d.size() && d.served.Len() > d.size()/4 && time.Since(d.thinned) > 2*tenure/time.Duration(d.size()) {
		v, _, _ := d.served.First()
		d.putOut(v)
		d.thinned = time.Now()
	}
	return len(d.inside) >= d.size()
}

// clearPorch reports whether it could make room for all who stand there, for a party among them.
func (d *listener) clearPorch() bool {
	for d.count() > d.limit && d.makeRoom() {
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.inside) > d.limit && d.served.Len() > 0 {
		v, _, _ := d.served.First()
		d.putOut(v)
	}
	// A silent crowd that comes again as it is closed never grows old enough for makeRoom. A herd is silent too, but some of it gets in.
	if max(time.Since(d.hushed), time.Since(d.refused)) < loiterAfter && time.Since(d.shut) > loiterAfter {
		d.besieged = time.Now()
	}
	for len(d.inside) > d.limit && d.mute.Len() > d.size()/4 && time.Since(d.besieged) < tenure {
		v, _ := d.mute.Oldest()
		d.putOut(v)
	}
	if len(d.inside) <= d.limit {
		d.refused = time.Time{}
		return true
	}
	if time.Since(d.refused) > tenure {
		d.shut = time.Now()
	}
	d.refused = time.Now()
	return false
}

// bars reports that it has for a while turned away every party.
func (d *listener) bars() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.refused.Sub(d.shut) > tenure && time.Since(d.refused) < tenure
}

func (d *listener) makeRoom() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.inside) < d.limit {
		return true
	}
	d.full = time.Now()
	// To wait for an address that is over its share would let it fill the kernel's queue too.
	v, since, crowd := d.idle.First()
	if crowd == 0 {
		return false
	}
	switch young := time.Since(d.born) - loiterAfter; {
	case since <= young:
	case crowd <= d.busy.Each: // one party with two new connections must not keep everyone else's old ones open
		if v, since = d.idle.Oldest(); since > young {
			return false
		}
	case crowd > d.idle.Len()/2: // it may be a flood, which must not keep out a party that shares its address
	case d.idle.Crowd(d.newest) > d.busy.Each: // if each pushed out an older one, none of a herd behind a few addresses would finish its handshake
		v = d.newest
	}
	d.putOut(v)
	return true
}

func (d *listener) putOut(v *visit) {
	d.forget(v)
	go v.close()
}

// close does not say goodbye over TLS, which can block.
func (v *visit) close() {
	if secure, ok := v.conn.(interface{ NetConn() net.Conn }); ok {
		secure.NetConn().Close()
	} else {
		v.conn.Close()
	}
}

func (d *listener) forget(v *visit) {
	delete(d.inside, v.conn)
	d.served.Remove(v)
	d.mute.Remove(v)
	d.idle.Remove(v)
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

func sourceOf(conn net.Conn) netip.Addr {
	return ration.Source(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
}

// enter is the server's ConnContext hook.
func (d *listener) enter(ctx context.Context, conn net.Conn) context.Context {
	v := &visit{conn: conn, came: time.Now(), from: sourceOf(conn)}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inside[conn], d.newest = v, v
	d.mute.Add(time.Since(d.born), v.from, v)
	d.idle.Add(time.Since(d.born), v.from, v)
	return context.WithValue(ctx, visitKey{}, v)
}

// track is the server's ConnState hook.
func (d *listener) track(conn net.Conn, state http.ConnState) {
	if state == http.StateNew || state == http.StateIdle {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if v := d.inside[conn]; v != nil && state == http.StateActive {
		d.mute.Remove(v)
	} else if v != nil {
		d.forget(v)
	}
}

// stir begins a connection's idle time afresh.
func (d *listener) stir(v *visit) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.inside[v.conn] != nil {
		d.mute.Remove(v)
		d.idle.Remove(v)
		d.idle.Add(time.Since(d.born), v.from, v)
	}
}

// occupy makes a connection busy until vacate, unless its address has too many that are.
func (d *listener) occupy(v *visit) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v.proven == 0 && !v.peer && !d.busy.Take(v.from, 1) {
		return false
	}
	v.proven++
	d.served.Remove(v)
	d.idle.Remove(v)
	return true
}

func (d *listener) vacate(v *visit) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v.proven--; v.proven > 0 || v.peer {
		return
	}
	if d.busy.Give(v.from, 1); d.inside[v.conn] == nil {
		return
	}
	if d.idle.Add(time.Since(d.born), v.from, v); time.Since(v.came) > tenure {
		d.served.Add(time.Since(d.born), v.from, v)
	}
}

// trust keeps another coordinator's connection open for as long as that wants it.
func (d *listener) trust(v *visit) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v.proven == 0 {
		v.peer = true
		d.served.Remove(v)
		d.idle.Remove(v)
	}
}

func (d *listener) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.inside)
}

// thronged reports whether it has lately been full.
func (d *listener) thronged() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.full) < admission.BusyFor
}

// roomy reports that under a quarter of the places are busy, and under half taken. Only then may any party watch for removals, at
// every coordinator. A herd has many connections and few of them busy, and must not be asked for five handshakes each.
func (d *listener) roomy() bool { return d.busy.Total() < d.limit/4 && d.count() < d.limit/2 }

// halfFree reports that under half are busy. Until then a page, which cannot watch by UDP, may do so at one.
func (d *listener) halfFree() bool { return d.busy.Total() < d.limit/2 }

// crowded reports that three quarters of the places are busy. The rest are
// kept from held Hellos, or stranded parties would lock out reports and Raft.
func (d *listener) crowded() bool { return d.busy.Total() > d.limit*3/4 }

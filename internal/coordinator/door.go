package coordinator

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// DefaultMaxConnections is 14 seconds of a fleet's new parties, and 2.2 GB when all are in use.
	DefaultMaxConnections = 32768
	// reservedFiles is for the store. To Pebble, running out of files is a failed
	// disk, and a burst would fail every coordinator's at once.
	reservedFiles = 2560
	// loiterAfter is how long a connection may have no request before it can be closed to make room.
	loiterAfter = 2 * time.Second
	// lookAgain is how often a full door looks for room: little beside a handshake.
	lookAgain = 5 * time.Millisecond
)

// A door bounds a listener's connections. When it is full it closes the one that
// has been without a request for longest. Failing that, newcomers wait in the kernel's queue.
type door struct {
	net.Listener
	limit  int
	closed atomic.Bool

	mu sync.Mutex
	// inside has each connection's place among the idle, or nil if it is busy.
	inside map[net.Conn]*list.Element
	idle   list.List
}

type idler struct {
	conn  net.Conn
	since time.Time
}

func newDoor(l net.Listener, limit int) *door {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil && files.Cur < uint64(limit+reservedFiles) {
		limit = min(limit, max(int(files.Cur)-reservedFiles, int(files.Cur)/4))
	}
	return &door{Listener: l, limit: limit, inside: map[net.Conn]*list.Element{}}
}

func (d *door) Accept() (net.Conn, error) {
	for !d.makeRoom() && !d.closed.Load() {
		time.Sleep(lookAgain)
	}
	return d.Listener.Accept()
}

func (d *door) Close() error {
	d.closed.Store(true)
	return d.Listener.Close()
}

func (d *door) makeRoom() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.inside) < d.limit {
		return true
	}
	oldest := d.idle.Front()
	if oldest == nil || time.Since(oldest.Value.(idler).since) < loiterAfter {
		return false
	}
	conn := d.idle.Remove(oldest).(idler).conn
	delete(d.inside, conn)
	go conn.Close() // saying goodbye over TLS can block
	return true
}

// track is the server's ConnState hook.
func (d *door) track(conn net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	place, known := d.inside[conn]
	if !known && state != http.StateNew {
		return
	}
	if place != nil {
		d.idle.Remove(place)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		d.inside[conn] = d.idle.PushBack(idler{conn, time.Now()})
	case http.StateActive:
		d.inside[conn] = nil
	default:
		delete(d.inside, conn)
	}
}

func (d *door) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.inside)
}

// crowded reports that three quarters of the places have a request open. The
// rest are kept from held Hellos, or stranded parties would lock out reports and Raft.
func (d *door) crowded() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.inside)-d.idle.Len() > d.limit*3/4
}

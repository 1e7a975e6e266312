package coordinator

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/client"
)

const (
	// turnsPerCore keeps the cores busy when there is nothing else to do, and
	// puts about 2 ms of work ahead of anything else that becomes ready to run.
	turnsPerCore = 4
	// turnPatience is how long a request may queue. A surge of new calls should clear within it.
	turnPatience = 2 * time.Second
	// With longLine waiting for each turn, which is about 30 ms of work, a coordinator says for busyFor that it is busy.
	longLine, busyFor = 32, 5 * time.Second
	// After mayHaveGone in the queue, it is worth a system call to see whether the client is still there.
	mayHaveGone = 20 * time.Millisecond
)

// An admission queue shares out the cores. Go runs goroutines in the order that they became ready, so
// ten thousand handshakes would be seconds of work ahead of each heartbeat. Here they wait asleep,
// and only a few from each address pass for each round of the scheduler's queue.
type admissionQueue struct {
	// all, unless it is nil, lets no more pass from all addresses together than from one.
	all chan struct{}
	// fresh lets only a few handshakes stand in that line. Otherwise a party would wait there again for each Hello, behind
	// the rest of its herd, and meanwhile shake hands with every other coordinator.
	fresh chan struct{}

	mu    sync.Mutex
	lines map[lineKey]*line
	// waiting counts those in all the lines, and long is when they were last many.
	waiting int
	long    time.Time
}

type lineKey struct {
	from  netip.Addr
	fresh bool
}

type line struct {
	turns   chan struct{}
	waiting int
}

func newTurns() chan struct{} { return make(chan struct{}, turnsPerCore*runtime.GOMAXPROCS(0)) }

func newAdmissionQueue(all chan struct{}) *admissionQueue {
	return &admissionQueue{all: all, fresh: newTurns(), lines: map[lineKey]*line{}}
}

// pass returns when it is the turn of the connection in ctx, or refuses it.
func (t *admissionQueue) pass(ctx context.Context) *refusal { return t.passAs(ctx, false) }

func (t *admissionQueue) passAs(ctx context.Context, handshake bool) *refusal {
	var fresh chan struct{}
	if handshake && t.all != nil {
		fresh = t.fresh
	}
	from := lineKey{visitOf(ctx).from, fresh != nil}
	own := t.count(from, 1)
	defer t.count(from, -1)
	patience := time.NewTimer(turnPatience)
	defer patience.Stop()
	for _, turns := range [...]chan struct{}{own, fresh, t.all} {
		if turns == nil {
			continue
		}
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-patience.C:
			return busy()
		case <-ctx.Done():
			return busy()
		}
	}
	if t.all != nil && len(t.all) == cap(t.all) { // others wait, and would keep the cores from the network
		laps().wait()
	} else {
		runtime.Gosched()
	}
	return nil
}

func (t *admissionQueue) count(from lineKey, more int) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.lines[from]
	if l == nil {
		l = &line{turns: newTurns()}
		t.lines[from] = l
	}
	if t.waiting += more; t.waiting > longLine*cap(t.fresh) {
		t.long = time.Now()
	}
	if l.waiting += more; l.waiting == 0 {
		delete(t.lines, from)
	}
	return l.turns
}

// queued reports whether the lines have lately been long.
func (t *admissionQueue) queued() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.long) < busyFor
}

// handshake is a tls.Config's GetConfigForClient. It makes a connection wait its turn before any work is spent on its keys.
func (s *server) handshake(h *tls.ClientHelloInfo) (*tls.Config, error) {
	turns := s.otherTurns
	if slices.Contains(h.SupportedProtos, client.HelloProtocol) {
		turns = s.turns
	}
	v, began := visitOf(h.Context()), time.Now()
	s.listener.stir(v)
	vainHedge := slices.Contains(h.SupportedProtos, client.HedgeProtocol) && s.swamped() // each of a herd would take a place in every listener
	if vainHedge || turns == s.turns && !s.listener.clearPorch() {
		s.metrics.requests.WithLabelValues("handshake", "busy").Inc()
		return nil, busy()
	}
	if refused := turns.passAs(h.Context(), true); refused != nil {
		s.metrics.requests.WithLabelValues("handshake", "busy").Inc()
		return nil, refused
	} else if time.Since(began) > mayHaveGone && hasGone(h.Conn) {
		return nil, net.ErrClosed
	}
	s.metrics.requests.WithLabelValues("handshake", "ok").Inc()
	s.listener.stir(v)
	return nil, nil
}

// hasGone reports whether a client has closed its end, as one does that another coordinator has answered.
func hasGone(conn net.Conn) (gone bool) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return false
	}
	raw, err := tcp.SyscallConn()
	peek := func(fd uintptr) {
		n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) // Go's sockets never block
		gone = n == 0 && err == nil || err == syscall.ECONNRESET
	}
	return err != nil || raw.Control(peek) != nil || gone
}

func busy() *refusal {
	refused := refuse(http.StatusServiceUnavailable, "busy", "this coordinator has too much to do")
	refused.RetryAfterMs = busyHint + rand.N(busyHint)
	return refused
}

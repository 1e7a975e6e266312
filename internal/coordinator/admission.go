package coordinator

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/admission"
	"github.com/harborline/harborline/internal/protocol/meet"
)

const (
	// After mayHaveGone in the queue, it is worth a system call to see whether the client is still there.
	mayHaveGone = 20 * time.Millisecond
	// jammedAfter is how long the cell's lock may keep a party waiting. refusingFor is how long a rank may be turned away before that is told of.
	jammedAfter, refusingFor = admission.Patience, tenure
)

func (s *server) newQueue() *admission.Queue {
	return admission.New(admission.Config{Turns: admission.TurnsPerCore * runtime.GOMAXPROCS(0), Round: s.round})
}

// round holds a turn until the work that is ahead of it has moved on, in each place where work queues.
func (s *server) round(rank admission.Rank, contended bool) {
	if contended { // others wait, and would keep the cores from the network
		admission.Lap()
	} else {
		runtime.Gosched()
	}
	if rank != admission.Urgent {
		s.cell.Yield()
	}
}

// awaitTurn returns when it is a request's turn, or refuses it.
func (s *server) awaitTurn(r *http.Request, rank admission.Rank, waited time.Duration) *refusal {
	err := s.queue.Pass(r.Context(), admission.Request{Rank: rank, From: visitOf(r.Context()).from, Waited: waited})
	if err == nil {
		return nil
	}
	refused := busy()
	if turnedAway, ok := err.(admission.Refusal); ok && s.paces(rank) {
		refused.ComeBackMs = int(turnedAway.ComeBack.Milliseconds())
	}
	return refused
}

// paces reports whether to say when to come back. A newcomer then asks no other coordinator, so it is not told while another has room.
func (s *server) paces(rank admission.Rank) bool {
	return rank != admission.Newcomer || !s.cell.AnotherHasRoom()
}

// awaitSpareTurn is for a request that only saves its party some time. It is refused at once while others queue, and takes no newcomer's place.
func (s *server) awaitSpareTurn(r *http.Request) *refusal {
	if s.turnsNewcomersAway() > 0 {
		return busy()
	}
	return s.awaitTurn(r, admission.Newcomer, 0)
}

// rankOf takes a Hello's word for it. A newcomer whose handshake has had its turn as one does not wait again, or that work would be lost.
func rankOf(v *visit, h meet.Hello) admission.Rank {
	if placed := h.Place != nil || h.Left; placed || !h.Scout && v.letIn.Swap(false) {
		return admission.UnderWay
	}
	return admission.Newcomer
}

// handshakeRank goes by what a client says that it wants. unmarked is for one that says nothing.
func handshakeRank(p client.Purpose, unmarked admission.Rank) admission.Rank {
	switch {
	case p.Placed:
		return admission.Returning
	case p.Report:
		return admission.Filing
	case p.Hello:
		return admission.Newcomer
	}
	return unmarked
}

// handshakes returns a tls.Config's GetConfigForClient. It makes a connection wait its turn before any work is spent on its keys.
func (s *server) handshakes(unmarked admission.Rank) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	return func(h *tls.ClientHelloInfo) (*tls.Config, error) {
		purpose := client.PurposeOf(h.SupportedProtos)
		rank := handshakeRank(purpose, unmarked)
		switch err := s.handshake(h, purpose, rank).(type) {
		case nil:
			s.metrics.requests.WithLabelValues("handshake", "ok").Inc()
			return nil, nil
		case admission.Refusal:
			s.metrics.requests.WithLabelValues("handshake", "busy").Inc()
			if paced := s.paces(rank) && !purpose.Hedge; paced && purpose.HearsComeBack() {
				h.Conn.Write(client.ComeBackAlert(err.ComeBack)) // the first bytes of a connection never wait
				h.Conn.Close()
			}
			return nil, err
		default:
			return nil, err
		}
	}
}

func (s *server) handshake(h *tls.ClientHelloInfo, purpose client.Purpose, rank admission.Rank) error {
	v, began := visitOf(h.Context()), time.Now()
	s.listener.stir(v)
	if purpose.Hedge && s.swamped() { // each of a herd would take a place in every listener. It waits for another coordinator, so it is not booked.
		return admission.Refusal{ComeBack: busyHint*time.Millisecond + rand.N(busyHint*time.Millisecond)}
	} else if purpose.Hello && !s.listener.clearPorch() {
		return s.queue.Refuse(rank)
	} else if err := s.queue.Pass(h.Context(), admission.Request{Rank: rank, From: v.from, Waited: purpose.Waited}); err != nil {
		return err
	} else if time.Since(began) > mayHaveGone && hasGone(h.Conn) {
		return net.ErrClosed
	}
	v.letIn.Store(rank == admission.Newcomer)
	s.listener.stir(v)
	return nil
}

// jam says why even the calls under way are not being served, if they are not. It takes no lock that a jam could hold.
func (s *server) jam() error {
	if waited := s.cell.Backlog().Oldest; waited > jammedAfter {
		return fmt.Errorf("this coordinator is jammed: a party has waited %v for its roster", waited.Round(time.Second))
	}
	for rank := range admission.Report {
		if s.queue.Status(rank).Overrun > refusingFor {
			return errors.New("this coordinator is jammed: it has too much to do even for the calls under way")
		}
	}
	return nil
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

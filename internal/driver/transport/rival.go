package transport

import (
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A connection can die with no word, as when its address family fails or a NAT forgets it, and silence alone does not tell that from
// a queue or an outage. So a lane that owes an answer gets a rival: a new lane, which takes over only if it is through its whole handshake first.

// rivalAfter is how much longer than a round trip a Ping may go unanswered. It leaves a failover most of its 1.5 s.
const rivalAfter = 100 * time.Millisecond

// A vigil is what a lane keeps to find out whether it has died.
type vigil struct {
	// trip is how long its first handshake took, once that is over.
	trip atomic.Pointer[time.Duration]
	// used is when it was last given a sealed packet. The Socket's lock guards it.
	used  time.Time
	rival atomic.Pointer[lane]
}

// watch sees each packet for a lane, under the Socket's lock. The relay that carries a call is sent a Ping only when something is amiss.
func (s *Socket) watch(l *lane, d wire.Datagram) {
	if !isControl(d.Data) {
		l.used = time.Now()
		return
	}
	alarm := wire.Type(d.Data[0]) == wire.TypePing && time.Since(l.used) < raceEvery
	running := l.trip.Load() != nil && l.ctx.Err() == nil
	if !alarm || !running || l.rival.Load() != nil {
		return
	}
	rival := s.newLane(d)
	l.rival.Store(rival)
	s.running.Go(func() {
		defer l.rival.CompareAndSwap(rival, nil)
		if wait.For(rival.ctx, *l.trip.Load()+rivalAfter) {
			s.keep(rival, l)
		}
	})
}

func (v *vigil) dismissRival() {
	if rival := v.rival.Swap(nil); rival != nil {
		rival.end()
	}
}

// replace ends a lane in favour of its rival, unless that has been dismissed.
func (s *Socket) replace(old, rival *lane) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !old.rival.CompareAndSwap(rival, nil) {
		return false
	}
	old.end()
	s.lanes[old.to] = rival
	return true
}

package relay

import (
	"sync/atomic"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A Tally is what stamps say of one lane. One lane's packets may go some by an Offload
// and some by the process, so the two share it: kernel/stamp.h has the same layout and rules.
type Tally struct {
	// news is the lane's highest Media counter (32 bits), the clock when that came (16) and
	// which came before it (16). It is one word so that no core reads half of a change.
	news atomic.Uint64
	// copies counts the Media sent to the lane.
	copies atomic.Uint32
}

// arrive notes a Media packet from the lane. Noting one twice changes nothing.
func (t *Tally) arrive(counter, clock uint32) {
	for {
		was := t.news.Load()
		top, arrived := uint32(was>>32), uint16(was)
		news := was | uint64(uint16(1)<<(top-counter))
		if counter > top || was == 0 {
			news = uint64(counter)<<32 | uint64(uint16(clock))<<16 | uint64(arrived<<(counter-top)|1)
		}
		if t.news.CompareAndSwap(was, news) {
			return
		}
	}
}

// longPast reports whether an Offload, whose packets the process's windows never see, has left a Media counter far behind.
// The margin is more than a party may send while a packet waits for the process.
func (t *Tally) longPast(counter uint32) bool {
	const margin = 2048
	top := uint32(t.news.Load() >> 32)
	return counter < top && top-counter > margin
}

// stamp counts a packet that is about to go to the lane, and returns its stamp.
func (t *Tally) stamp(kind wire.Type, clock uint32) wire.Stamp {
	count := t.copies.Load()
	if kind == wire.Media {
		count = t.copies.Add(1)
	}
	news := t.news.Load()
	return wire.Stamp{Clock: clock, Count: uint16(count), News: wire.News{Newest: uint16(news >> 32), At: uint16(news >> 16), Arrived: uint16(news)}}
}

// tally returns the lane's, wherever it is kept.
func (l *lane) tally() *Tally {
	if l.shared != nil {
		return l.shared
	}
	return &l.own
}

// share moves the lane's tally into an Offload's memory or, with nil, back.
func (l *lane) share(shared *Tally) {
	switch {
	case shared == l.shared:
	case shared == nil:
		l.own.news.Store(l.shared.news.Load())
		l.own.copies.Store(l.shared.copies.Load())
	default: // the Offload is forwarding already, and what it has noted is newer
		shared.news.CompareAndSwap(0, l.tally().news.Load())
		shared.copies.CompareAndSwap(0, l.tally().copies.Load())
	}
	l.shared = shared
}

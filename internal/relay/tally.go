package relay

import (
	"sync/atomic"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A packet may wait for the process while an Offload forwards about spentBlocks*spentBlock later ones: a quarter of a second of a call.
const spentBlock, spentBlocks = 32, 8

// A Tally is what has been forwarded of one lane, and what stamps say of it. One lane's packets may go some by an Offload
// and some by the process, so the two share it: kernel/stamp.h has the same layout and rules.
type Tally struct {
	// news is the lane's highest Media counter (32 bits), the clock when that came (16) and
	// which came before it (16). It is one word so that no core reads half of a change.
	news atomic.Uint64
	// copies counts the Media sent to the lane, in bytes (32 bits) and in packets (32).
	copies atomic.Uint64
	// spent has a ring for each type of packet. Each word is a block's number (32 bits), and which of its counters have been forwarded.
	spent [wire.Presence - wire.Media + 1][spentBlocks]atomic.Uint64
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

// spend reports whether a packet is yet to be forwarded, by the process or an Offload, and notes that it now is.
// Neither one's window can say that: a sender's choice of IP options decides which of them sees a packet.
func (t *Tally) spend(kind wire.Type, counter uint32) bool {
	block := counter / spentBlock
	return mergeSpent(&t.spent[kind-wire.Media][block%spentBlocks], uint64(block)<<32|1<<(counter%spentBlock))
}

// forwarded returns which of a block's Media counters have been forwarded, if that is still known.
func (t *Tally) forwarded(block uint32) uint32 {
	if word := t.spent[0][block%spentBlocks].Load(); uint32(word>>32) == block {
		return uint32(word)
	}
	return 0
}

// mergeSpent adds some of a block's counters to a word, and reports whether any was new. A later block replaces an earlier one.
func mergeSpent(word *atomic.Uint64, with uint64) bool {
	for {
		was := word.Load()
		now := max(was, with)
		if was>>32 == with>>32 {
			now = was | with
		}
		if now == was || word.CompareAndSwap(was, now) {
			return now != was
		}
	}
}

// stamp counts a packet that is about to go to the lane, and returns its stamp.
func (t *Tally) stamp(kind wire.Type, size int, clock uint32) wire.Stamp {
	count := t.copies.Load()
	if kind == wire.Media {
		count = t.copies.Add(uint64(size)<<32 | 1)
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
	from := l.tally()
	l.shared = shared
	switch to := l.tally(); {
	case to == from:
		return
	case shared == nil:
		to.news.Store(from.news.Load())
		to.copies.Store(from.copies.Load())
	default: // the Offload is forwarding already, and what it has noted is newer
		to.news.CompareAndSwap(0, from.news.Load())
		to.copies.CompareAndSwap(0, from.copies.Load())
	}
	for kind := range from.spent {
		for i := range spentBlocks {
			mergeSpent(&l.tally().spent[kind][i], from.spent[kind][i].Load())
		}
	}
}

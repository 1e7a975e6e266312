package datapath

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/sys/cpu"
)

// A busy relay whose card spreads packets evenly keeps each worker to a core of its own, its home, and has that core fill its ring.
// No packet then crosses between cores. Otherwise a hash of the sender picks the ring, and the system places the workers:
// a card may have one queue, and a quiet relay may share its machine. See journal/relay-shards.md.

const (
	spreadEvery = 100 * time.Millisecond
	// Workers go home at homeRate packets a second for each, which is about a tenth of a core, and stay down to half of that.
	homeRate = 20_000
	// They go if no core gets more than evenEnough times the mean, and leave at uneven.
	evenEnough, uneven = 1.4, 1.7
)

// homes are the workers' cores. There are none unless the relay has a worker for each core that it may use.
type homes struct {
	cores []int
	taken atomic.Bool
	// diverted is each core's count of packets, as of looked.
	diverted []uint64
	looked   time.Duration
}

func (h *homes) find(workers int) {
	if cores := cpu.Allowed(); len(cores) == workers {
		h.cores = cores
	}
}

// FollowSpread sends the workers home, or lets them go, by how packets have lately come. Call it often, from one goroutine.
func (p *Plane) FollowSpread() {
	h, now := &p.rings.homes, p.now()
	if len(h.cores) == 0 || now-h.looked < spreadEvery {
		return
	}
	was := h.taken.Load()
	if suit := h.suit(now, p.Kernel.Diverted()); suit != was {
		h.taken.Store(suit)
		for ring, core := range h.cores {
			p.Kernel.Home(core, ring, suit)
		}
	}
}

// suit takes every core's count, and reports whether the workers should be at home.
func (h *homes) suit(now time.Duration, diverted []uint64) bool {
	last, passed := h.diverted, now-h.looked
	if h.diverted, h.looked = diverted, now; len(last) != len(diverted) {
		return false
	}
	var all, atHomes, most float64
	for core := range diverted {
		came := float64(diverted[core] - last[core])
		if all += came; slices.Contains(h.cores, core) {
			atHomes, most = atHomes+came, max(most, came)
		}
	}
	leastRate, mostAboveMean := float64(homeRate), evenEnough
	if h.taken.Load() {
		leastRate, mostAboveMean = homeRate/2, uneven
	}
	mean := atHomes / float64(len(h.cores))
	return mean >= leastRate*passed.Seconds() && most <= mostAboveMean*mean && atHomes > all/2
}

package envelope

import (
	"math/bits"
	"net/netip"
	"sync/atomic"

	"github.com/harborline/harborline/internal/sys/addrhash"
)

// addresses is a hash table with one writer, and readers that take no lock. Unlike a sync.Map's, its memory can be prefetched.
type addresses struct {
	seed    addrhash.Seed
	buckets []atomic.Pointer[entry]
}

type entry struct {
	at      netip.AddrPort
	session *session
	next    atomic.Pointer[entry]
}

func newAddresses(expected int) addresses {
	return addresses{addrhash.NewSeed(), make([]atomic.Pointer[entry], 1<<bits.Len(uint(expected)))}
}

// link returns an address's entry, or nil, and the pointer that leads to it.
func (t addresses) link(at netip.AddrPort) (*atomic.Pointer[entry], *entry) {
	link := &t.buckets[t.seed.Hash(at)&uint64(len(t.buckets)-1)]
	for {
		a := link.Load()
		if a == nil || a.at == at {
			return link, a
		}
		link = &a.next
	}
}

func (t addresses) find(at netip.AddrPort) *session {
	if _, a := t.link(at); a != nil {
		return a.session
	}
	return nil
}

// add takes an address that has no session. A session's first lies within it, which saves a miss in the cache.
func (t addresses) add(at netip.AddrPort, s *session) {
	a := &s.first
	if a.session != nil {
		a = new(entry)
	}
	a.at, a.session = at, s
	link, _ := t.link(at)
	link.Store(a)
}

func (t addresses) remove(at netip.AddrPort) {
	if link, a := t.link(at); a != nil {
		link.Store(a.next.Load())
	}
}

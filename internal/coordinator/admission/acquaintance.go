package admission

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"
)

const (
	// An address is remembered for between rememberFor and twice that.
	rememberFor = 30 * time.Minute
	// rememberedBits take 2 MB. With 200 new addresses a second, one stranger in 25 passes for one of them.
	rememberedBits = 1 << 24
)

// An Acquaintance remembers addresses in bounded memory. It may take a stranger for one of them. Its zero value is empty, and it is safe for concurrent use.
type Acquaintance struct {
	mu           sync.Mutex
	newer, older []byte
	turned       time.Time
}

var seed = maphash.MakeSeed()

func bitOf(addr netip.Addr) (index int, mask byte) {
	n := maphash.Comparable(seed, addr.As16()) % rememberedBits
	return int(n / 8), 1 << (n % 8)
}

// Add remembers one.
func (a *Acquaintance) Add(addr netip.Addr) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.newer == nil || time.Since(a.turned) > rememberFor {
		a.newer, a.older, a.turned = make([]byte, rememberedBits/8), a.newer, time.Now()
	}
	index, mask := bitOf(addr)
	a.newer[index] |= mask
}

// Has reports whether one is remembered.
func (a *Acquaintance) Has(addr netip.Addr) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	index, mask := bitOf(addr)
	has := func(bits []byte) bool { return bits != nil && bits[index]&mask != 0 }
	return has(a.newer) || has(a.older)
}

package cell

import (
	"context"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/mirror"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/sys/wait"
)

// tellEvery is how long a removal may wait to be sent to those who watch by UDP.
const tellEvery = 50 * time.Millisecond

// udpWatches have a lock of their own, so that their many packets hold up no Hello.
type udpWatches struct {
	mu sync.Mutex
	*mirror.Watches
}

func (u *udpWatches) with(f func(*mirror.Watches)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	f(u.Watches)
}

func (c *Cell) tellWatches(ctx context.Context, send mirror.Send) {
	for wait.For(ctx, tellEvery) {
		c.watches.with(func(all *mirror.Watches) { all.Tick(c.Steady(), send) })
	}
}

const (
	olderSuffix = ".older"
	// watchesFile takes the place of the older one each turnEvery, in which every party has watched again.
	watchesFile, turnEvery = "watches", meet.WatchEvery * 3 / 2
	// recallAtOnce holds the lock for about a millisecond.
	recallAtOnce = 4096 * mirror.RecordSize
)

// keepWatches recalls the watches by UDP from before this start, and then saves the new ones until ctx ends.
// They are not synced, and a disk that fails only makes a restart forget them.
func (c *Cell) keepWatches(ctx context.Context, path string, send mirror.Send) {
	for _, name := range []string{path + olderSuffix, path} {
		records, _ := os.ReadFile(name)
		for some := range slices.Chunk(records, recallAtOnce) {
			c.watches.with(func(all *mirror.Watches) { all.Recall(time.Duration(c.born.UnixNano()), some, send) })
		}
	}
	for turned, running := time.Now(), true; running; {
		running = wait.For(ctx, tellEvery)
		if time.Since(turned) > turnEvery {
			turned = time.Now()
			os.Remove(path + olderSuffix)
			os.Rename(path, path+olderSuffix)
		}
		var records []byte
		if c.watches.with(func(all *mirror.Watches) { records = all.Unsaved() }); len(records) > 0 {
			appendWatches(path, records)
		}
	}
}

// appendWatches writes over a last record that is torn.
func appendWatches(path string, records []byte) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer f.Close()
	if info, err := f.Stat(); err == nil {
		f.WriteAt(records, info.Size()-info.Size()%mirror.RecordSize)
	}
}

// ReceiveWatch takes a party's packet, and reports whether it is a watch that will be kept.
func (c *Cell) ReceiveWatch(from netip.AddrPort, packet []byte, send mirror.Send) (kept bool) {
	c.watches.with(func(all *mirror.Watches) { kept = all.Receive(c.Steady(), from, packet, send) })
	return kept
}

package driver

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/driver/transport"
)

// Until the first Welcome, a fresh connection is tried every hedgeEvery, since TCP
// doubles its wait with each loss. The gap grows to a share of the time waited, so
// that callers add little to coordinators that are slow because they are swamped.
const (
	hedgeEvery = 500 * time.Millisecond
	hedgeShare = 5
	// hedgeLife allows three round trips over a satellite, and a loss.
	hedgeLife = 5 * time.Second
)

// hedge tries the coordinators in turn, over one network.
func (d *Driver) hedge(ctx context.Context, on transport.Interface) {
	start, n := time.Now(), len(d.config.Coordinators)
	for turn := rand.N(n); ; turn++ {
		select {
		case <-time.After(max(hedgeEvery, time.Since(start)/hedgeShare)):
		case <-d.welcomed:
			return
		case <-ctx.Done():
			return
		}
		if !d.toldToWait() {
			d.running.Go(func() { d.newGreeter(turn%n, on).tryOnce(ctx) })
		}
	}
}

// toldToWait reports whether any coordinator has said that it is busy. Loss is then not the trouble.
func (d *Driver) toldToWait() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.meeting.with, func(s standing) bool { return client.Hint(s.trouble) > 0 })
}

// tryOnce stays on as a greeter if it is the one to get through, as the others may be stuck for seconds yet.
func (g greeter) tryOnce(ctx context.Context) {
	attempt, cancel := context.WithTimeout(ctx, hedgeLife)
	defer cancel()
	go func() {
		g.await(attempt, g.welcomed)
		cancel()
	}()
	if hello, _, _ := g.next(); g.say(attempt, hello, nil) == nil {
		g.run(ctx)
	} else {
		g.client.End()
	}
}

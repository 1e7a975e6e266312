package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

// By insistAfter every coordinator has been asked. A fresh connection is then tried every insistEvery,
// or a share of the time waited, so that they are few if the silence goes on. See journal/jammed-reports.md.
const (
	insistAfter, insistEvery = 3 * time.Second, time.Second
	insistShare              = 5
)

// InsistGap is how long after one fresh connection the next is tried, given the time waited so far.
func InsistGap(waited time.Duration) time.Duration {
	if waited == 0 {
		return insistAfter
	}
	return max(insistEvery, waited/insistShare)
}

// An opener lets a client's reports share its fresh connections. Without it, a process that speaks for thousands of
// parties answers a slow store with thousands of handshakes a second, which makes it slower.
type opener struct{ last atomic.Pointer[time.Time] }

// may reports whether to open one now. It never holds back a report that is alone.
func (o *opener) may() bool {
	last := o.last.Load()
	return (last == nil || time.Since(*last) > insistEvery/2) && o.last.CompareAndSwap(last, new(time.Now()))
}

// insistence submits a report on one fresh connection after another while no coordinator is heard.
// TCP doubles its wait with each loss, so on a link that drops half of all packets a new connection is often quicker.
type insistence struct {
	// answered says that a coordinator has refused, or turned a handshake away. Loss is then not the trouble.
	answered, acked atomic.Bool
}

// run calls done if the report is acknowledged.
func (in *insistence) run(ctx context.Context, fresh *opener, addrs []string, submit func(context.Context, string) error, done func()) {
	for turn, waited := rand.Uint(), time.Duration(0); len(addrs) > 0; turn++ {
		gap := InsistGap(waited)
		if wait.For(ctx, gap); ctx.Err() != nil || in.answered.Load() {
			return
		}
		if waited += gap; !fresh.may() {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
			defer cancel()
			if in.heed(submit(ctx, addrs[turn%uint(len(addrs))])) == nil {
				in.acked.Store(true)
				done()
			}
		}()
	}
}

// heed takes the outcome of any attempt, and returns it.
func (in *insistence) heed(err error) error {
	if _, refused := errors.AsType[*Error](err); refused || Hint(err) > 0 {
		in.answered.Store(true)
	}
	return err
}

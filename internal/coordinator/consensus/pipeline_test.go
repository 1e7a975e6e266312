package consensus

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Messages overtake each other, some fail for all of their copies, and the leader goes with several on their way.
func TestFarNodesKeepOneOrderThoughMessagesOvertakeAndFail(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r := newRig(t, 3)
	for _, c := range r.configs {
		for i, addr := range c.Peers { // a loopback address counts as near, however slow
			c.Peers[i] = strings.Replace(addr, "127.0.0.1", "localhost", 1)
		}
	}
	var lossy atomic.Bool
	r.refuse(func(_, _ int, path string) bool {
		time.Sleep(15*time.Millisecond + rand.N(60*time.Millisecond))
		return lossy.Load() && path == "raft" && rand.N(3) == 0
	})
	r.start(0, 1, 2)
	r.haveAll(0, 1, 2)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	for i := range 12 {
		load.Go(func() {
			for wait.For(ctx, rand.N(20*time.Millisecond)) {
				r.offer(ctx, i%3)
			}
		})
	}
	for _, fails := range []bool{false, true} {
		lossy.Store(fails)
		time.Sleep(2 * time.Second)
		leader := r.leader()
		r.stop(leader)
		r.propose((leader+1)%3, 10)
		r.start(leader)
	}
	stop()
	load.Wait()
	lossy.Store(false)
	r.haveAll(0, 1, 2)
	r.agree()
	pipeline, err := r.node(0).node.Load().transport.AppendEntriesPipeline("1", "1")
	if err != nil {
		t.Fatalf("the nodes are not far enough apart to show anything: %v", err)
	}
	pipeline.Close()
	t.Logf("%d commits", len(r.acked))
}

package sdk_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// The test runs alone, so that it can count the goroutines that are left.
func TestManyCallsInOneProcessOutliveTheirRelayAndLeaveNothingBehind(t *testing.T) {
	need.TimeOrCI(t)
	calls := 4
	if need.Long() {
		calls = 25
	}
	cluster := localtest.Start(t, "a", "b")
	cluster.Client.Close()
	before := runtime.NumGoroutine()

	var playing, finished sync.WaitGroup
	killed := make(chan struct{})
	playing.Add(calls)
	for i := range calls {
		finished.Go(func() {
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				isPlaying := sync.OnceFunc(playing.Done)
				defer isPlaying()
				outliveARelay(t, cluster, isPlaying, killed)
			})
		})
	}
	playing.Wait()
	cluster.Relay("a").Kill()
	cluster.Coordinators[0].Kill()
	close(killed)
	finished.Wait()

	for limit := time.Now().Add(patience); runtime.NumGoroutine() > before; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(limit) {
			stacks := make([]byte, 1<<16)
			t.Fatalf("%d goroutines were left:\n%s", runtime.NumGoroutine()-before, stacks[:runtime.Stack(stacks, true)])
		}
	}
}

func outliveARelay(t *testing.T, cluster localtest.Cluster, isPlaying func(), killed <-chan struct{}) {
	relayed := tech
	relayed.rig.Outbound = func(d wire.Datagram, pass func(wire.Datagram)) {
		for _, node := range cluster.Nodes() {
			if node.Addr == d.Addr.String() {
				pass(d)
			}
		}
	}
	a, b := relayed.join(t, cluster), clinic.join(t, cluster)
	go every(7*time.Millisecond, func(time.Time) error { // all of it may be called from anywhere
		a.Vouch(0, 5*time.Millisecond)
		a.SetMetered("none", len(a.Drops()) > 0)
		_, err := a.Read(t.Context())
		return err
	})
	v := watch(t, b)
	v.video(5)
	isPlaying()
	<-killed
	for strings.HasSuffix(v.video(15).Path, ":a") {
	}
	reports := hangUp(t, a, b)
	for _, l := range reports[0].Ledgers {
		if !l.Confirmed || !slices.Contains(reports[1].Ledgers, l) {
			t.Errorf("tech has %+v, and clinic %+v", l, reports[1].Ledgers)
		}
	}
}

package reports

import (
	"context"
	noise "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/harborline/internal/proving/need"
)

// A busy node's disk is looked at as a power cut would leave it, at many moments.
func TestATornWriteDoesNotMakeASoundDiskCountAsBad(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r, files := newRig(t, 1), vfs.NewCrashableMem()
	r.configs[0].FS = files
	r.start(0)
	s := r.node(r.leader())
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for w := range 20 {
		writers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				report := submission(fmt.Sprint("call", w, "/", n))
				report.Body = make([]byte, 1+n%100*100) // noise, and enough for both databases to flush and to reuse their files
				noise.Read(report.Body)
				s.Submit(ctx, report)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	random, cuts := rand.New(rand.NewPCG(1, 1)), 0
	for ; ctx.Err() == nil; cuts++ {
		told, percent := s.node.Answer(), []int{0, 10, 50, 90, 99}[cuts%5]
		d := newDisk(files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), func(time.Duration) bool { return false }, func(error) {})
		if err := d.open(r.configs[0].Dir); err != nil {
			t.Errorf("cut %d, with %d%% of what was not synced kept: %v", cuts, percent, err)
			continue
		}
		if writes := d.log.Standing().Writes; writes < told.Writes {
			t.Errorf("cut %d: it looks old, with %d writes of %d", cuts, writes, told.Writes)
		}
		if applied := d.archive.State().Applied; applied < d.log.Dropped() {
			t.Errorf("cut %d: its reports end at entry %d, and its log has dropped %d", cuts, applied, d.log.Dropped())
		}
		r.must(d.CloseDBs())
	}
	t.Logf("%d cuts, among %d reports", cuts, s.Status().Records)
}

// The others form the cluster, since it answers them. Its own questions get no answer, as on a busy machine.
func TestAPowerCutBeforeOneNodeHasJoinedLosesNothing(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r := newRig(t, 3)
	cut, sound := r.oneSupply(), r.configs[2].Peers
	r.configs[2].Peers = []string{"127.0.0.1:1", "127.0.0.1:1", sound[2]}
	r.start(0, 1, 2)
	r.submit(1, 300)
	cut(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 1))})
	r.configs[2].Peers = sound
	r.start(0, 1, 2)
	r.haveAll(0, 1, 2)
}

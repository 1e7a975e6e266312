package reports

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/harborline/internal/proving/need"
)

// spreadOut puts a delay each way between the nodes. While the result is set, they get no new connections through.
func (r *rig) spreadOut(delay time.Duration) (swamped *atomic.Bool) {
	swamped = new(atomic.Bool)
	peers := r.configs[0].Peers // shared by all
	for i, addr := range peers {
		peers[i] = farAway(r.t, addr, delay, swamped)
	}
	return swamped
}

func farAway(t *testing.T, addr string, delay time.Duration, swamped *atomic.Bool) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if swamped.Load() {
				near.Close()
			} else if far, err := net.Dial("tcp", addr); err == nil {
				go copyLate(far, near, delay)
				go copyLate(near, far, delay)
			}
		}
	}()
	return l.Addr().String()
}

func copyLate(to io.WriteCloser, from io.Reader, delay time.Duration) {
	type flight struct {
		data []byte
		due  time.Time
	}
	flights := make(chan flight, 1024)
	defer close(flights)
	go func() {
		defer to.Close()
		for f := range flights {
			time.Sleep(time.Until(f.due))
			to.Write(f.data)
		}
	}()
	buf := make([]byte, 64<<10)
	for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
		flights <- flight{bytes.Clone(buf[:n]), time.Now().Add(delay)}
	}
}

// slowToSync adds 2 ms to each sync, since the tests' files may be in memory.
func slowToSync() vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(2 * time.Millisecond)
		}
		return nil
	}))
}

func TestCoordinatorsOnDifferentContinentsKeepUpWithAFleet(t *testing.T) {
	need.TimeOrCI(t)
	const oneWay, perSecond, seconds, size = 80 * time.Millisecond, 1000, 6, 2000
	r := newRig(t, 3)
	r.spreadOut(oneWay)
	for i := range r.configs {
		r.configs[i].FS = slowToSync()
	}
	r.start(0, 1, 2)
	follower := (r.leader() + 1) % 3
	r.submit(follower, 1)

	var failed atomic.Int32
	var wg sync.WaitGroup
	began, took := time.Now(), make([]time.Duration, perSecond*seconds)
	for i := range perSecond * seconds {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / perSecond)))
		wg.Go(func() {
			report := submission(fmt.Sprint("far/", i))
			report.Body = bytes.Repeat(report.Body, size/len(report.Body))
			offered := time.Now()
			if _, err := r.node(follower).Submit(t.Context(), report); err != nil {
				failed.Add(1)
			}
			took[i] = time.Since(offered)
		})
	}
	if wg.Wait(); failed.Load() > 0 {
		t.Errorf("%d of %d reports were not acknowledged at the first try", failed.Load(), perSecond*seconds)
	}
	t.Logf("the slowest took %v", slices.Max(took))
}

func TestALeaderIsReplacedThoughPartiesHaveTakenEveryConnection(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r := newRig(t, 3)
	swamped := r.spreadOut(time.Millisecond)
	r.start(0, 1, 2)
	for i := range 3 {
		r.submit(i, 1)
	}
	time.Sleep(2 * watchEvery)
	swamped.Store(true)
	r.stop(r.leader())
	r.submit(r.leader(), 1)
}

package reportlab

import (
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/sys/ports"
)

// A talk is a call that is under way, with a real relay, while the coordinators fail.
type talk struct {
	*crowd
	// played counts each party's frames, and longest is the longest that either has gone without one.
	played  [2]atomic.Int64
	longest atomic.Int64
}

func (c *crowd) startTalk() *talk {
	addrs, err := ports.Free(1)
	c.must(err)
	identity, err := auth.EnrolIn(filepath.Join(c.dir, "keys"), auth.Grant{ID: "r", Region: "test", Addr: netip.MustParseAddrPort(addrs[0]), Capacity: 10})
	c.must(err)
	url := strings.Join(c.Addrs, ",")
	relay := exec.Command(c.binary, "relay", "--id", "r", "--region", "test", "--capacity", "10", "--listen", addrs[0], "--url", url, "--keys", identity)
	c.must(relay.Start())
	k := &talk{crowd: c}
	var running sync.WaitGroup
	c.t.Cleanup(func() { relay.Process.Kill(); relay.Wait(); running.Wait() })
	for i, party := range []string{"tech", "clinic"} {
		call, err := harborline.Join(c.ctx, url, mustToken(c.Keys.JoinToken("talk", party, time.Now(), time.Hour)), harborline.Options{Outbox: c.t.TempDir()})
		c.must(err)
		c.t.Cleanup(call.Close)
		running.Go(func() {
			for call.WriteAudio(time.Now(), make([]byte, 80)) == nil {
				time.Sleep(20 * time.Millisecond)
			}
		})
		running.Go(func() { k.listen(call, &k.played[i]) })
	}
	k.awaitSound("at first")
	k.longest.Store(0)
	return k
}

func (k *talk) listen(call *harborline.Call, played *atomic.Int64) {
	for last := time.Now(); ; last = time.Now() {
		if _, err := call.Read(k.ctx); err != nil {
			return
		}
		played.Add(1)
		if gap := int64(time.Since(last)); gap > k.longest.Load() {
			k.longest.Store(gap)
		}
	}
}

func (k *talk) await(complaint string, done func() bool) {
	k.t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			k.t.Fatal(complaint)
		}
	}
}

func (k *talk) awaitSound(what string) {
	k.t.Helper()
	a, b := k.played[0].Load()+5, k.played[1].Load()+5
	k.await(what+": the call has stopped", func() bool { return k.played[0].Load() > a && k.played[1].Load() > b })
}

// goesOn requires sound both ways, if there is a talk. Only HARBORLINE_STRICT limits its gaps, since a busy machine can add any.
func (k *talk) goesOn(what string) {
	if k == nil {
		return
	}
	k.t.Helper()
	k.awaitSound(what)
	gap := time.Duration(k.longest.Swap(0)).Round(time.Millisecond)
	if k.t.Logf("%s: the call's longest gap was %v", what, gap); gap > time.Second && os.Getenv("HARBORLINE_STRICT") != "" {
		k.t.Errorf("%s: the call froze", what)
	}
}

// isListed waits for far less than the parties take to check in unasked.
func (k *talk) isListed() {
	k.t.Helper()
	began := time.Now()
	k.await("the call's parties are not listed", func() bool {
		var live backend.LiveCall
		k.insist(http.MethodGet, "/v1/live/talk", &live)
		return len(live.Parties) == len(k.played)
	})
	k.t.Logf("the call is listed after %v", time.Since(began).Round(10*time.Millisecond))
}

//go:build unix

package security

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// Each coordinator has 128 connections. Parties that wait alone hold 40, so no watch gets one.
func TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndNoCoordinatorHasRoom(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	program := filepath.Join(t.TempDir(), "node")
	script := fmt.Sprintf("#!/bin/sh\nHARBORLINE_MAX_CONNECTIONS=128 exec %q \"$@\"\n", localtest.Build(t, "harborlined", ""))
	must(0, exec.Command("sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, program, script).Run()) // a file that we had open could not be run
	c := localtest.StartWith(t, program, "r1", "r2", "r3")
	for i, p := range c.Coordinators {
		for n := range 40 {
			by, token := client.New(c.Keys.Pin, nil), c.Token(fmt.Sprint("other-", i, "-", n), "tech")
			t.Cleanup(by.End)
			h := meet.Hello{Place: welcome(t, by, p.Addr, token, meet.Hello{}).Place, Wait: true}
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
					by.Hello(t.Context(), p.Addr, token, h)
				}
			}()
		}
		eventually(t, "no room", func() bool {
			w, err := c.Client.Hello(t.Context(), p.Addr, c.Token("last", "tech"), meet.Hello{})
			return err == nil && w.Watch == 0
		})
	}
	withhold := func(d wire.Datagram, pass func(wire.Datagram)) {
		if h, err := wire.ParseHeader(d.Data); err != nil || h.Type != wire.TypeNotice {
			pass(d)
		}
	}
	speaker(t, c, c.Token("visit", "clinic"), "private", t.TempDir(), driver.Rig{Inbound: withhold})
	var shows atomic.Bool
	shows.Store(true)
	for _, name := range []string{"guest", "other-guest"} {
		guest := lurker(t, c, c.Token("visit", name), &shows)
		listen(t, guest, "private", 200)
		putOut(t, c, "visit/"+name)
		heardIn(t, guest, "private", 2*time.Second)
		if n := heardIn(t, guest, "private", 2*time.Second); n > 0 {
			t.Errorf("from 2 s after its removal, %s heard %d frames", name, n)
		}
	}
}

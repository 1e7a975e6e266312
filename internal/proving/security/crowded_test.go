//go:build unix

package security

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// Each coordinator has 128 connections. Parties that wait alone hold 40, so no watch gets one.
func TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndNoCoordinatorHasRoom(t *testing.T) {
	t.Parallel()
	expectRemovalsWithNoRoom(t, 0, func(c localtest.Cluster) string { return c.URL() })
}

func TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndNoUDPReachesACoordinator(t *testing.T) {
	const findsOut = 15 * time.Second // that no watch by UDP is answered, which takes 3 s. It runs alone, as its twin is heavy.
	expectRemovalsWithNoRoom(t, findsOut, func(c localtest.Cluster) string {
		var addrs []string
		for _, p := range c.Coordinators {
			addrs = append(addrs, "https://"+tcpOnly(t, p.Addr))
		}
		return strings.Join(addrs, ",")
	})
}

// tcpOnly returns an address that passes connections on to another, and no datagrams.
func tcpOnly(t *testing.T, to string) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	pass := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := net.Dial("tcp", to); err != nil {
				near.Close()
			} else {
				go pass(far, near)
				go pass(near, far)
			}
		}
	}()
	return l.Addr().String()
}

// expectRemovalsWithNoRoom has a quarter of every coordinator's connections busy. The speaker dials url, and settles before any guest comes.
func expectRemovalsWithNoRoom(t *testing.T, settles time.Duration, url func(localtest.Cluster) string) {
	need.TimeOrCI(t)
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
	call := must(harborline.Join(driver.WithRig(t.Context(), driver.Rig{Inbound: withhold}), url(c), c.Token("visit", "clinic"), harborline.Options{Outbox: t.TempDir()}))
	t.Cleanup(call.Close)
	go speak(call.WriteAudio, "private")
	time.Sleep(settles)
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

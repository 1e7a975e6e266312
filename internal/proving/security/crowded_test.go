//go:build unix

package security

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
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
	"github.com/harborline/harborline/internal/sys/ports"
)

// Each coordinator has 128 connections. Parties that wait alone hold 40, so no watch gets one.
func TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndNoCoordinatorHasRoom(t *testing.T) {
	t.Parallel()
	expectRemovalsWithNoRoom(t, 0, func(c localtest.Cluster) string { return c.URL() })
}

func TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndNoUDPReachesACoordinator(t *testing.T) {
	expectRemovalsByHTTPS(t, func(string, string) {})
}

func TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndEveryWatchIsCopied(t *testing.T) {
	expectRemovalsByHTTPS(t, func(at, to string) { copyWatches(t, at, to) })
}

// expectRemovalsByHTTPS puts a proxy before each coordinator, whose datagrams are left to udp.
func expectRemovalsByHTTPS(t *testing.T, udp func(at, to string)) {
	const findsOut = 15 * time.Second // that no watch by UDP can be relied on, which takes 3 s. It runs alone, as its twin is heavy.
	expectRemovalsWithNoRoom(t, findsOut, func(c localtest.Cluster) string {
		addrs := must(ports.Free(len(c.Coordinators)))
		for i, p := range c.Coordinators {
			passConnections(t, addrs[i], p.Addr)
			udp(addrs[i], p.Addr)
		}
		return strings.Join(addrs, ",")
	})
}

// copyWatches sends each watch from an eavesdropper's address, and once that has been answered from the party's own.
// The party gets both answers, and only those Notices that come to its own.
func copyWatches(t *testing.T, at, to string) {
	near, theirs, own := must(net.ListenPacket("udp", at)), must(net.Dial("udp", to)), must(net.Dial("udp", to))
	t.Cleanup(func() { near.Close(); theirs.Close(); own.Close() })
	type watch struct {
		packet []byte
		from   net.Addr
	}
	var last atomic.Pointer[watch]
	is := func(packet []byte, kind wire.Type) bool {
		h, err := wire.ParseHeader(packet)
		return err == nil && h.Type == kind
	}
	go func() {
		b := make([]byte, wire.MaxDatagram)
		for n, from, err := near.ReadFrom(b); err == nil; n, from, err = near.ReadFrom(b) {
			if !is(b[:n], wire.TypeKnock) {
				last.Store(&watch{slices.Clone(b[:n]), from})
				theirs.Write(b[:n])
			}
		}
	}()
	for _, far := range []net.Conn{theirs, own} {
		go func() {
			b := make([]byte, wire.MaxDatagram)
			for n, err := far.Read(b); err == nil; n, err = far.Read(b) {
				if w := last.Load(); far == own {
					near.WriteTo(b[:n], w.from)
				} else if !is(b[:n], wire.TypeNotice) {
					near.WriteTo(b[:n], w.from)
					own.Write(w.packet)
				}
			}
		}()
	}
}

func passConnections(t *testing.T, at, to string) {
	l := must(net.Listen("tcp", at))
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

package security

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/ports"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Once the call is up, the speaker's connections carry nothing, and every relay withholds its Notices. Only its watch by UDP is left.
func TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndNoHandshakeIsAnswered(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1", "r2", "r3")
	var cut, shows atomic.Bool
	var watched atomic.Int32
	addrs := must(ports.Free(len(c.Coordinators)))
	for i, p := range c.Coordinators {
		passUntil(t, addrs[i], p.Addr, &cut)
		passDatagrams(t, addrs[i], p.Addr, &watched)
	}
	withhold := func(d wire.Datagram, pass func(wire.Datagram)) {
		if h, err := wire.ParseHeader(d.Data); err != nil || h.Type != wire.TypeNotice {
			pass(d)
		}
	}
	ctx := driver.WithRig(t.Context(), driver.Rig{Inbound: withhold})
	call := must(harborline.Join(ctx, strings.Join(addrs, ","), c.Token("visit", "clinic"), harborline.Options{Outbox: t.TempDir()}))
	t.Cleanup(call.Close)
	go speak(call.WriteAudio, "private")
	shows.Store(true)
	guest := lurker(t, c, c.Token("visit", "guest"), &shows)
	listen(t, guest, "private", 200)
	cut.Store(true)
	eventually(t, "a watch by UDP", func() bool { return watched.Load() >= 2 })
	listen(t, guest, "private", 50)
	putOut(t, c, "visit/guest")
	heardIn(t, guest, "private", 2*time.Second)
	if n := heardIn(t, guest, "private", 2*time.Second); n > 0 {
		t.Errorf("from 2 s after its removal, the guest heard %d frames", n)
	}
}

// passUntil closes every connection once cut is set.
func passUntil(t *testing.T, at, to string, cut *atomic.Bool) {
	l := must(net.Listen("tcp", at))
	t.Cleanup(func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go func() {
				defer near.Close()
				if cut.Load() {
					return
				}
				if far, err := net.Dial("tcp", to); err == nil {
					defer far.Close()
					go io.Copy(far, near)
					go io.Copy(near, far)
					for !cut.Load() && wait.For(t.Context(), 20*time.Millisecond) {
					}
				}
			}()
		}
	}()
}

// passDatagrams carries one party's watches, and counts their answers.
func passDatagrams(t *testing.T, at, to string, answers *atomic.Int32) {
	near, far := must(net.ListenPacket("udp", at)), must(net.Dial("udp", to))
	t.Cleanup(func() { near.Close(); far.Close() })
	var party atomic.Pointer[net.Addr]
	go func() {
		b := make([]byte, wire.MaxDatagram)
		for n, from, err := near.ReadFrom(b); err == nil; n, from, err = near.ReadFrom(b) {
			if wire.Type(b[0]) == wire.TypeWatch {
				party.Store(new(from))
				far.Write(b[:n])
			}
		}
	}()
	go func() {
		b := make([]byte, wire.MaxDatagram)
		for n, err := far.Read(b); err == nil; n, err = far.Read(b) {
			near.WriteTo(b[:n], *party.Load())
			answers.Add(1)
		}
	}()
}

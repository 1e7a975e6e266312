package server

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// withOptions gives the caller's packets an IP option that does nothing, or takes it off. The kernel's program leaves those to the process.
func (c *caller) withOptions(on bool) {
	raw, err := c.conn.(*net.UDPConn).SyscallConn()
	c.must(err)
	level, name, option := unix.IPPROTO_IP, unix.IP_OPTIONS, "\x01\x01\x01\x01"
	if c.addr.Addr().Is6() {
		level, name, option = unix.IPPROTO_IPV6, unix.IPV6_DSTOPTS, "\x00\x00\x01\x04\x00\x00\x00\x00"
	}
	if !on {
		option = ""
	}
	var refused error
	c.must(raw.Control(func(fd uintptr) { refused = unix.SetsockoptString(int(fd), level, name, option) }))
	if errors.Is(refused, unix.EPERM) {
		c.Skip("IPv6 options need root")
	}
	c.must(refused)
}

func TestARecordingIsNotForwardedAgainHoweverItIsWrapped(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.seated(1, 0), r.seated(1, 1)
		a.reachInKernel(b)
		var recording [][]byte
		for range 100 {
			recording = append(recording, a.reach(wire.Media, 1000, b))
		}
		a.counters[0] += 3000 // ten seconds of a call
		a.reach(wire.Media, 100, b)

		a.withOptions(true)
		for _, packet := range recording {
			a.send(packet)
			time.Sleep(time.Millisecond)
		}
		again := 0
		b.gotNothing(a, func(got []byte) bool {
			if slices.ContainsFunc(recording, func(sent []byte) bool { return sameButForStamp(got, sent) }) {
				again++
			}
			return false
		})
		if again > 0 {
			r.Errorf("%d of %d old packets were forwarded a second time", again, len(recording))
		}
	})
}

// The process forwards what has an option, and the kernel what has none. Neither may forward what the other just has.
func TestARecentPacketOfAnyTypeIsForwardedOnceHoweverItIsWrapped(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.seated(1, 0), r.seated(1, 1)
		a.reachInKernel(b)
		for _, kind := range []wire.Type{wire.Media, wire.Feedback, wire.Presence} {
			for _, wrappedFirst := range []bool{false, true} {
				a.withOptions(wrappedFirst)
				sent := a.reach(kind, 200, b)
				a.withOptions(!wrappedFirst)
				a.send(sent)
				time.Sleep(20 * time.Millisecond) // or the kernel would overtake the process
				b.gotNothing(a, func(got []byte) bool {
					if sameButForStamp(got, sent) {
						r.Errorf("a packet of type %v was forwarded twice (wrapped the first time: %v)", kind, wrappedFirst)
					}
					return false
				})
			}
		}
	})
}

// A seat that is taken again has a cleared place in the kernel, which never saw what went before.
func TestARecordingIsNotForwardedAgainAfterItsSeatWasFreed(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.seated(1, 0), r.seated(1, 1)
		a.reachInKernel(b)
		sent := a.reach(wire.Media, 200, b)
		r.eventually("the seat to be freed", func() bool {
			a.request(wire.Leave{})
			b.request(wire.Leave{})
			return r.server.relay.Load().Calls == 0
		})
		a.join()
		b.join().reachInKernel(a)
		for _, wrapped := range []bool{false, true} {
			a.withOptions(wrapped)
			a.send(sent)
		}
		b.gotNothing(a, func(got []byte) bool {
			if sameButForStamp(got, sent) {
				r.Error("a packet was forwarded twice")
			}
			return false
		})
	})
}

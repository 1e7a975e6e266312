package server

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
)

// reachInKernel is reach, and on the kernel path goes on until the kernel has done the work.
func (c *caller) reachInKernel(others ...*caller) {
	c.Helper()
	c.eventually("the kernel to forward", func() bool {
		before := c.server.totals().inKernel
		c.reach(wire.Media, 500, others...)
		return c.path != Kernel || c.server.totals().inKernel > before
	})
}

// gotNothing checks that all that reached c, up to a last packet from a seated sender, was allowed.
func (c *caller) gotNothing(from *caller, forbidden func(packet []byte) bool) {
	c.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		from.send(from.packet(wire.Presence, 77, c.lane.Mask()))
		for more := true; more; {
			select {
			case got := <-c.sealed:
				if len(got) == 77 {
					return
				} else if forbidden(got) {
					c.Fatalf("lane %d got % x", c.lane, got[:wire.HeaderSize])
				}
			case <-time.After(retry):
				more = false
			}
		}
	}
	c.Fatal("the last packet never came")
}

func anything([]byte) bool { return true }

func TestAPacketReachesTheLanesThatItNamesUnchangedButForItsStamp(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b, c, d := r.seated(1, 0), r.seated(1, 1), r.seated(1, 2), r.seated(1, 3)
		for _, size := range []int{wire.HeaderSize + wire.TagSize, 101, 1000, wire.MaxDatagram} {
			for _, kind := range []wire.Type{wire.Media, wire.Feedback, wire.Presence} {
				a.reach(kind, size, b, c, d)
				b.reach(kind, size, a, c, d)
			}
		}
		a.reachInKernel(b, c, d)
		b.reachInKernel(a, c, d)
	})
}

func TestPacketsReachAndLeaveExtraPlacesWithoutTheirTrailer(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b, x, z := r.seated(1, 0), r.seated(1, 1), r.seated(1, 4), r.seated(1, 7)
		for _, kind := range []wire.Type{wire.Media, wire.Feedback, wire.Presence} {
			a.reach(kind, 500, b, x, z)
			z.reach(kind, 500, a, b)
			x.reach(kind, 500, z)
		}
		a.reachInKernel(b)
	})
}

func TestAPacketReachesNoOtherLaneOrCall(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b, unnamed := r.seated(1, 0), r.seated(1, 1), r.seated(1, 2)
		own := r.caller(1, wire.NewLane(0, 1), 1).dial("udp", r.addr).join()
		elsewhere, itsPeer := r.seated(2, 1), r.seated(2, 0).keepSeat()
		r.eventually("a packet for lanes that have not all joined", func() bool {
			packet := a.packet(wire.Media, 100, ^unnamed.lane.Mask())
			a.send(packet)
			return b.gets(packet)
		})
		r.dropped(relay.NoReceiver, func() { a.send(a.packet(wire.Media, 100, wire.NewLane(3, 0).Mask())) })
		unnamed.gotNothing(a, anything)
		own.gotNothing(b, anything)
		a.gotNothing(b, anything)
		elsewhere.gotNothing(itsPeer, anything)
	})
}

func TestBadPacketsAreDroppedUnderTheirReasons(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.seated(1, 0).keepSeat(), r.seated(1, 1)
		const marked = 99 // the size of the bad packets
		spoiled := func(at int) func() {
			return func() {
				packet := a.packet(wire.Media, marked, b.lane.Mask())
				packet[at] ^= 0x20
				a.send(packet)
			}
		}
		r.dropped(relay.Malformed, spoiled(0))
		r.dropped(relay.Malformed, func() { a.send(slices.Replace(a.packet(wire.Media, marked, b.lane.Mask()), 1, 2, 0x80)) })
		r.dropped(relay.Malformed, func() { a.send([]byte("hello")) })
		r.dropped(relay.Malformed, func() { a.send(a.packet(wire.Media, wire.HeaderSize+wire.TagSize-1, b.lane.Mask())) })
		r.dropped(relay.Malformed, func() { a.send(a.packet(wire.Media, wire.MaxDatagram+1, b.lane.Mask())) })
		r.dropped(relay.NoSeat, spoiled(4))
		for _, at := range []int{1, 2, 8, 12, marked - 8, marked - 1} {
			r.dropped(relay.Forged, spoiled(at))
		}
		copied, old := a.reach(wire.Media, 100, b), a.packet(wire.Feedback, marked, b.lane.Mask())
		a.counters[wire.Feedback-wire.Media] += 63
		if r.path == Kernel { // whose lease may lapse between the two, so that only the ring which it shares with the process has both
			a.counters[wire.Feedback-wire.Media] += 192
		}
		a.reach(wire.Feedback, 101, b)
		r.dropped(relay.Replayed, func() { a.send(old) })
		r.dropped(relay.Replayed, func() { a.send(copied) })
		thief := r.caller(1, a.lane, 1).dial("udp", r.addr)
		r.dropped(relay.WrongSource, func() { thief.send(a.packet(wire.Media, marked, b.lane.Mask())) })
		b.gotNothing(a, func(p []byte) bool { return len(p) != 100 && len(p) != 101 || sameButForStamp(p, copied) })
		a.reachInKernel(b)
	})
}

func TestAPacketThatWasOvertakenStillPasses(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.seated(1, 0), r.seated(1, 1)
		r.eventually("the earlier packet", func() bool {
			earlier := a.packet(wire.Media, 100, b.lane.Mask())
			a.counters[0] += 62
			a.send(a.packet(wire.Media, 100, b.lane.Mask()))
			a.send(earlier)
			return b.gets(earlier)
		})
	})
}

func TestAGreedyPartyIsLimitedAndOtherCallsAreNot(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		greedy, b, c, d := r.seated(1, 0), r.seated(1, 1), r.seated(2, 0).keepSeat(), r.seated(2, 1)
		burst, began := 0, time.Now()
		r.dropped(relay.OverRate, func() {
			burst += 20 // so that a sender which is kept waiting is greedy too
			for range burst {
				greedy.send(greedy.packet(wire.Media, wire.MaxDatagram, 0xfff0))
			}
			c.send(c.packet(wire.Presence, 50, d.lane.Mask())) // keeps its seat
		})
		c.reach(wire.Media, wire.MaxDatagram, d)
		passed := 0
		b.gotNothing(greedy, func(packet []byte) bool { passed += len(packet) / wire.MaxDatagram; return false })
		const cost = wire.MaxDatagram * relay.ByteCost * 12 / relay.FreeCopies // each names twelve lanes
		if allowed := 1 + int((time.Since(began)+relay.MediaBurst)/cost); passed > allowed || passed == 0 {
			r.Errorf("%d of its packets passed, and its rate allows %d", passed, allowed)
		}
		greedy.reach(wire.Feedback, 100, b)
	})
}

func TestALaneFollowsItsPartyToANewAddressRunOrSeat(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.seated(1, 0), r.seated(1, 1)
		a.counters[0] = 1000
		a.reachInKernel(b)

		a.dial("udp", r.addr)
		notice := await[wire.Notice](a, func() { a.send(a.packet(wire.Media, 100, b.lane.Mask())) })
		if notice.Why != wire.Moved {
			r.Errorf("a new address got %v", notice.Why)
		}
		await[wire.Admit](a, func() { a.request(wire.Join{Cookie: notice.Cookie, Priority: wire.Failover}) })
		b.reachInKernel(a)

		restarted := r.caller(1, a.lane, 2).dial("udp", r.addr).join()
		restarted.reachInKernel(b)
		r.dropped(relay.Forged, func() { a.send(a.packet(wire.Media, 100, b.lane.Mask())) })

		r.eventually("the seat to be freed", func() bool {
			restarted.request(wire.Leave{})
			b.request(wire.Leave{})
			return r.server.relay.Load().Calls == 0
		})
		if notice := await[wire.Notice](b, func() { b.send(b.packet(wire.Media, 100, a.lane.Mask())) }); notice.Why != wire.NotSeated {
			r.Errorf("a lane that left got %v", notice.Why)
		}
		b.join().reachInKernel(restarted.join())
	})
}

func TestMediaMayFollowAJoinWithoutWaiting(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		seat := uint32(0)
		r.eventually("a first packet to pass", func() bool {
			seat++
			a, b := r.caller(seat, 0, 1).dial("udp", r.addr), r.seated(seat, 1)
			cookie := await[wire.Pong](a, func() { a.request(wire.Ping{}) }).Cookie
			first := a.packet(wire.Media, 100, b.lane.Mask())
			a.request(wire.Join{Cookie: cookie, Priority: wire.Failover})
			a.send(first)
			return b.gets(first)
		})
	})
}

func TestMediaAloneKeepsASeat(t *testing.T) {
	need.TimeOrCI(t)
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.seated(1, 0), r.seated(1, 1)
		r.seated(2, 0)
		r.eventually("the silent call's seat to be freed", func() bool {
			time.Sleep(retry)
			a.reach(wire.Media, 100, b)
			return r.server.relay.Load().Calls == 1
		})
		a.reach(wire.Media, 100, b)
	})
}

func TestTLSAndUDPAndBothFamiliesMixInOneCall(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		first, other := r.addr.Addr(), r.v6
		if first.Is6() {
			other = r.v4
		} else {
			r.addr = netip.AddrPortFrom(other, 0)
			r.needIPv6()
		}
		r.addr = netip.AddrPortFrom(netip.IPv6Unspecified(), 0)
		r.start()
		at := func(ip netip.Addr) netip.AddrPort { return netip.AddrPortFrom(ip, r.addr.Port()) }
		// All are on side 0, where the relay's routes choose the address that they dialled.
		udp := r.caller(1, wire.NewLane(0, 0), 1).dial("udp", at(first)).join()
		hotel := r.caller(1, wire.NewLane(2, 0), 1).dial("tcp", at(first)).join()
		udp.reach(wire.Media, wire.MaxDatagram, hotel)
		hotel.reach(wire.Media, wire.MaxDatagram, udp)
		same := r.caller(1, wire.NewLane(2, 1), 1).dial("udp", at(first)).join()
		foreign := r.caller(1, wire.NewLane(2, 2), 1).dial("udp", at(other)).join()
		udp.reach(wire.Feedback, 100, hotel, same, foreign)
		udp.reach(wire.Media, 100, same, foreign)
		foreign.reach(wire.Media, 100, udp)
		udp.reachInKernel(same)
	})
}

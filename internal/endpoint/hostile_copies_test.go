package endpoint_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// outrun has an eavesdropper with no key, and a quicker way than theirs, send on a copy of each Presence from its own address.
// If it poses as a path, it passes on those that are sent to it too, and so proves that address.
func outrun(w *world, poses bool) {
	eavesdropper := netip.MustParseAddrPort("203.0.113.9:1")
	w.tap = func(sender *device, out wire.Datagram) {
		for _, to := range w.devices {
			if to != sender && wire.Type(out.Data[0]) == wire.Presence && (poses || out.Addr != eavesdropper) {
				copied := wire.Datagram{Network: "net", Addr: eavesdropper, Data: slices.Clone(out.Data)}
				w.After(time.Millisecond, func() {
					to.Receive(to.now(), copied)
					to.poll()
				})
			}
		}
	}
}

// The two have a relay, and no direct path.
func TestCopiesThatComeFirstStallNoCall(t *testing.T) {
	need.Time(t)
	for _, seed := range []uint64{1, 3, 5, 7} {
		for _, poses := range []bool{false, true} {
			w := newWorld(t, seed)
			in, since := w.gather(two...), w.Now()
			outrun(w, poses)
			w.run(10 * time.Second)
			w.talk(since, in...)
		}
	}
}

func TestCopiesThatComeFirstKeepNoTwoFromMeeting(t *testing.T) {
	need.Time(t)
	for _, seed := range []uint64{1, 3, 5, 7} {
		w := newWorld(t, seed)
		w.remove("x")
		w.run(15 * time.Second)
		outrun(w, false)
		in := w.gather(two...)
		w.run(3 * time.Second)
		w.talk(w.Now()-time.Second, in...)
	}
}

// passOn has an eavesdropper send on each sealed packet that it picks, from the address that it picks, ahead of the packet itself.
func passOn(w *world, from func(sender *device, out wire.Datagram) netip.AddrPort) {
	w.tap = func(sender *device, out wire.Datagram) {
		for _, to := range w.devices {
			if addr := from(sender, out); to != sender && wire.Type(out.Data[0]).Sealed() && addr.IsValid() {
				copied := wire.Datagram{Network: "net", Addr: addr, Data: slices.Clone(out.Data)}
				w.After(time.Millisecond, func() {
					to.Receive(to.now(), copied)
					to.poll()
				})
			}
		}
	}
}

// It copies media too, and poses as a path that drops them.
func TestCopiesOfEveryPacketStallNoCall(t *testing.T) {
	need.Time(t)
	eavesdropper := netip.MustParseAddrPort("203.0.113.9:1")
	for seed := range uint64(4) {
		w := newWorld(t, seed/2)
		w.direct = seed%2 == 0
		in, since := w.gather(two...), w.Now()
		passOn(w, func(_ *device, out wire.Datagram) (from netip.AddrPort) {
			if out.Addr != eavesdropper || wire.Type(out.Data[0]) == wire.Presence {
				from = eavesdropper
			}
			return from
		})
		w.run(10 * time.Second)
		w.talk(since, in...)
	}
}

// The two have no direct path, and it makes them one that carries only Presences.
func TestCopiesFromTheSendersOwnAddressStallNoCall(t *testing.T) {
	need.Time(t)
	need.Fix(t, "P16b")
	for seed := range uint64(2) {
		w := newWorld(t, seed)
		in, since := w.gather(two...), w.Now()
		passOn(w, func(sender *device, out wire.Datagram) (from netip.AddrPort) {
			if wire.Type(out.Data[0]) == wire.Presence {
				from = sender.addr
			}
			return from
		})
		w.run(10 * time.Second)
		w.talk(since, in...)
	}
}

// pooled has one party's NAT show its peer a host that it does not know of, and let in only what is sent there.
// Then the relay becomes too far. It returns the time from which the call should be smooth.
func pooled(w *world, inside, outside *device) (since time.Duration) {
	pool := netip.MustParseAddrPort("198.51.100.7:4000")
	w.tap = func(sender *device, out wire.Datagram) {
		to, from := outside, pool
		if sender == outside && out.Addr == pool {
			to, from = inside, outside.addr
		} else if sender == outside || out.Addr != outside.addr {
			return
		}
		passed := wire.Datagram{Network: "net", Addr: from, Data: slices.Clone(out.Data)}
		w.After(hop, func() {
			to.Receive(to.now(), passed)
			to.poll()
		})
	}
	w.run(15 * time.Second)
	w.lag = 220 * time.Millisecond
	w.run(2 * time.Second)
	since = w.Now()
	w.run(10 * time.Second)
	return since
}

func TestAPartyBehindAPoolOfAddressesHearsDirectlyWhenTheRelayIsTooFar(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed)
		in := w.gather(two...)
		w.talk(pooled(w, in[seed%2], in[1-seed%2]), in...)
	}
}

func TestAListenerBehindAPoolOfAddressesHearsDirectlyToo(t *testing.T) {
	for seed := range uint64(2) {
		w := newWorld(t, seed)
		talker := w.dial("a", "a's")
		w.listening = true
		listener := w.dial("b", "b's")
		w.run(3 * time.Second)
		if gap := listener.gap(talker, pooled(w, listener, talker)); gap > smooth {
			t.Errorf("it heard nothing for %v", gap)
		}
	}
}

package server

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// admitsNewCalls asks as a Pong would answer.
func (r *rig) admitsNewCalls() bool {
	c := r.caller(99, 0, 1).dial("udp", r.addr)
	return await[wire.Pong](c, func() { c.request(wire.Ping{}) }).Admits == wire.NewCall
}

// A stranger needs no ticket for this, and may forge its address. Only the test's raw socket needs root.
func TestAFewPacketsWithBadChecksumsDoNotShutARelay(t *testing.T) {
	need.TimeOrCI(t)
	need.Root(t)
	onEveryPath(t, func(r *rig) {
		if r.addr.Addr().Is6() {
			return
		}
		r.start()
		var raw net.Conn
		r.must(r.sides[0](func() (err error) {
			raw, err = net.Dial("ip4:udp", r.addr.Addr().String())
			return err
		}))
		defer raw.Close()
		datagram := make([]byte, 8+100)
		for i, field := range []uint16{4000, r.addr.Port(), uint16(len(datagram)), 0xbad} {
			binary.BigEndian.PutUint16(datagram[2*i:], field)
		}
		datagram[8] = byte(wire.TypePing)
		for range 16 { // four a second
			raw.Write(datagram)
			time.Sleep(250 * time.Millisecond)
		}
		if load := r.server.relay.Load(); load.Health < 0.9 || !r.admitsNewCalls() {
			r.Errorf("after 16 packets, an idle relay has a health of %v, and admits new calls: %v", load.Health, r.admitsNewCalls())
		}
	})
}

func TestARelayWhoseUplinkDropsItsCallsMediaSaysSoAndTakesNoMore(t *testing.T) {
	need.Root(t)
	need.TimeOrCI(t)
	for _, path := range []Path{Portable, Kernel} {
		t.Run(string(path), func(t *testing.T) {
			t.Parallel()
			r := routedRig(t, path)
			r.must(r.relay(func() error { // 1 Mbit/s towards side 1
				attrs := netlink.QdiscAttrs{LinkIndex: must(netlink.LinkByName("eth1")).Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT}
				return netlink.QdiscAdd(&netlink.Tbf{QdiscAttrs: attrs, Rate: 125_000, Limit: 10_000, Buffer: netlink.Xmittime(125_000, 3000)})
			}))
			r.start()
			a, b := r.seated(1, 0), r.seated(1, 1)
			sent := 0
			for end := time.Now().Add(3500 * time.Millisecond); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
				a.send(a.packet(wire.Media, 1000, b.lane.Mask()))
				sent++
			}
			lost, drops := sent-len(b.sealed), r.server.drops()
			if lost < sent/2 {
				t.Fatalf("the queue dropped only %d of %d packets", lost, sent)
			}
			if load := r.server.relay.Load(); load.Health > 0.25 || r.admitsNewCalls() {
				t.Errorf("its own queue dropped %d of %d packets; it counts %d as unsent, has a health of %v, and admits new calls: %v",
					lost, sent, drops["unsent"], load.Health, r.admitsNewCalls())
			}
		})
	}
}

func routedRig(t *testing.T, path Path) *rig {
	r := &rig{TB: t, world: routedWorld(t), path: path, keysDir: t.TempDir()}
	r.addr = netip.AddrPortFrom(r.v4, 0)
	r.must(auth.Generate(r.keysDir))
	r.keys = must(auth.Load(r.keysDir, auth.Relay))
	return r
}

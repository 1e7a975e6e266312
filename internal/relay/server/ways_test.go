package server

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
)

// byEveryWay returns some lanes of one call, which come in turn by UDP, in envelopes, by TLS and by a WebSocket. All shake hands before any joins.
func (r *rig) byEveryWay(lanes ...wire.Lane) (all []*caller) {
	for i, lane := range lanes {
		switch c := r.caller(1, lane, 1); {
		case i%4 == 0:
			all = append(all, c.dial("udp", r.addr))
		case i%4 == 1:
			all = append(all, c.inBrowser())
		case i%4 == 2, r.path == Kernel: // whose parties are in namespaces, where this test's HTTP client is not
			all = append(all, c.dial("tcp", r.addr))
		default:
			all = append(all, c.onWebSocket())
		}
	}
	for _, c := range all {
		c.join()
	}
	return all
}

func TestEightPartiesReachEachOtherByEveryWay(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		r.seated(1, 0).keepSeat()
		var lanes []wire.Lane
		for slot := range wire.Slot(wire.Places) {
			lanes = append(lanes, wire.NewLane(slot, 0))
		}
		all := r.byEveryWay(lanes...)
		for _, size := range []int{wire.HeaderSize + wire.TagSize, 127, wire.MaxDatagram - wire.TrailerSize} {
			for i, c := range all {
				c.reach(wire.Media, size, slices.Delete(slices.Clone(all), i, i+1)...)
			}
		}
	})
}

func TestAPartyHasOneCeilingForAllItsWays(t *testing.T) {
	need.Time(t)
	const size, kbps = 1100, 500
	onEveryPath(t, func(r *rig) {
		r.mostKbps = kbps
		r.start()
		r.seated(1, 2).keepSeat()
		lanes, b := r.byEveryWay(0, 1, 2, 3), r.seated(1, 1)
		burst := func(a *caller, n int) {
			for range n {
				a.send(a.packet(wire.Media, size, b.lane.Mask()))
			}
			await[wire.Pong](a, func() { a.request(wire.Ping{}) })
		}
		r.dropped(relay.OverRate, func() { burst(lanes[0], 20); time.Sleep(retry) }) // which is far under any party's rate
		b.gotNothing(lanes[0], func([]byte) bool { return false })
		began, forwarded := time.Now(), 0
		for time.Since(began) < time.Second {
			for _, a := range lanes {
				burst(a, 2)
			}
			for time.Sleep(retry / 4); len(b.sealed) > 0; <-b.sealed {
				forwarded++
			}
		}
		if allowed := 2 + int((time.Since(began)+relay.MediaBurst).Seconds()*1.1*kbps*1000/8/size); forwarded > allowed || forwarded == 0 {
			r.Errorf("%d packets were forwarded, of %d allowed", forwarded, allowed)
		}
	})
}

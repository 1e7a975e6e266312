package server

import (
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/datapath"
	"github.com/harborline/harborline/internal/relay/envelope"
)

// twoBrowsers shakes both hands first, as a seat would not outlast a slow handshake.
func (r *rig) twoBrowsers() (a, b *caller) {
	a, b = r.caller(1, wire.NewLane(0, 0), 1).inBrowser(), r.caller(1, wire.NewLane(1, 0), 1).inBrowser()
	return a.join(), b.join()
}

// datagrams counts what the UDP layer of the relay's host has handled.
func (r *rig) datagrams() (n uint64) {
	r.must(r.relay(func() error {
		for _, name := range []string{"snmp", "snmp6"} {
			text, _ := os.ReadFile("/proc/thread-self/net/" + name)
			lines := strings.Split(string(text), "\n")
			n += udpCount(lines, "InDatagrams") + udpCount(lines, "OutDatagrams")
		}
		return nil
	}))
	return n
}

// reachByRings is reach, and on the kernel path goes on until a packet has passed that the relay's UDP layer never saw.
func (c *caller) reachByRings(size int, others ...*caller) {
	c.Helper()
	c.eventually("a packet to go by the rings", func() bool {
		before := c.datagrams()
		c.reach(wire.Media, size, others...)
		return c.path != Kernel || c.datagrams() == before
	})
}

func TestACallWithABrowserPassesTheUDPLayerByAndOutlastsBadEnvelopes(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.twoBrowsers()
		native := r.seated(1, 2)
		for _, size := range []int{wire.HeaderSize + wire.TagSize, 101, wire.MaxDatagram} {
			a.reachByRings(size, b, native)
			b.reachByRings(size, a, native)
			native.reachByRings(size, a, b)
		}
		page := a.conn.(*browser)
		const marked = 99
		for range 200 {
			sealed := page.seal(a.packet(wire.Media, marked, b.lane.Mask()))
			page.socket.Load().Write(sealed[:rand.N(len(sealed))])
			page.socket.Load().Write(slices.Concat(sealed, make([]byte, 1+rand.N(1400))))
			sealed[rand.N(len(sealed))] ^= 1 << rand.N(8)
			page.socket.Load().Write(sealed)
		}
		b.gotNothing(a, func(p []byte) bool { return len(p) == marked })
	})
}

func TestAStoppedRelayReplaysNothingOfACallWithABrowser(t *testing.T) {
	need.TimeOrCI(t)
	onEveryPath(t, func(r *rig) {
		process := r.startProcess().Process
		a, b := r.twoBrowsers()
		native := r.seated(1, 2)
		a.reachByRings(100, b)
		r.must(process.Signal(syscall.SIGSTOP))
		_, err := syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil)
		r.must(err)
		const marked = 999
		for range 100 {
			a.send(a.packet(wire.Media, marked, b.lane.Mask()))
			native.send(native.packet(wire.Media, marked, b.lane.Mask()))
		}
		time.Sleep(2 * staleAfter)
		r.must(process.Signal(syscall.SIGCONT))
		for _, c := range []*caller{a, native} {
			b.gotNothing(c, func(p []byte) bool { return len(p) == marked })
		}
	})
}

func TestTheRingsFollowAChangeOfNextHop(t *testing.T) {
	need.TimeOrCI(t)
	onEveryPath(t, func(r *rig) {
		if r.path != Kernel {
			return
		}
		r.start()
		a, b := r.twoBrowsers()
		a.reachByRings(100, b)
		r.replaceGateway(net.HardwareAddr{2, 0, 0, 0, 0, 9})
		lost := 0
		for ; lost < 10; lost++ {
			packet := a.packet(wire.Media, 101, b.lane.Mask())
			if a.send(packet); b.gets(packet) {
				break
			}
		}
		if lost == 10 {
			r.Error("frames still go to the old hop, a second after the host forgot it")
		}
		a.reachByRings(101, b)
	})
}

// A heap is a source with a full batch that has waited.
type heap struct {
	from      relay.Peer
	datagrams [datapath.BatchSize][]byte
	waited    time.Duration
}

func (h *heap) Waited(time.Time) time.Duration            { return h.waited }
func (h *heap) Datagram(i int) (relay.Peer, []byte, bool) { return h.from, h.datagrams[i], true }

// A bin is a sink that counts packets by size, and sends none.
type bin struct {
	room [2048]byte
	sent map[int]int
}

func (b *bin) Room(time.Duration, *datapath.Flow, []byte) ([]byte, bool) { return b.room[:0], true }
func (b *bin) Add(datagram []byte, _ wire.Type)                          { b.sent[envelope.Holds(datagram)]++ }

// heapOf has in turn a picture, sound, and Feedback twice.
func heapOf(a, b *caller, waited time.Duration) *heap {
	page := a.conn.(*browser)
	h := &heap{from: relay.Peer{Addr: page.socket.Load().LocalAddr().(*net.UDPAddr).AddrPort(), Browser: true}, waited: waited}
	for i := range h.datagrams {
		h.datagrams[i] = page.seal(a.packet(wire.Media+wire.Type(i%4/2), []int{pictureSize, soundSize, feedbackSize, feedbackSize}[i%4], b.lane.Mask()))
	}
	return h
}

const pictureSize, soundSize, feedbackSize = 1000, 120, 100

func TestAWorkerThatStaysBehindShedsPicturesThenSoundAndNothingElse(t *testing.T) {
	r := loopbackRig(t)
	a, b := r.twoBrowsers()
	out := &bin{sent: map[int]int{}}
	w, start, sent := datapath.NewShard(&r.server.plane, 1, out), time.Now(), out.sent
	const late, all = 2 * datapath.Late, datapath.BatchSize / 4
	for i, step := range []struct {
		waited          time.Duration
		pictures, sound int
	}{{late, all, all}, {late, all, all}, {late, 0, all}, {10 * late, 0, 0}, {0, all, all}, {0, all, all}, {late, all, all}} {
		clear(sent)
		w.Handle(heapOf(a, b, step.waited), datapath.BatchSize, start.Add(time.Duration(i)*datapath.OverloadAfter*2/3))
		if sent[pictureSize] != step.pictures || sent[soundSize] != step.sound || sent[feedbackSize] != 2*all {
			t.Errorf("batch %d: by size it sent %v, want %+v and all the Feedback", i, sent, step)
		}
	}
	if lost := r.server.totals().lost; lost < 3*all {
		t.Errorf("its health counts %d as lost", lost)
	}
}

func TestTheMarkOfSoundIsClearedOnEveryPath(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, native, page := r.seated(1, 0).keepSeat(), r.seated(1, 1), r.caller(1, wire.NewLane(2, 0), 1).inBrowser().join()
		for _, to := range []*caller{native, page} {
			r.eventually("marked sound to arrive without its mark", func() bool {
				packet, before := a.packet(wire.Media, 500, to.lane.Mask()), r.server.totals().inKernel
				wire.MarkSound(packet)
				a.bearer.Sign(packet)
				a.send(packet)
				byKernel := r.path == Kernel && to == native
				return to.gets(packet) && (!byKernel || r.server.totals().inKernel > before)
			})
		}
	})
}

func TestForwardingEnvelopesAllocatesNothing(t *testing.T) {
	r := loopbackRig(t)
	a, b := r.twoBrowsers()
	out := &bin{sent: map[int]int{}} // since b would allocate
	w := datapath.NewShard(&r.server.plane, 1, out)
	var heaps []*heap
	for range 15 {
		heaps = append(heaps, heapOf(a, b, 0))
	}
	least := float64(datapath.BatchSize) // of several tries, as the relay's other goroutines count too
	for range 5 {
		least = min(least, testing.AllocsPerRun(2, func() { w.Handle(heaps[0], datapath.BatchSize, time.Now()); heaps = heaps[1:] }))
	}
	if least > 0 || out.room[0] == 0 {
		t.Errorf("a batch took %v allocations, or sealed nothing", least)
	}
}

func TestBrowsersPacketsObeyAnUplinkThatTheOperatorShapes(t *testing.T) {
	need.Root(t)
	t.Parallel()
	r := routedRig(t, Kernel)
	r.narrowUplink()
	r.start()
	a, b := r.twoBrowsers()
	const packets = 20
	before := r.datagrams()
	for range packets {
		a.reach(wire.Media, 100, b)
		time.Sleep(2 * datapath.HopRetry)
	}
	r.eventually("all to have left by a socket, and so by the shaper", func() bool { return r.datagrams() >= before+packets })
}

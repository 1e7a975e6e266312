package server

import (
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay/datapath"
)

// keepOneSendQueue leaves each of the relay's cards its three queues for receiving.
func (r *rig) keepOneSendQueue() {
	for _, name := range []string{"eth0", "eth1"} {
		r.must(r.relay(func() error {
			tool := must(ethtool.NewEthtool())
			defer tool.Close()
			channels := must(tool.GetChannels(name))
			channels.TxCount = 1
			_, err := tool.SetChannels(name, channels)
			return err
		}))
	}
}

func TestEveryBrowserIsServedByACardWithFewQueuesForSending(t *testing.T) {
	need.Root(t)
	need.TimeOrCI(t)
	t.Parallel()
	r := routedRig(t, Kernel)
	r.keepOneSendQueue()
	r.start()
	if senders := r.server.plane.Senders(); senders[0] != 2 || senders[1] != 0 {
		t.Errorf("two workers have %d and %d senders", senders[0], senders[1])
	}
	for seat := range uint32(6) { // enough for some to fall to the other workers
		a, b := r.caller(seat+1, wire.NewLane(0, 0), 1).inBrowser(), r.caller(seat+1, wire.NewLane(1, 0), 1).inBrowser()
		a, b = a.join().keepSeat(), b.join()
		for range 10 {
			a.reach(wire.Media, 100, b)
			b.reach(wire.Media, 100, a)
			time.Sleep(2 * datapath.HopRetry)
		}
	}
}

func TestTheKernelPathComesBackToAnInterfaceThatIsMadeAnew(t *testing.T) {
	need.Root(t)
	need.TimeOrCI(t)
	t.Parallel()
	r := routedRig(t, Kernel)
	r.startProcess()
	r.must(r.relay(func() error { return netlink.LinkDel(must(netlink.LinkByName("eth1"))) }))
	r.must(r.connect(1))
	a, b := r.seated(1, 0), r.seated(1, 1)
	b.reachByRings(100, a)
	a.reachByRings(100, b)
}

// endChain attaches a program that lets no later one see a packet, as Cilium's do.
func (r *rig) endChain(at ebpf.AttachType) {
	program := must(ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, License: "MIT", Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, 0), asm.Return()}}))
	r.Cleanup(func() { program.Close() })
	for _, name := range []string{"eth0", "eth1"} {
		r.must(r.relay(func() error {
			l, err := link.AttachTCX(link.TCXOptions{Interface: must(netlink.LinkByName(name)).Attrs().Index, Program: program, Attach: at, Anchor: link.Head()})
			if err == nil {
				r.Cleanup(func() { l.Close() })
			}
			return err
		}))
	}
}

func TestTheKernelPathOvertakesAProgramThatKeepsPacketsFromIt(t *testing.T) {
	need.Root(t)
	need.TimeOrCI(t)
	t.Parallel()
	for name, hooks := range map[string]struct{ before, after []ebpf.AttachType }{
		"there first": {before: []ebpf.AttachType{ebpf.AttachTCXIngress, ebpf.AttachTCXEgress}},
		"comes later": {after: []ebpf.AttachType{ebpf.AttachTCXIngress}},
		"only out":    {before: []ebpf.AttachType{ebpf.AttachTCXEgress}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := routedRig(t, Kernel)
			for _, at := range hooks.before {
				r.endChain(at)
			}
			r.startProcess()
			for _, at := range hooks.after {
				r.endChain(at)
			}
			a, b := r.seated(1, 0), r.seated(1, 1)
			a.reachByRings(100, b)
			b.reachByRings(100, a)
		})
	}
}

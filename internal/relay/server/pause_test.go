package server

import (
	"context"
	"encoding/json"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/datapath"
	"github.com/harborline/harborline/internal/relay/kernel"
)

// The test program is also the relay, for tests that must stop or kill one. That ends with its input.
func TestMain(m *testing.M) {
	if len(os.Args) != 5 || os.Args[1] != "relay" {
		os.Exit(m.Run())
	}
	keys, _ := auth.Load(os.Args[2], auth.Relay)
	s, err := Listen(testConfig(keys, Path(os.Args[3]), netip.MustParseAddrPort(os.Args[4])))
	if err != nil {
		panic(err)
	}
	json.NewEncoder(os.Stdout).Encode(s.relay.Entry())
	go s.Run(context.Background())
	io.Copy(io.Discard, os.Stdin)
}

func (r *rig) startProcess() *exec.Cmd {
	cmd := exec.Command(os.Args[0], "relay", r.keysDir, string(r.path), r.addr.String())
	cmd.Stderr = os.Stderr
	_, err := cmd.StdinPipe()
	r.must(err)
	out, err := cmd.StdoutPipe()
	r.must(err)
	r.must(r.relay(cmd.Start))
	r.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	var entry table.Entry
	r.must(json.NewDecoder(out).Decode(&entry))
	r.addr, r.web = entry.Addr, entry.Web
	return cmd
}

func TestAStoppedRelayForwardsNothingAndReplaysNothingWhenItWakes(t *testing.T) {
	need.TimeOrCI(t)
	onEveryPath(t, func(r *rig) {
		process := r.startProcess().Process
		a, b := r.seated(1, 0), r.seated(1, 1)
		hotel := r.caller(1, wire.NewLane(2, 0), 1).dial("tcp", r.addr).join()
		a.reach(wire.Media, 100, b)

		r.must(process.Signal(syscall.SIGSTOP))
		_, err := syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil)
		r.must(err)
		time.Sleep(kernel.Lease)
		const marked = 999
		for range 100 {
			a.send(a.packet(wire.Media, marked, b.lane.Mask()))
			hotel.send(hotel.packet(wire.Media, marked, b.lane.Mask()))
		}
		time.Sleep(2 * staleAfter)
		r.must(process.Signal(syscall.SIGCONT))

		for _, c := range []*caller{a, hotel} {
			await[wire.Pong](c, func() { c.request(wire.Ping{}) })
			b.gotNothing(c, func(p []byte) bool { return len(p) == marked })
		}
	})
}

// A relay that sleeps as it seats a call stands for one that is stopped between reading a packet and sending what comes of it.
func TestARelayThatIsStoppedAsItHandlesAPacketSendsNothingForIt(t *testing.T) {
	need.Time(t)
	for way, connect := range map[string]func(*caller) *caller{
		"udp":     func(c *caller) *caller { return c.dial("udp", c.addr) },
		"tls":     func(c *caller) *caller { return c.dial("tcp", c.addr) },
		"browser": (*caller).inBrowser,
	} {
		t.Run(way, func(t *testing.T) {
			onEveryPath(t, func(r *rig) {
				var woke atomic.Bool
				r.events = func(_ time.Duration, e relay.Event) {
					if e.Kind == relay.Admit {
						time.Sleep(2 * staleAfter)
						woke.Store(true)
					}
				}
				r.start()
				var c *caller
				for seat := uint32(1); !woke.Load(); seat++ { // a seat for each try, so that no Join is a repeat
					c = connect(r.caller(seat, wire.NewLane(0, 0), 1))
					c.request(wire.Join{Priority: wire.Failover, Cookie: await[wire.KnockReply](c, func() { c.request(wire.Knock{}) }).Cookie})
					for until := time.Now().Add(10 * staleAfter); !woke.Load() && time.Now().Before(until); {
						time.Sleep(5 * time.Millisecond)
					}
				}
				r.eventually("a Pong", func() bool {
					for c.request(wire.Ping{}); len(c.replies) > 0; {
						switch _, m, _ := c.bearer.Reply(<-c.replies); m.(type) {
						case wire.Admit:
							r.Error("it answered a Join that it had read before it was stopped")
						case wire.Pong:
							return true
						}
					}
					return false
				})
			})
		})
	}
}

// A stoppingPort stands for a process that is stopped just as it is about to send a packet of some size.
type stoppingPort struct {
	datapath.Port
	size    int
	stopped chan struct{}
}

func (p stoppingPort) Send(to netip.AddrPort, packet []byte) error {
	if len(packet) == p.size {
		p.stopped <- struct{}{}
		<-p.stopped
		time.Sleep(2 * staleAfter)
	}
	return p.Port.Send(to, packet)
}

// A stop can always follow the last look at the clock, so what is in hand then does go out.
func TestARelayThatIsStoppedAsItSendsSendsOnlyWhatItHadInHand(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const marked = 999
	r := &rig{TB: t, world: loopback, keysDir: t.TempDir(), addr: netip.AddrPortFrom(loopback.v4, 0)}
	r.must(auth.Generate(r.keysDir))
	var err error
	r.keys, err = auth.Load(r.keysDir, auth.Relay)
	r.must(err)
	r.server, err = Listen(testConfig(r.keys, Plain, r.addr))
	r.must(err)
	port := stoppingPort{r.server.plane.Natives, marked, make(chan struct{})}
	r.addr, r.server.plane.Natives = r.server.Addr(), port
	done := make(chan struct{})
	go func() { r.server.Run(t.Context()); close(done) }()
	t.Cleanup(func() { <-done })
	a, b := r.seated(1, 0), r.seated(1, 1)
	a.reach(wire.Media, 100, b)
	for range 3 { // on a busy machine one may be stale before it is read
		a.send(a.packet(wire.Media, marked, b.lane.Mask()))
		select {
		case <-port.stopped:
			a.send(a.packet(wire.Media, marked+1, b.lane.Mask()))
			port.stopped <- struct{}{}
			b.gotNothing(a, func(p []byte) bool { return len(p) == marked+1 })
			return
		case <-time.After(patience / 3):
		}
	}
	t.Error("it never sent")
}

func TestAKilledRelayLeavesNothingForwarding(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		cmd := r.startProcess()
		a, b := r.seated(1, 0), r.seated(1, 1)
		a.reach(wire.Media, 100, b)
		cmd.Process.Kill()
		cmd.Wait()
		packet := a.packet(wire.Media, 100, b.lane.Mask())
		if a.send(packet); b.gets(packet) {
			r.Error("a packet was forwarded")
		}
	})
}

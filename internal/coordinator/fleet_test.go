package coordinator

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
	relayserver "github.com/harborline/harborline/internal/relay/server"
)

// runRelay starts a real one, and returns once it is listed.
func (s *site) runRelay(id string, advertised netip.AddrPort) (server *relayserver.Server, stop func()) {
	server, err := relayserver.Listen(relayserver.Config{
		Relay: relay.Config{ID: id, Region: "eu", Addr: advertised, Capacity: 100}, Keys: s.keys, Listen: netip.MustParseAddrPort("127.0.0.1:0"),
		Coordinators: s.addrs, Path: relayserver.Plain, ClockWithin: time.Millisecond, Log: slog.New(slog.DiscardHandler),
	})
	must(s.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	s.awaitRelay(id, "is not listed", func(table.Entry) bool { return true })
	return server, stop
}

func (s *site) awaitRelay(id, complaint string, done func(table.Entry) bool) {
	s.within(time.Minute, "relay "+id+" "+complaint, func() bool {
		time.Sleep(100 * time.Millisecond)
		relays, _ := s.Relays(s.t.Context(), s.addr, s.operator)
		return slices.ContainsFunc(relays, func(e table.Entry) bool { return e.ID == id && done(e) })
	})
}

func TestAnIdleRelayThatIsStoppedProperlySaysSoFirst(t *testing.T) {
	need.Time(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	server, stop := s.runRelay("a", netip.AddrPort{})
	server.Drain(true)
	stop()
	s.awaitRelay("a", "is taken for dead", func(e table.Entry) bool { return e.Draining })
}

func TestARelayLearnsOfAQueueBeforeItsMachine(t *testing.T) {
	need.Time(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	front, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer front.Close()
	s.runRelay("prompt", netip.AddrPort{})
	slow, _ := s.runRelay("slow", front.LocalAddr().(*net.UDPAddr).AddrPort())
	var answers atomic.Int32
	go func() { // passes knocks on, and holds all but the first two answers
		var asker netip.AddrPort
		for packet := make([]byte, 1500); ; {
			n, from, err := front.ReadFromUDPAddrPort(packet)
			if err != nil {
				return
			} else if from != slow.Addr() {
				asker = from
				front.WriteToUDPAddrPort(packet[:n], slow.Addr())
				continue
			}
			if answers.Add(1) > 2 {
				time.Sleep(time.Second)
			}
			front.WriteToUDPAddrPort(packet[:n], asker)
		}
	}()
	s.awaitRelay("slow", "stays healthy", func(e table.Entry) bool { return e.Lagging && 0 < e.Health && e.Health < table.PoorHealth })
}

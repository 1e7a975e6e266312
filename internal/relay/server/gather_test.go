package server

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A tape is a connection that keeps each write.
type tape struct {
	net.Conn
	writes [][]byte
}

func (t *tape) Write(b []byte) (int, error) {
	t.writes = append(t.writes, slices.Clone(b))
	return len(b), nil
}

func TestPacketsShareAWriteOnlyWhileTheRelayIsShortOfTime(t *testing.T) {
	const packets = 80
	for name, c := range map[string]struct {
		rate    float64
		pressed bool
		writes  int
	}{"calm": {busyStreams / 2, false, packets}, "busy": {2 * busyStreams, false, packets / 4}, "pressed": {0, true, packets / 4}} {
		synctest.Test(t, func(t *testing.T) {
			s, out := &streams{server: &Server{clock: newClock()}, gathering: new(gathering)}, new(tape)
			s.gathering.judge(time.Second, c.rate, c.pressed)
			ctx, cancel := context.WithCancel(t.Context())
			conn, l := &corkedConn{Conn: out}, &lane{queue: newBacklog()}
			go s.write(ctx, conn, conn, l)
			var want []byte
			for i := range packets {
				packet := []byte{byte(wire.Media), byte(i)}
				l.queue.push(s.server.clock.now(), packet)
				want = wire.AppendFramed(want, packet)
				time.Sleep(gatherFor/4 + time.Microsecond)
			}
			time.Sleep(2 * gatherFor)
			cancel()
			synctest.Wait()
			if n := len(out.writes); n < c.writes || n > c.writes+2 || !bytes.Equal(slices.Concat(out.writes...), want) {
				t.Errorf("%s: it took %d writes, want %d, or they were not the packets in order", name, n, c.writes)
			}
			if s.gathering.judge(time.Second+gatherLasts, 0, false); s.gathering.on.Load() {
				t.Errorf("%s: it goes on gathering", name)
			}
		})
	}
}

func TestTLSAndWebSocketLanesCarryBurstsWhileTheyGather(t *testing.T) {
	r := loopbackRig(t)
	g := r.server.tls.gathering
	go func() {
		for wait.For(t.Context(), pulseEvery/2) {
			g.packets.Add(100 * busyStreams)
		}
	}()
	r.eventually("it to gather", g.on.Load)
	a := r.caller(1, wire.NewLane(0, 0), 1).dial("tcp", r.addr).join().keepSeat()
	b := r.caller(1, wire.NewLane(1, 0), 1).onWebSocket().join()
	for _, way := range [][2]*caller{{a, b}, {b, a}} {
		from, to := way[0], way[1]
		r.eventually("a whole burst to arrive in order", func() bool {
			var burst [][]byte
			for i := range 30 {
				burst = append(burst, from.packet(wire.Media, 40+37*i, to.lane.Mask()))
				from.send(burst[i])
			}
			return !slices.ContainsFunc(burst, func(packet []byte) bool { return !to.gets(packet) })
		})
	}
}

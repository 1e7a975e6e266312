package server

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
)

// The kernel forwards what comes by UDP, and the process what comes by TLS.
func TestUDPAndTLSTogetherGetOnePartysRate(t *testing.T) {
	need.Time(t)
	const size = 1100
	onEveryPath(t, func(r *rig) {
		r.start()
		b, forwarded := r.seated(1, 1), 0
		lanes := []*caller{r.seated(1, 0), r.caller(1, wire.NewLane(0, 1), 1).dial("tcp", r.addr).join()}
		began := time.Now()
		for range 30 {
			for _, a := range lanes {
				for range 40 { // a few at a time, so that no socket overflows
					a.send(a.packet(wire.Media, size, b.lane.Mask()))
				}
				await[wire.Pong](a, func() { a.request(wire.Ping{}) })
			}
			for await[wire.Pong](b, func() { b.request(wire.Ping{}) }); len(b.sealed) > 0; <-b.sealed {
				forwarded++
			}
		}
		if allowed := 1 + int((time.Since(began)+relay.MediaBurst)/(size*relay.ByteCost)); forwarded > allowed || forwarded == 0 {
			r.Errorf("%d packets were forwarded, of %d allowed", forwarded, allowed)
		}
	})
}

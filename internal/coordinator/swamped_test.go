package coordinator

import (
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestADoorThatWasLatelyFullAsksForNoHedgesAndOffersNoWatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{door: newDoor(64), turns: newTurnstile(nil)}
		welcome := func() meet.Welcome { return s.complete(new(http.Request), s.offerWatch(meet.Welcome{})) }
		for host := range byte(64) {
			s.door.enter(t.Context(), &connFrom{host: host})
		}
		s.door.makeRoom()
		for conn := range s.door.inside {
			s.door.track(conn, http.StateClosed)
		}
		if w := welcome(); !w.Busy || w.Watch != 0 {
			t.Errorf("just after it was full: %+v", w)
		}
		time.Sleep(busyFor)
		if w := welcome(); w.Busy || w.Watch == 0 {
			t.Errorf("later: %+v", w)
		}
	})
}

func TestOnlyASwampedCoordinatorPutsOffAHandshakeAndOnlyAHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requests := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "requests"}, []string{"route", "result"})
		s := &server{door: newDoor(64), turns: newTurnstile(nil), metrics: &metrics{requests: requests}}
		takes := func(protocols ...string) time.Duration {
			ours, theirs := net.Pipe()
			defer ours.Close()
			go tls.Client(theirs, &tls.Config{ServerName: "coordinator", NextProtos: protocols}).Handshake()
			began := time.Now()
			// It goes no further than its turn, for want of a certificate.
			tls.Server(ours, &tls.Config{GetConfigForClient: s.handshake}).HandshakeContext(s.door.enter(t.Context(), &connFrom{}))
			return time.Since(began)
		}
		if took := takes(client.HelloProtocol, client.HedgeProtocol); took != 0 {
			t.Errorf("a hedge waited %v at a calm one", took)
		}
		s.door.full = time.Now()
		if first, hedge := takes(client.HelloProtocol), takes(client.HelloProtocol, client.HedgeProtocol); first != 0 || hedge != hedgeWait {
			t.Errorf("a first try waited %v, and a hedge %v", first, hedge)
		}
	})
}

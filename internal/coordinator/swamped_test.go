package coordinator

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/admission"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestAListenerThatWasLatelyFullAsksForNoHedgesAndOffersNoWatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{cell: new(cell.Cell), listener: newListener(64), queue: idleQueue()}
		welcome := func() meet.Welcome { return s.complete(new(http.Request), s.offerWatch(meet.Welcome{})) }
		for host := range byte(64) {
			s.listener.enter(t.Context(), &connFrom{host: host})
		}
		s.listener.makeRoom()
		for conn := range s.listener.inside {
			s.listener.track(conn, http.StateClosed)
		}
		if w := welcome(); !w.Busy || w.Watch != 0 {
			t.Errorf("just after it was full: %+v", w)
		}
		time.Sleep(admission.BusyFor)
		if w := welcome(); w.Busy || w.Watch == 0 {
			t.Errorf("later: %+v", w)
		}
	})
}

func TestOnlyASwampedCoordinatorTurnsAwayAHandshakeAndOnlyAHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requests := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "requests"}, []string{"route", "result"})
		s := &server{cell: new(cell.Cell), listener: newListener(64), queue: idleQueue(), metrics: &metrics{requests: requests}}
		turnedAway := func(protocols ...string) bool {
			ours, theirs := net.Pipe()
			defer ours.Close()
			told := make(chan error)
			go func() {
				told <- tls.Client(theirs, &tls.Config{ServerName: "coordinator", NextProtos: protocols}).Handshake()
			}()
			// It goes no further than its turn, for want of a certificate.
			err := tls.Server(ours, &tls.Config{GetConfigForClient: s.handshakes(admission.Urgent)}).HandshakeContext(s.listener.enter(t.Context(), &connFrom{}))
			_, refused := errors.AsType[admission.Refusal](err)
			return client.Hint(<-told) >= time.Second && refused
		}
		if turnedAway(client.HelloProtocol, client.HedgeProtocol) {
			t.Error("a calm one turned away a hedge")
		}
		s.listener.full = time.Now()
		if first, hedge := turnedAway(client.HelloProtocol), turnedAway(client.HelloProtocol, client.HedgeProtocol); first || !hedge {
			t.Errorf("a first try was turned away: %v, and a hedge: %v", first, hedge)
		}
	})
}

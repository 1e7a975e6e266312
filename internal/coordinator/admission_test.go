package coordinator

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHelloDoesNotWaitBehindAHerdsHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newAdmissionQueue(newTurns())
		for range cap(turns.fresh) {
			turns.fresh <- struct{}{}
		}
		ctx := context.WithValue(t.Context(), visitKey{}, new(visit))
		var herd sync.WaitGroup
		for range 2 * cap(turns.all) {
			herd.Go(func() {
				if refused := turns.passAs(ctx, true); refused == nil || refused.RetryAfterMs == 0 {
					t.Errorf("a handshake that had no turn got %v", refused)
				}
			})
		}
		synctest.Wait()
		if began := time.Now(); turns.pass(ctx) != nil || time.Since(began) > 0 {
			t.Error("the Hello waited")
		}
		herd.Wait()
	})
}

func TestAClientThatHasGoneIsToldFromOneThatWaits(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	party, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	ours, err := l.Accept()
	must(t, err)
	defer ours.Close()
	if hasGone(ours) {
		t.Error("one that waits has gone")
	}
	party.Close()
	if ours.Read(make([]byte, 1)); !hasGone(ours) {
		t.Error("one that has closed is still there")
	}
}

func TestAHerdIsOfferedNoWatches(t *testing.T) {
	d := newListener(100)
	for range 50 {
		d.inside[new(net.TCPConn)] = new(visit)
	}
	if d.roomy() {
		t.Error("a door that is half full of newcomers has room for watches")
	}
}

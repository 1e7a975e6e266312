package coordinator

import (
	"context"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAFullListenerTellsAPartyWhenToComeBackAndServesEveryoneElse(t *testing.T) {
	need.TimeOrCI(t)
	need.That(t, runtime.GOOS == "linux", "many addresses on loopback")
	answersPastACrowd(t, porchPer-porchPlaces+2, time.Minute)
}

func TestAPorchFullOfSilentConnectionsKeepsNoOperatorWaiting(t *testing.T) {
	need.Time(t)
	need.That(t, runtime.GOOS == "linux", "many addresses on loopback")
	answersPastACrowd(t, porchPer+2, time.Second)
}

func answersPastACrowd(t *testing.T, crowd int, patience time.Duration) {
	s := newSite(t, 1, time.Hour)
	s.configs[0].MaxConnections = porchPer
	s.startAll()
	party := client.ForHellos(s.keys.Pin, nil)
	defer party.End()
	hello := func(ctx context.Context) error {
		defer party.Close()
		_, err := party.Hello(ctx, s.addr, s.token("tech", 0), meet.Hello{Trial: true})
		return err
	}
	// The crowd may be closed after loiterAfter, so a slow machine needs another.
	s.within(patience, "the party gets no hint, or the operator no answer", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), loiterAfter/2)
		defer cancel()
		s.Client.Close()
		for host := range crowd {
			conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(host>>8), byte(host))}}).Dial("tcp", s.addr)
			must(t, err)
			defer conn.Close()
		}
		hint := client.Hint(hello(ctx))
		_, err := s.Status(ctx, s.addr)
		return hint >= time.Second && err == nil
	})
	s.within(time.Minute, "it is not let in once the crowd has gone", func() bool { return hello(t.Context()) == nil })
}

func TestConnectionsThatKeepAskingKeepNoPartyOutForLongOrUnnoticed(t *testing.T) {
	for _, ends := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			d := newListener(porchPer)
			var crowd []*visit
			for host := range d.limit + 1 {
				conn, _ := net.Pipe()
				v := visitOf(d.enter(t.Context(), &connFrom{conn, byte(host)}))
				d.occupy(v)
				crowd = append(crowd, v)
			}
			admitted := false
			for began := time.Now(); !admitted && time.Since(began) < tenure+3*time.Second; time.Sleep(time.Second) {
				if !ends {
					admitted = d.clearPorch()
					continue
				}
				for _, v := range crowd {
					d.vacate(v)
				}
				admitted = d.clearPorch()
				for _, v := range crowd {
					d.occupy(v)
				}
			}
			if admitted != ends || d.bars() == ends {
				t.Errorf("if their requests end is %v, a party is let in is %v, and that is a trouble is %v", ends, admitted, d.bars())
			}
		})
	}
}

func TestAPorchFullOfConnectionsThatKeepAskingLetsOthersInAndPartiesToo(t *testing.T) {
	for _, asking := range []int{porchPer, porchPer / 8} { // the few may be relays, among a herd
		synctest.Test(t, func(t *testing.T) {
			d := newListener(porchPer)
			var crowd []*visit
			enter := func() {
				conn, _ := net.Pipe()
				v := visitOf(d.enter(t.Context(), &connFrom{conn, byte(len(crowd))}))
				d.stir(v)
				crowd = append(crowd, v)
			}
			for range porchPer {
				enter()
			}
			last, longest := time.Now().Add(tenure), time.Duration(0)
			for step := range int(5 * tenure / lookAgain) {
				if time.Sleep(lookAgain); step%100 == 0 {
					for i, v := range crowd {
						if d.stir(v); (asking == porchPer || i < asking) && d.occupy(v) {
							d.vacate(v)
						}
					}
				}
				if longest = max(longest, time.Since(last)); d.makeRoom() || !d.jammed() {
					enter()
					last = time.Now()
				}
			}
			if asking < porchPer && len(crowd) > porchPer {
				t.Error("one of a few that keep asking was closed")
			} else if asking == porchPer && (longest > time.Second || !d.clearPorch()) {
				t.Errorf("it let nobody in for %v, and has room for a party is %v", longest, d.count() <= d.limit)
			}
		})
	}
}

func TestSilentConnectionsThatComeAgainAsTheyAreClosedKeepNoPartyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newListener(porchPer)
		var hosts byte
		enter := func() *visit {
			conn, _ := net.Pipe()
			hosts++
			return visitOf(d.enter(t.Context(), &connFrom{conn, hosts}))
		}
		for second := range 30 {
			party := (*visit)(nil)
			for d.makeRoom() || !d.jammed() {
				party = enter()
			}
			d.stir(party)
			if admitted := d.clearPorch(); admitted != (second%15 >= 5) { // until none has got in for 5 s, they may be a herd
				t.Fatalf("after %d s, a party is let in is %v", second, admitted)
			}
			time.Sleep(muteAfter + lookAgain)
		}
	})
}

package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// The coordinator has 20 connections, of which watches may have 5.
func TestWatchesNeedAPlaceAndLeaveRoomForOtherRequests(t *testing.T) {
	need.TimeOrCI(t)
	f := start(t, 1)
	if _, err := f.Hello(t.Context(), f.addr, f.token("tech", 0), meet.Hello{Watch: 1}); !client.Final(err) {
		t.Errorf("a watch with no place gets %v", err)
	}
	const parties = 12
	turnedAway := make(chan struct{}, parties)
	for i := range parties {
		token, err := f.keys.JoinToken(fmt.Sprint("c", i), "tech", time.Now(), time.Hour)
		must(t, err)
		c := client.New(f.keys.Pin, nil)
		defer c.End()
		w, err := c.Hello(t.Context(), f.addr, token, meet.Hello{})
		must(t, err)
		if i == 0 && w.Watch == 0 {
			t.Fatal("the first is offered no watch")
		}
		go func() {
			for h := (meet.Hello{Place: w.Place}); w.Watch != 0; {
				w, _ = c.Hello(t.Context(), f.addr, token, h.Watching(w.Watch))
			}
			turnedAway <- struct{}{}
		}()
	}
	for range parties - 5 {
		select {
		case <-turnedAway:
		case <-time.After(meet.MaxWait / 2):
			t.Fatal("too many are held")
		}
	}
}

func TestAPageMayWatchAtOneCoordinatorUntilHalfOfItsConnectionsAreBusy(t *testing.T) {
	s := &server{cell: new(cell.Cell), listener: newListener(100), queue: idleQueue()}
	offer := func(origin string) uint32 {
		return s.complete(&http.Request{Header: http.Header{"Origin": {origin}}}, s.offerWatch(meet.Welcome{})).Watch
	}
	for busy := range byte(60) {
		app, page := offer(""), offer("https://example.com")
		got, want := [...]bool{app != 0, page != 0, meet.WatchesAlone(page)}, [...]bool{busy < 25, busy < 50, busy >= 25 && busy < 50}
		if got != want {
			t.Errorf("with %d busy, an application is offered %d and a page %d", busy, app, page)
		}
		s.listener.occupy(&visit{from: netip.AddrFrom4([4]byte{192, 0, 2, busy})})
	}
}

func TestAPagesHelloNeverSharesAConnectionWithItsWatch(t *testing.T) {
	f := start(t, 1)
	token := f.token("tech", 0)
	w, err := f.Hello(t.Context(), f.addr, token, meet.Hello{})
	must(t, err)
	browser := &http.Transport{TLSClientConfig: f.keys.Pin.ClientTLS(auth.Coordinator), ForceAttemptHTTP2: true}
	defer browser.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), meet.MaxWait/2)
	defer cancel()
	say := func(h meet.Hello) (answer *http.Response, by net.Conn) {
		h.Protocol = meet.Protocol
		body, _ := json.Marshal(h)
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { by = c.Conn }})
		r, _ := http.NewRequestWithContext(traced, "POST", "https://"+f.addr+"/v1/hello", bytes.NewReader(body))
		r.Header = http.Header{"Origin": {"https://example.com"}, "Authorization": {"Bearer " + token}}
		answer, err := browser.RoundTrip(r)
		must(t, err)
		t.Cleanup(func() { answer.Body.Close() })
		return answer, by
	}
	h := meet.Hello{Place: w.Place}
	watch, watchBy := say(h.Watching(w.Watch))
	if _, by := say(h); by == watchBy {
		t.Error("the Hello went by the watch's connection")
	}
	r, _ := http.NewRequestWithContext(ctx, "DELETE", "https://"+f.addr+fmt.Sprint("/v1/live/c1?as_of=", time.Now().Unix()), nil)
	r.Header.Set("Authorization", "Bearer "+f.operator)
	ended, err := browser.RoundTrip(r)
	must(t, err)
	ended.Body.Close()
	if must(t, json.NewDecoder(watch.Body).Decode(&w)); w.Refused != meet.CallEnded || w.Protocol != meet.Protocol { // a page takes no other for a Welcome
		t.Errorf("the watch was answered with %+v", w)
	}
}

// watchByUDP returns a socket once the first coordinator has taken its watch.
func (s *site) watchByUDP(w meet.Welcome) net.Conn {
	conn, err := net.Dial("udp", s.addr)
	must(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	b, counter, cookie := make([]byte, wire.MaxDatagram), uint32(0), uint64(0)
	s.within(time.Minute, "no watch is taken", func() bool {
		counter++
		sent := meet.NewWatch(w.WatchKey, 1, counter, cookie)
		conn.Write(sent)
		conn.SetDeadline(time.Now().Add(30 * time.Second))
		n, _ := conn.Read(b)
		fresh, taken, _ := meet.ReadWatchAnswer(w.WatchKey, sent, b[:n])
		cookie = fresh
		return taken
	})
	return conn
}

// toldAfter has a party watch the first coordinator by UDP, as it does every 20 s. Then come a fault, a start and a removal.
func toldAfter(s *site, fault func(), within time.Duration) bool {
	s.startAll()
	w, err := s.greet(s.t.Context(), s.addr, s.token("clinic", 0), meet.Hello{})
	must(s.t, err)
	conn, b := s.watchByUDP(w), make([]byte, wire.MaxDatagram)
	fault()
	s.startAll()
	s.putOut("tech")
	conn.SetDeadline(time.Now().Add(within))
	n, _ := conn.Read(b)
	h, err := wire.ParseHeader(b[:n])
	return err == nil && h.Type == wire.TypeNotice
}

// They restart twice, before it has watched again.
func TestAWatchByUDPOutlastsARestartOfEveryCoordinator(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	if !toldAfter(s, func() { s.stopAll(); s.startAll(); s.stopAll() }, 10*time.Second) {
		t.Error("the party is not told of the removal")
	}
}

func TestAPartyIsListedAsUntoldUntilItSaysThatItKnowsOfARemoval(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	token := s.token("clinic", 0)
	w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{})
	must(t, err)
	h := meet.Hello{Place: w.Place}
	untold := func() bool {
		_, body := s.ask("GET /v1/live/c1", s.operator, "")
		return strings.Contains(body, `"untold":true`)
	}
	if untold() {
		t.Error("it is untold of nothing")
	}
	s.putOut("tech")
	s.stopAll()
	s.startAll()
	for _, want := range []bool{true, false} { // the first answer may be lost
		w, err := s.Hello(t.Context(), s.addr, token, h)
		if must(t, err); untold() != want {
			t.Errorf("untold is not %v", want)
		}
		h.Removals = []uint64{w.RemovalsSum}
	}
}

func TestAPartyWithNoUDPMayWatchHoweverBusyItsCoordinatorIs(t *testing.T) {
	need.Fix(t, "V1")
	s := &server{cell: new(cell.Cell), listener: newListener(100), queue: idleQueue()}
	for busy := range byte(60) {
		s.listener.occupy(&visit{from: netip.AddrFrom4([4]byte{192, 0, 2, busy})})
	}
	if s.complete(new(http.Request), s.offerWatch(meet.Welcome{NoUDP: true})).Watch == 0 {
		t.Error("it can hear of a removal only from its relays")
	}
}

func TestACoordinatorThatIsCutOffHoldsNoPartysOnlyWatch(t *testing.T) {
	need.TimeOrCI(t)
	need.That(t, runtime.GOOS == "linux", "many addresses on loopback")
	s := newSite(t, 3, time.Hour)
	s.configs[0].MaxConnections = 100
	s.startAll()
	token := s.token("clinic", 0)
	placed, err := s.greet(t.Context(), s.addr, token, meet.Hello{})
	must(t, err)
	watch := func() error {
		for host := range byte(55) { // over half of the listener is taken, so a party may watch at only one
			conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, host)}}).Dial("tcp", s.addr)
			must(t, err)
			defer conn.Close()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for h := (meet.Hello{Place: placed.Place, NoUDP: true, Watch: 2}); ; time.Sleep(20 * time.Millisecond) {
			w, err := s.Hello(ctx, s.addr, token, h)
			if err != nil {
				return err
			} else if meet.WatchesAlone(w.Watch) {
				h.Watch = w.Watch
			}
		}
	}
	held := func() bool { return errors.Is(watch(), context.DeadlineExceeded) }
	s.within(time.Minute, "no watch is held", held)
	s.stop(1)
	s.stop(2)
	s.within(time.Minute, "the party is not sent on", func() bool {
		err := watch()
		return !errors.Is(err, context.DeadlineExceeded) && client.Hint(err) == 0
	})
	s.startAll()
	s.within(time.Minute, "no watch is held again", held)
}

func TestACoordinatorThatIsCutOffOffersNoWatchToRelyOn(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	token := s.token("clinic", 0)
	placed, err := s.greet(t.Context(), s.addr, token, meet.Hello{})
	must(t, err)
	offered := func(h meet.Hello, want func(offer uint32) bool) func() bool {
		return func() bool {
			h.Place = placed.Place
			w, err := s.Hello(t.Context(), s.addr, token, h)
			placed.Watch = w.Watch
			return err == nil && want(w.Watch)
		}
	}
	forAll := offered(meet.Hello{}, func(offer uint32) bool { return offer != 0 && !meet.WatchesAlone(offer) })
	s.within(time.Minute, "no watch is offered", forAll)
	s.stop(1)
	s.stop(2)
	s.within(time.Minute, "it holds a watch still", offered(meet.Hello{Watch: placed.Watch}, func(offer uint32) bool { return offer == 0 }))
	s.within(time.Minute, "a party with no UDP is not offered the watch that sends it on", offered(meet.Hello{NoUDP: true}, meet.WatchesAlone))
	s.startAll()
	s.within(time.Minute, "no watch is offered again", forAll)
}

package coordinator

import (
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/ports"
)

// The backend's clock is two minutes ahead, and the party has not asked the coordinator that takes the DELETE.
func TestADeleteVoidsTheTokenOfAPartyThatOnlyAnotherCoordinatorKnows(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	tech := s.token("tech", -2*time.Minute)
	s.admits(1, tech)
	s.putOut("tech")
	s.keepsOut(1, tech)
}

// slowToList puts a proxy before a coordinator. While the result is set, that holds up the others' questions about live calls, and nothing else.
func (s *site) slowToList(id int) (slow *atomic.Bool) {
	hidden, err := ports.Free(1)
	must(s.t, err)
	s.configs[id].Listen, slow = hidden[0], new(atomic.Bool)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: hidden[0]})
	proxy.Transport, proxy.ErrorLog = &http.Transport{TLSClientConfig: s.keys.ClientTLS(auth.Coordinator), ForceAttemptHTTP2: true}, log.New(io.Discard, "", 0)
	front := &http.Server{TLSConfig: s.keys.ServerTLS(), ErrorLog: proxy.ErrorLog, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slow.Load() && r.URL.Path == reports.PeerPrefix+"live" {
			io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		} else {
			proxy.ServeHTTP(w, r)
		}
	})}
	listener, err := net.Listen("tcp", s.addrs[id])
	must(s.t, err)
	go front.ServeTLS(listener, "", "")
	s.t.Cleanup(func() { front.Close() })
	return slow
}

// The same, but the coordinator that knows the party does not say so in time, though it takes the removal.
func TestADeleteNamesTheCoordinatorThatHasNotSaidWhichTokensItKnows(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	slow := s.slowToList(1)
	s.startAll()
	tech := s.token("tech", -2*time.Minute)
	s.admits(1, tech)
	slow.Store(true)
	for range 2 {
		s.within(time.Minute, "no DELETE names it alone", func() bool {
			status, body := s.ask("DELETE /v1/live/c1/tech", s.operator, "")
			if status == http.StatusNoContent {
				t.Fatal("the DELETE gave 204")
			}
			return status == http.StatusAccepted && strings.TrimSpace(body) == `{"unreached":[1]}`
		})
	}
	slow.Store(false)
	s.putOut("tech")
	s.keepsOut(1, tech)
}

// The first DELETE finds no majority. It puts the party out, so the desks no longer have its token when the second comes.
func TestARepeatedDeleteStoresAllThatTheFirstVoided(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	tech := s.token("tech", -2*time.Minute)
	s.admits(0, tech)
	s.stopAll()
	s.start(0)
	s.awaitAnswer(0)
	if status, _ := s.ask("DELETE /v1/live/c1/tech", s.operator, ""); status != http.StatusServiceUnavailable {
		t.Fatalf("the DELETE gave %d", status)
	}
	s.startAll()
	s.putOut("tech")
	s.stopAll()
	s.startAll()
	s.keepsOut(0, tech)
}

// It takes the DELETE before it has heard any other clock.
func TestALoneCoordinatorWhoseDateIsAheadLocksNobodyOut(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.operator, _ = s.keys.OperatorToken("test", time.Now(), 48*time.Hour)
	s.configs[0].Store.Skew = 24 * time.Hour
	s.start(0)
	s.awaitAnswer(0)
	if status, _ := s.ask("DELETE /v1/live/c1/tech", s.operator, ""); status != http.StatusServiceUnavailable {
		t.Fatalf("the DELETE gave %d", status)
	}
	s.startAll()
	s.putOut("other") // so that every coordinator has the first too
	s.admits(1, s.token("tech", -time.Minute))
}

// Of two clocks a DELETE goes by the later, lest it void too little. The third coordinator is down.
func TestOneOfTwoClocksThatIsAheadLocksNobodyOut(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	need.Fix(t, "G13")
	s := layOut(t, 3, time.Hour)
	s.startAll()
	s.stopAll()
	s.configs[1].Store.Skew = 24 * time.Hour
	s.start(0)
	s.start(1)
	s.awaitAnswer(0)
	s.within(time.Minute, "it does not hear the other's clock", func() bool {
		_, body := s.ask("DELETE /v1/live/c1/tech", s.operator, "")
		time.Sleep(100 * time.Millisecond)
		return !strings.Contains(body, "clocks")
	})
	s.startAll()
	if w, _ := s.Hello(t.Context(), s.addr, s.token("tech", -time.Minute), meet.Hello{}); w.Refused != "" {
		t.Errorf("a later token is refused as %q", w.Refused)
	}
}

package telephone

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// certified has a certificate for loopback, and trusts it.
func certified(t testing.TB) *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates, RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
}

func (s site) remove(call, party string) {
	token := s.token(backend.Claims{Scope: backend.Calls}, "test", time.Hour)
	addrs, _ := client.ParseURL(s.URL())
	api := client.New(s.Keys.Pin, nil)
	defer api.Close()
	r, err := http.NewRequest("DELETE", fmt.Sprintf("https://%s/v1/live/%s/%s?as_of=%d", addrs[0], call, party, time.Now().Unix()), nil)
	must(s.t, err)
	r.Header.Set("Authorization", "Bearer "+token)
	await(s.t, "the party is removed", func() bool {
		res, err := api.RoundTrip(r)
		return err == nil && res.Body.Close() == nil && res.StatusCode == http.StatusNoContent
	})
}

func TestTelephones(t *testing.T) {
	need.TimeOrCI(t)
	cluster := localtest.Start(t, "r1")
	for name, test := range map[string]func(*testing.T, localtest.Cluster){
		"a number that is dialled hears nothing until it answers": unanswered,
		"the backend is told why a number was not reached":        unreached,
		"a PIN lets one caller in at a time, until a removal":     byPIN,
		"a wrong PIN or an unknown caller gets nothing":           strangers,
		"by TLS the sound must be encrypted":                      encrypted,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster)
		})
	}
}

// The telephone is there first. The others come late, come back and lose their relay, and a recorder comes.
func TestATelephoneHearsAllButItselfThroughAWholeVisit(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	p := newPhone(t, false)
	var dialled atomic.Int32
	trunk := newTrunk(t, configFor(t, "sip:x"), func(a *agent, req *sip.Request, tx sip.ServerTransaction) {
		if dialled.Add(1); req.Recipient.User != "+15550100" || req.From().Address.User != "clinic" {
			t.Errorf("%v dials %v", req.From(), req.Recipient)
		}
		a.accept(t.Context(), req, tx, p.Line, p.end)
	})
	s := newSite(t, localtest.Start(t, "r1", "r2"), configFor(t, "sip:clinic@"+trunk.addr.String()))
	asked := Request{Token: s.phoneToken("c1"), To: "+1 (555) 01-00", Keys: "42#"}
	s.ask("PUT", "leg", asked)
	s.awaitLeg("leg", talking, "")
	s.ask("PUT", "leg", asked)
	s.ask("POST", "leg/keys", `{"keys": "77"}`)
	must(t, p.Dial("9*"))
	await(t, "the keys come", func() bool { return len(p.Keys()) == 5 && s.ask("GET", "leg", "").Keys == "9*" })
	if got := string([]byte{<-p.Keys(), <-p.Keys(), <-p.Keys(), <-p.Keys(), <-p.Keys()}); got != "42#77" {
		t.Errorf("the far end got the keys %q", got)
	}

	doctor, nurse := s.join(s.Token("c1", "doctor"), doctorHz), s.join(s.Token("c1", "nurse"), nurseHz)
	allHear := func() {
		t.Helper()
		p.hears(t, "the telephone", doctorHz, nurseHz)
		doctor.hears(t, "the doctor", phoneHz)
		nurse.hears(t, "the nurse", phoneHz)
	}
	allHear()
	if !slices.ContainsFunc(doctor.Roster(), func(m harborline.Member) bool { return m.Party == "patient" && m.Telephone }) {
		t.Errorf("the doctor is not told of a telephone: %+v", doctor.Roster())
	}
	_, err := nurse.Hangup(t.Context())
	must(t, err)
	nurse = s.join(s.Token("c1", "nurse"), nurseHz)
	s.Relay("r1").Kill()
	allHear()

	if n := p.heard(recordedTones[0].Hertz); n > 0 {
		t.Errorf("with no recorder, it heard its tone for %d ticks", n)
	}
	s.join(s.token(backend.Claims{Call: "c1", Recorder: true, NoPicture: true}, "recorder", time.Hour), 0)
	await(t, "the telephone is told of the recorder", func() bool { return p.heard(recordedTones[0].Hertz) > 0 })

	s.remove("c1", "patient")
	p.awaitHangUp(t)
	s.awaitLeg("leg", ended, "removed")
	if p.heard(phoneHz) > p.heard(doctorHz)/10 || dialled.Load() != 1 {
		t.Errorf("it heard itself for %d ticks, and was dialled %d times", p.heard(phoneHz), dialled.Load())
	}
}

func unanswered(t *testing.T, cluster localtest.Cluster) {
	p := newPhone(t, false)
	var givenUp atomic.Bool
	trunk := newTrunk(t, configFor(t, "sip:x"), func(_ *agent, req *sip.Request, tx sip.ServerTransaction) {
		tx.OnCancel(func(*sip.Request) { givenUp.Store(true) })
		early, _ := p.Answer(req.Body(), loopback)
		tx.Respond(sip.NewResponseFromRequest(req, sip.StatusSessionInProgress, "Session Progress", early))
		<-tx.Done()
	})
	s := newSite(t, cluster, configFor(t, "sip:"+trunk.addr.String()))
	doctor := s.join(s.Token("unanswered", "doctor"), doctorHz)
	s.ask("PUT", "leg", Request{Token: s.phoneToken("unanswered"), To: "100"})
	doctor.hears(t, "the doctor, as the network plays a message,", phoneHz, phoneHz, phoneHz)
	s.ask("DELETE", "leg", "")
	await(t, "the call is cancelled", givenUp.Load)
	if s.awaitLeg("leg", ended, "cancelled"); p.heard(doctorHz) > 0 {
		t.Error("it heard the doctor")
	}
}

func unreached(t *testing.T, cluster localtest.Cluster) {
	trunk := newTrunk(t, configFor(t, "sip:x"), func(_ *agent, req *sip.Request, tx sip.ServerTransaction) {
		var status int
		if fmt.Sscan(req.Recipient.User, &status); status == 999 {
			t.Error("a number was dialled for a forged token")
		}
		respond(req, tx, status, "No")
	})
	c := configFor(t, "sip:"+trunk.addr.String())
	s := newSite(t, cluster, c)
	for number, why := range map[string]string{"486": "busy", "404": "no_such_number", "480": "no_answer", "503": "failed"} {
		s.ask("PUT", number, Request{Token: s.phoneToken("unreached" + number), To: number})
		s.awaitLeg(number, ended, why)
	}
	good, other := s.phoneToken("forged"), s.phoneToken("other")
	s.ask("PUT", "forged", Request{Token: good[:strings.LastIndex(good, ".")] + other[strings.LastIndex(other, "."):], To: "999"})
	s.awaitLeg("forged", ended, "token_refused")

	c.Password = "another"
	s = newSite(t, cluster, c)
	s.ask("PUT", "leg", Request{Token: s.phoneToken("unreached"), To: "486"})
	if s.awaitLeg("leg", ended, "failed"); !strings.Contains(s.ask("GET", "leg", "").Detail, "403") {
		t.Errorf("with a wrong password: %+v", s.ask("GET", "leg", ""))
	}
}

func byPIN(t *testing.T, cluster localtest.Cluster) {
	c := configFor(t, "sip:trunk.invalid")
	c.Accept = []netip.Prefix{netip.PrefixFrom(loopback, 32)}
	s := newSite(t, cluster, c)
	doctor := s.join(s.Token("pin", "doctor"), doctorHz)
	pin := s.ask("PUT", "leg", Request{Token: s.phoneToken("pin")}).PIN
	callWith := func(from, keys string) (*phone, func()) {
		p, hangUp, err := s.dialIn(from, "")
		must(t, err)
		must(t, p.Dial(keys))
		return p, hangUp
	}
	first, hangUp := callWith("5550101", "12*"+pin+"#")
	first.hears(t, "the caller", doctorHz)
	doctor.hears(t, "the doctor", phoneHz)

	second, _ := callWith("5550102", pin+"1#2#")
	if second.awaitHangUp(t); second.heard(doctorHz) > 0 {
		t.Error("a second caller heard the call")
	}
	hangUp()
	s.awaitLeg("leg", waiting, "hung_up")
	again, _ := callWith("5550101", pin)
	again.hears(t, "the caller, dialling again,", doctorHz)
	doctor.hears(t, "the doctor", phoneHz)
	s.remove("pin", "patient")
	again.awaitHangUp(t)
	s.awaitLeg("leg", ended, "removed")
	if _, err := s.legs.claim("5550101", pin); err == nil {
		t.Error("the PIN outlasts the removal")
	}
}

func strangers(t *testing.T, cluster localtest.Cluster) {
	c := configFor(t, "sip:trunk.invalid")
	c.Accept = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	if _, _, err := newSite(t, cluster, c).dialIn("5550101", password); err == nil || !strings.Contains(err.Error(), "403") {
		t.Errorf("from another address: %v", err)
	}
	c.DialInPassword, c.MostCalls = password, 1
	s := newSite(t, cluster, c)
	if _, _, err := s.dialIn("5550101", "another"); err == nil || !strings.Contains(err.Error(), "403") {
		t.Errorf("with a wrong password: %v", err)
	}
	s.join(s.Token("strangers", "doctor"), doctorHz)
	pin := s.ask("PUT", "leg", Request{Token: s.phoneToken("strangers")}).PIN
	p, _, err := s.dialIn("5550101", password)
	must(t, err)
	if _, _, err := s.dialIn("5550102", password); endingOf(err).why != "busy" {
		t.Errorf("with every line in use: %v", err)
	}
	must(t, p.Dial("1#2#3#"+pin))
	if p.awaitHangUp(t); p.heard(doctorHz) > 0 || s.ask("GET", "leg", "").State != waiting {
		t.Error("a fourth try was taken")
	}
}

func encrypted(t *testing.T, cluster localtest.Cluster) {
	p, c := newPhone(t, true), configFor(t, "sips:x")
	c.TLS = certified(t)
	trunk := newTrunk(t, c, func(a *agent, req *sip.Request, tx sip.ServerTransaction) {
		by := p
		if req.Recipient.User == "2" { // it answers as if it had been offered plain RTP
			by = newPhone(t, false)
			req.SetBody([]byte(strings.ReplaceAll(string(req.Body()), "SAVP", "AVP")))
		}
		a.accept(context.Background(), req, tx, by.Line, by.end)
	})
	ours := configFor(t, "sip:"+trunk.addr.String()+";transport=tls")
	s := newSite(t, cluster, ours)
	s.ask("PUT", "untrusted", Request{Token: s.phoneToken("untrusted"), To: "1"})
	s.awaitLeg("untrusted", ended, "failed")

	ours.TLS = c.TLS
	s = newSite(t, cluster, ours)
	s.ask("PUT", "plain", Request{Token: s.phoneToken("plain"), To: "2"})
	if s.awaitLeg("plain", ended, "failed"); !strings.Contains(s.ask("GET", "plain", "").Detail, "RTP/SAVP") {
		t.Errorf("%+v", s.ask("GET", "plain", ""))
	}
	doctor := s.join(s.Token("encrypted", "doctor"), doctorHz)
	s.ask("PUT", "leg", Request{Token: s.phoneToken("encrypted"), To: "1"})
	p.hears(t, "the telephone", doctorHz)
	doctor.hears(t, "the doctor", phoneHz)
	s.Gateway.Close()
	p.awaitHangUp(t)
}

func TestATrunkMaySayOftenThatItIsRinging(t *testing.T) {
	far := newPhone(t, false)
	trunk := newTrunk(t, configFor(t, "sip:x"), func(a *agent, req *sip.Request, tx sip.ServerTransaction) {
		for range 30 {
			respond(req, tx, sip.StatusRinging, "Ringing")
			time.Sleep(2 * time.Millisecond)
		}
		a.accept(t.Context(), req, tx, far.Line, far.end)
	})
	a, near := newTrunk(t, configFor(t, "sip:"+trunk.addr.String()), nil), newPhone(t, false)
	_, err := a.invite(t.Context(), "100", near.Line, near.end)
	must(t, err)
}

package networks

import (
	"strings"
	"testing"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func (p *party) awaitBlocked() (b harborline.Blocked) {
	p.t.Helper()
	p.await("a Blocked event", func(n news) bool {
		if n.Blocked != nil {
			b = *n.Blocked
		}
		return n.Blocked != nil
	})
	return b
}

func TestWhenNoWayWorksTheCallSaysWhatItTriedAndTheDoctorWhy(t *testing.T) {
	need.Time(t)
	t.Parallel()
	n := newInternet(t, ipv4)
	n.startProxy()
	with := func(f family, nameServer string) func(*testing.T) *host {
		return func(t *testing.T) *host {
			h, _ := n.home(t, f)
			h.nameServers = []string{nameServer}
			return h
		}
	}
	proxy := func(login string) []string { return []string{"HTTPS_PROXY=http://" + login + "@" + proxyAt} }
	cases := []struct {
		host                  func(*testing.T) *host
		plan                  plan
		servers, tried, cause string
	}{
		{with(ipv4, deadDNS), plan{URL: byName}, "coordinators", "eth0, looking up c0.test: no answer", "No name server answers"},
		{with(ipv4, dns4), plan{URL: "c0.invalid:7400"}, "coordinators", "looking up c0.invalid: no such host", "does not know their names"},
		{with(ipv4, dns4), plan{URL: "c0.test:7399"}, "coordinators", "TCP to 198.18.0.2:7399: connection refused", "connection is refused"},
		{n.walled, plan{URL: byIPv4}, "coordinators", "TCP to 198.18.0.2:7400: no answer", "name it in HTTPS_PROXY"},
		{n.walled, plan{URL: byName, Env: proxy("anna:sesame2")}, "coordinators", "the proxy to c0.test:7400: the proxy wants a login", "The proxy wants a login"},
		{n.walled, plan{URL: "c0.test:7399", Env: proxy("anna:sesame")}, "coordinators", "the proxy refused: 403", "Many allow only port 443"},
		{with(ipv6, dns6), plan{URL: byName}, "relays", "UDP to [64:ff9b::c612:2]:7500: no answer", "has only IPv6, and the relays only IPv4"},
	}
	// All wait at once, as each takes seconds.
	var checks []func()
	for _, c := range cases {
		h, said := c.host(t), new(strings.Builder)
		party := n.dial(h, newCall(), "tech", c.plan)
		doctor := h.command(localtest.Binary(t), "doctor", "--url", c.plan.URL, "--token", n.token(t, newCall(), "tech"))
		doctor.Env, doctor.Stdout = append(doctor.Env, c.plan.Env...), said
		examined := h.start(doctor)
		checks = append(checks, func() {
			b := party.awaitBlocked()
			tried := strings.Join(b.Tried, "\n")
			if b.Servers != c.servers || !strings.Contains(tried, c.tried) {
				t.Errorf("the call cannot reach the %s, having tried:\n%s\nwant the %s, and %q", b.Servers, tried, c.servers, c.tried)
			}
			if <-examined; !strings.Contains(said.String(), c.cause) {
				t.Errorf("the doctor said:\n%s\nwant %q", said, c.cause)
			}
			if t.Log(tried, "\n", said); strings.Contains(tried+said.String(), "sesame") {
				t.Error("the proxy's password was shown")
			}
		})
	}
	for _, check := range checks {
		check()
	}
}

func TestACallThatWasBlockedSaysWhenThatIsOver(t *testing.T) {
	need.Time(t)
	t.Parallel()
	n := newInternet(t, ipv4)
	h, l := n.home(t, ipv4)
	toRelays, toAll := "iif "+l.port+" dport 7500", "iif "+l.port
	n.drop(t, ipv4, toAll)
	party := n.dial(h, newCall(), "tech", plan{})
	want := func(servers string, over bool) {
		t.Helper()
		if b := party.awaitBlocked(); b.Servers != servers || b.Over != over {
			t.Fatalf("got %+v, want %s and %v", b, servers, over)
		}
	}
	want("coordinators", false)
	n.drop(t, ipv4, toRelays)
	n.undrop(t, toAll)
	want("coordinators", true)
	want("relays", false)
	n.undrop(t, toRelays)
	want("relays", true)
	n.drop(t, ipv4, toAll) // while it waits for somebody
	want("relays", false)
	n.undrop(t, toAll)
	want("relays", true)
}

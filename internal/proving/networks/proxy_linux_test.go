package networks

import (
	"net/netip"
	"testing"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/proving/lab/isp"
)

// The router runs a real proxy, which wants a login.
const proxyAt = dns4 + ":3128"

func (n *internet) startProxy() {
	n.keep(n.routerWith("tinyproxy").StartProxy(netip.MustParseAddrPort(proxyAt), 7400, 7401, 7402, 7500))
}

// walled is a host that reaches nothing but the proxy: not even a name server.
func (n *internet) walled(t *testing.T) *host {
	h, l := n.home(t, ipv4)
	h.nameServers = []string{deadDNS}
	n.drop(t, ipv4, "iif "+l.port)
	return h
}

func TestACallGoesThroughAProxyWithALogin(t *testing.T) {
	n := newInternet(t, ipv4)
	n.startProxy()
	const url = "http://" + isp.ProxyUser + ":" + isp.ProxyPassword + "@" + proxyAt
	for name, p := range map[string]plan{
		"from the environment": {Env: []string{"HTTPS_PROXY=" + url}},
		"from the options":     {Options: harborline.Options{Proxy: url}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			theirs, _ := n.home(t, ipv4)
			n.call(n.walled(t), p, theirs).hangUp()
		})
	}
	t.Run("or past one that is gone", func(t *testing.T) {
		t.Parallel()
		ours, _ := n.home(t, ipv4)
		theirs, _ := n.home(t, ipv4)
		n.call(ours, plan{Env: []string{"HTTPS_PROXY=" + deadDNS + ":3128"}}, theirs).hangUp()
	})
}

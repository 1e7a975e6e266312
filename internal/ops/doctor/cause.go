package doctor

import (
	"errors"
	"net"
	"slices"
	"syscall"

	"github.com/harborline/harborline/internal/driver/transport"
)

func (f Findings) took(how string, test func(error) bool) bool {
	return slices.ContainsFunc(f.steps, func(s transport.Step) bool { return s.How == how && test(s.Err) })
}

func is(target error) func(error) bool { return func(err error) bool { return errors.Is(err, target) } }

func anyhow(error) bool { return true }

func unknownName(err error) bool {
	dns, ok := errors.AsType[*net.DNSError](err)
	return ok && dns.IsNotFound
}

// cause names the first step on the way to the coordinators that none got past.
func (f Findings) cause() string {
	switch proxy := f.proxyFault(); {
	case len(f.Networks) == 0:
		return "No network is up."
	case proxy != "":
		return proxy
	case f.took(transport.TCP, is(nil)), f.took(transport.TCP, is(transport.ErrImpostor)), f.took(transport.TCP, is(transport.ErrUnanswered)):
		return "Something takes the connection, but does not answer as a coordinator. Check the port, and that no Wi-Fi sign-in page or firewall answers in its place."
	case f.took(transport.TCP, is(syscall.ECONNREFUSED)):
		return "The connection is refused. Check the port, and that the cluster is up."
	case f.took(transport.TCP, anyhow):
		return "Connections go unanswered. The cluster is down, or a firewall drops them. If this network has a proxy, name it in HTTPS_PROXY."
	case f.took(transport.LookUp, unknownName):
		return "The name server does not know their names. Check the address. If this network has a proxy, name it in HTTPS_PROXY."
	}
	return "No name server answers, so their names cannot be looked up. If this network has a proxy, name it in HTTPS_PROXY."
}

// proxyFault is empty if there is no proxy, or it has done all that it was asked.
func (f Findings) proxyFault() string {
	switch {
	case f.took(transport.Tunnel, is(transport.ErrProxyURL)):
		return "HTTPS_PROXY cannot be used: " + transport.ErrProxyURL.Error() + "."
	case f.took(transport.Tunnel, is(transport.ErrProxyLogin)):
		return "The proxy wants a login. Put the right one in HTTPS_PROXY, as http://USER:PASSWORD@HOST:PORT. Only Basic logins work."
	case f.took(transport.Tunnel, is(transport.ErrProxyRefused)):
		return "The proxy will not connect to the cluster. Many allow only port 443: ask for the addresses above to be allowed."
	case f.took(transport.Tunnel, is(transport.ErrImpostor)):
		return "The proxy opens TLS, which calls do not allow. Ask for the addresses above to be let through as they are."
	case f.took(transport.Tunnel, anyhow) && !f.took(transport.Tunnel, is(nil)):
		return "The proxy in HTTPS_PROXY does not answer, or cannot reach the cluster."
	}
	return ""
}

package harborline

import (
	"net/netip"
	"slices"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// Blocked is the [Event] that says, within 5 s of dialling or 9 s of being cut off, that no way to the Servers works: "coordinators", or "relays".
// Tried has a line for each thing that was, and what came of it. The call keeps trying, and another says when that is Over.
type Blocked = event.Blocked

// Networks are those that the application supplies, for a system that will not list its interfaces or let
// a library choose between them, such as Android. A call whose [Options.Supplied] is set uses these and no
// others, and follows every change. The zero value has none up. It is safe for concurrent use, by several calls.
type Networks struct{ supply transport.Supply }

// Up says that a network has come, or that its addresses have changed. The first to come is the first choice.
// Its name is the one for [Options.Metered], [Options.LongLinks] and [Call.SetMetered].
//
// Calls pass each new socket for that network, UDP or TCP, to tie before they use it. It must make the socket
// leave by the network, as Android's Network.bindSocket does, and neither keep nor close it. It is called
// from any goroutine. After an error the socket is closed, and another is tried later. A tie
// that takes over a second counts as an error, so it may even close its call.
func (n *Networks) Up(name string, tie func(socket uintptr) error) { n.supply.Up(name, tie) }

// SetNameServers gives a network that is up its own name servers, until its next Up. A call asks them, by that
// network, when the system's look-up is slow or fails, as it does on a Wi-Fi that carries nothing.
func (n *Networks) SetNameServers(name string, servers ...netip.Addr) {
	const port = 53
	var all []netip.AddrPort
	for _, server := range servers {
		all = append(all, netip.AddrPortFrom(server.Unmap(), port))
	}
	n.supply.SetNameServers(name, all)
}

// Down says that a network has gone. Calls close their sockets on it, and carry on over the others.
func (n *Networks) Down(name string) { n.supply.Down(name) }

// access starts from the addresses that the outbox has kept.
func (o Options) access(coordinators []string) (*transport.Access, error) {
	proxy, err := transport.ParseProxy(o.Proxy)
	if err != nil {
		return nil, err
	}
	a := &transport.Access{Networks: transport.AnyOf(slices.Clone(o.Networks)), Coordinators: coordinators, Proxy: proxy}
	if o.Supplied != nil {
		a.Networks = &o.Supplied.supply
	}
	for name, addrs := range (client.Outbox{Dir: o.Outbox}).Addresses() {
		a.Names.SetGood(name, addrs)
	}
	return a, nil
}

//go:build !linux || android

package transport

import "net/netip"

func (r *routes) ask(to netip.Addr) route { return r.askBySource(to) }

// standsIn leaves it to the system, which sends a tied socket's packets only by that interface's own routes.
// A tunnel that the system has not chosen is for something else.
func (i Interface) standsIn(netip.Addr, route) bool { return !isTunnel(i) }

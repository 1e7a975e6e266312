package scenario

import (
	"slices"
	"time"
)

// A Family says which versions of IP a network or a relay has. Empty is IPv4.
type Family string

// The families.
const (
	IPv4  Family = "ipv4"
	IPv6  Family = "ipv6"
	Both  Family = "both"
	NAT64 Family = "nat64" // only IPv6, with a translator to IPv4; not for relays
)

// Has4 reports whether a machine of this family has an IPv4 address.
func (f Family) Has4() bool { return f != IPv6 && f != NAT64 }

// Has6 reports whether it has an IPv6 address.
func (f Family) Has6() bool { return f != "" && f != IPv4 }

// Meets reports whether packets can pass between two families.
func (f Family) Meets(g Family) bool {
	if f == IPv6 || g == IPv6 {
		return f.Has6() && g.Has6()
	}
	return true
}

// DNS is how a network's name server behaves.
type DNS struct {
	Delay time.Duration `yaml:"delay,omitempty"`
	Dead  bool          `yaml:"dead,omitempty"`
}

// HasAddressing reports whether the scenario speaks of families, name servers or proxies. Its parties then know the coordinators by name.
func (s *Scenario) HasAddressing() bool {
	for _, p := range s.Parties {
		if slices.ContainsFunc(p.Networks, func(n Network) bool { return n.Family != "" || n.DNS != nil || n.Proxy }) {
			return true
		}
	}
	return slices.ContainsFunc(s.Relays, func(r Relay) bool { return r.Family != "" })
}

func (v *validator) addressing(n Network) {
	v.want(n.Source, slices.Contains([]Family{"", IPv4, IPv6, Both, NAT64}, n.Family), "family is %q, want ipv4, ipv6, both or nat64", n.Family)
	v.want(n.Source, n.DNS == nil || n.DNS.Delay >= 0, "a name server's delay cannot be negative")
	v.want(n.Source, !n.Proxy || !n.Family.Has6(), "a network with a proxy has only IPv4")
	if n.Proxy || n.Family == NAT64 {
		v.want(n.Source, n.NAT != "none", "nat cannot be none behind NAT64 or a proxy")
	}
}

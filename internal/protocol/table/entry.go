// Package table is the fleet's shared, advisory view of its relays, and how a
// call ranks them. The table only advises: a relay alone decides whom it admits.
//
// A coordinator keeps a Table, turns it into an Outlook for each region, and
// draws each call's short list from that. A party then orders its short list
// with Rank. journal/fleet-policy.md compares this with other ways to choose.
package table

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/harborline/harborline/internal/protocol/feature"
)

// An Entry is what one relay last said about itself.
type Entry struct {
	ID     string         `json:"id"`
	Region string         `json:"region"`
	Addr   netip.AddrPort `json:"addr"` // for UDP and TLS alike
	// Addr6 is its IPv6 address, if it has one besides an Addr of IPv4. The port is the same.
	Addr6 netip.Addr `json:"addr6,omitzero"`
	// Boot and Seq order a relay's entries: the highest pair is the newest.
	Boot uint64 `json:"boot,omitempty"`
	Seq  uint32 `json:"seq,omitempty"`
	Load
	Advice
	// Features are those that the relay offers. News by way of another relay, or of an older coordinator, lacks them.
	Features feature.Set `json:"features,omitempty"`
	// Untimed says that nothing vouches for the relay's clock, so that parties do not go by it.
	Untimed bool `json:"untimed,omitempty"`
	// Unreached is a coordinator's own finding that the relay does not answer at Addr.
	Unreached bool `json:"-"`
	// Lagging is its finding that the relay answers much later than others of its region.
	Lagging bool `json:"lagging,omitempty"`
	// Web is nil if the relay takes no browsers.
	Web *Web `json:"web,omitempty"`
	// Strain is nil for a relay of 2af154d0.
	Strain *Strain `json:"strain,omitempty"`
}

// ClockAdvice says what to do about those of the relays that are Untimed, or nothing if none is.
func ClockAdvice(relays []Entry) string {
	untimed := slices.DeleteFunc(slices.Clone(relays), func(e Entry) bool { return !e.Untimed })
	if len(untimed) == 0 {
		return ""
	}
	who := fmt.Sprintf("relay %q vouches", untimed[0].ID)
	if len(untimed) > 1 {
		who = fmt.Sprintf("relay %q and %d more vouch", untimed[0].ID, len(untimed)-1)
	}
	return "The " + who + " for no time, so calls over long distances freeze more, or do not play. " +
		"Install chrony or ntpd on its machine (systemd-timesyncd states no error), and restart the relay once its clock is set."
}

// Web is how a browser reaches a relay: at the relay's own IP addresses, on a port for RTP and WebSocket alike.
type Web struct {
	Port uint16 `json:"port"`
	// Host is the name on its public certificate. Without one, the WebSocket is not encrypted.
	Host string `json:"host,omitempty"`
	// Fingerprint is the SHA-256 of its DTLS certificate, as SDP spells it.
	Fingerprint string `json:"fingerprint"`
	// Seats and Taken count parties, where Load counts calls.
	Seats int `json:"seats"`
	Taken int `json:"taken"`
}

// Admits is how many more parties in browsers the relay would seat. It keeps a reserve for failover, as it does of calls.
func (w Web) Admits(p Purpose) int {
	if p != Failover {
		w.Seats -= DefaultReserve(w.Seats)
	}
	return max(w.Seats-w.Taken, 0)
}

// DefaultReserve is a twentieth of the seats, and one at least if there are five.
func DefaultReserve(capacity int) int { return max(capacity/20, min(capacity/5, 1)) }

// Load is the part of an Entry that changes.
type Load struct {
	Capacity int `json:"capacity"` // in calls
	Calls    int `json:"calls"`
	// Squeezed is the most calls that the relay would hold by giving them ceilings, or 0 if it gives none. Capacity is those at full rate.
	Squeezed int `json:"squeezed,omitempty"`
	// Reserve is how many of the last seats only failover may take.
	Reserve int `json:"reserve"`
	// Health runs from 0, unusable, to 1, no drops and no delay.
	Health   float64 `json:"health"`
	Draining bool    `json:"draining,omitempty"`
}

// Advice is what a coordinator adds to an Entry on a call's short list. A relay has no say in it.
type Advice struct {
	Ring Ring `json:"ring,omitempty"`
	// Shun, from 0 to 1, is the share of its free seats that the relay is not credited with.
	Shun float64 `json:"shun,omitempty"`
	// RTTMs is the round trip from the call's region, or 0 if unknown.
	RTTMs int `json:"rtt_ms,omitempty"`
	// growth is how many more calls the relay will hold after horizon, if it goes on as lately.
	growth float64
}

// A Ring says how near a relay is to a call.
type Ring uint8

const (
	// Home is the call's own region.
	Home Ring = iota
	// Near is the nearest other regions that together could seat all of Home's calls.
	Near
	// Far is the rest.
	Far
)

// A Purpose is why a call wants a seat. Only Failover may use a relay's reserve.
type Purpose uint8

const (
	NewCall Purpose = iota
	Move
	Failover
)

const (
	// MaxCapacity is far beyond any one machine.
	MaxCapacity = 1 << 20
	maxName     = 64
	// fingerprintSize keeps a relay from padding every browser's Welcome.
	fingerprintSize = 95
)

// ErrNonsense is returned for an entry that names no reachable relay.
var ErrNonsense = errors.New("a relay's entry needs an id and a region of at most 64 bytes, and an address with a port")

func (e Entry) check() error {
	if e.ID == "" || len(e.ID) > maxName || len(e.Region) > maxName ||
		!e.Addr.IsValid() || e.Addr.Addr().IsUnspecified() || e.Addr.Port() == 0 || e.Web != nil && len(e.Web.Fingerprint) > fingerprintSize {
		return ErrNonsense
	}
	return CheckAddr6(e.Addr, e.Addr6)
}

// CheckAddr6 says why a relay at addr cannot have addr6 as well, if it cannot.
func CheckAddr6(addr netip.AddrPort, addr6 netip.Addr) error {
	switch {
	case !addr6.IsValid():
		return nil
	case !addr.Addr().Is4():
		return errors.New("of a relay's two addresses, the first must be IPv4")
	case addr6.Unmap().Is4(), addr6.IsUnspecified(), addr6.Zone() != "":
		return fmt.Errorf("%s is no IPv6 address that parties can send to", addr6)
	}
	return nil
}

// Sane returns l, or an unusable Load if l is impossible: a relay that cannot count gets no calls.
func (l Load) Sane() Load {
	if l.Capacity < 0 || l.Capacity > MaxCapacity || l.Calls < 0 || l.Calls > MaxCapacity || l.Reserve < 0 ||
		math.IsNaN(l.Health) || l.Health < 0 || l.Health > 1 {
		return Load{}
	}
	l.Reserve, l.Squeezed = min(l.Reserve, l.Capacity), min(max(l.Squeezed, 0), MaxCapacity)
	return l
}

// Free is how many seats at full rate a call with the given purpose could take.
func (l Load) Free(p Purpose) int {
	l = l.Sane()
	if l.Draining {
		return 0
	}
	free := l.Capacity - l.Calls
	if p != Failover {
		free -= l.Reserve
	}
	return max(free, 0)
}

// Room is Free, with the seats that the relay would make by giving its calls a ceiling.
func (l Load) Room(p Purpose) int {
	l = l.Sane()
	if l.Draining {
		return 0
	}
	room := l.Most() - l.Calls
	if p != Failover {
		room -= l.Reserved()
	}
	return max(room, 0)
}

// Spare is how many calls of a relay that failed this one could be counted on to take.
func (l Load) Spare() int {
	if l.Health < PoorHealth {
		return 0
	}
	return l.Room(Failover)
}

// SpareBrowsers is Spare for parties in browsers.
func (e Entry) SpareBrowsers() int {
	if e.Web == nil || e.Spare() == 0 {
		return 0
	}
	return e.Web.Admits(Failover)
}

// Most is the most calls that the relay would hold.
func (l Load) Most() int { return max(l.Capacity, l.Squeezed) }

// Reserved is how many of the last of those only failover may take: the Reserve, and half of what squeezing by half again adds.
func (l Load) Reserved() int { return l.Reserve + min(l.Most()-l.Capacity, l.Squeezed/squeezedShare) }

const (
	// PoorHealth is where a relay loses about 2.5% of packets itself, or holds them 50 ms. Under that, it is a last resort.
	PoorHealth = 0.5
	// leastHealth is the health under which a relay admits only failover.
	leastHealth = 0.25
	// moveShare is the fraction of the reserve that is held back again, for moves against new calls.
	moveShare = 5
	// squeezedShare is the fraction of a relay's squeezed seats that are reserved.
	squeezedShare = 6
)

// Admits is how many more calls with a purpose the relay itself would seat.
func (l Load) Admits(p Purpose) int {
	free := l.Most() - l.Calls
	switch {
	case p == Failover:
	case l.Draining || l.Health < leastHealth:
		return 0
	case p == Move:
		free -= l.Reserved()
	default:
		free -= l.Reserved() + l.Reserve/moveShare
	}
	return max(free, 0)
}

// Keeping returns the load with a reserve that keeps so many seats from new calls, if its own does not. It then offers none that are squeezed.
func (l Load) Keeping(seats int) Load {
	if reserve := seats - seats/(moveShare+1); reserve > l.Reserve {
		l.Reserve, l.Squeezed = reserve, 0
	}
	return l
}

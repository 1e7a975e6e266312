package table

import "slices"

// Strain is what a relay tells its operator of the parties that it turns away. No call is shown it.
type Strain struct {
	// Used is the share of its budget that its calls take at full rate.
	Used float64 `json:"used,omitempty"`
	// CeilingKbps is the most that it lets a party send, or 0 while it gives no ceiling.
	CeilingKbps int `json:"ceiling_kbps,omitempty"`
	// Full is why it would refuse a new call now, if it would.
	Full Cause `json:"full,omitempty"`
	// Refused counts the requests that it has refused in about the last minute.
	Refused map[Cause]uint64 `json:"refused,omitempty"`
}

// A Cause is why a relay turns a party away. The party is told less.
type Cause string

// The causes.
const (
	NoSeats     Cause = "seats"
	NoCores     Cause = "cores"
	NoPackets   Cause = "packets"
	NoBandwidth Cause = "bandwidth"
	NoBrowsers  Cause = "browsers"
	OverShare   Cause = "address"
	Unhealthy   Cause = "health"
	HiddenLimit Cause = "hidden_limit"
	Leaving     Cause = "draining"
	Restarting  Cause = "restart"
	NoListeners Cause = "listeners"
	Connections Cause = "connections"
	OldProtocol Cause = "protocol"
	OldTicket   Cause = "expired"
)

// Causes lists them all.
var Causes = [...]Cause{NoSeats, NoCores, NoPackets, NoBandwidth, NoBrowsers, OverShare, Unhealthy, HiddenLimit,
	Leaving, Restarting, NoListeners, Connections, OldProtocol, OldTicket}

var advice = map[Cause]string{
	NoSeats:     "its seats are taken: add a relay, or raise --capacity",
	NoCores:     "its calls take all that its cores carry: add a relay, or give it more cores",
	NoPackets:   "its calls take all of --capacity-pps: add a relay",
	NoBandwidth: "its calls take all of --capacity-mbps: add a relay",
	NoBrowsers:  "its seats for browsers are taken: add a relay, or raise --browsers",
	OverShare:   "one address has had its share: keep the parties' own addresses through any balancer, or raise --address-share",
	Unhealthy:   "it drops or delays packets: look at its machine",
	HiddenLimit: "most of its parties lose packets beyond its machine: look for a firewall's or a cloud's limit",
	NoListeners: "too many calls keep it as their standby, so some will fail over more slowly: add a relay",
	Connections: "connections or handshakes come faster than it takes them, in all or from one address",
	OldProtocol: "they speak another protocol: upgrade them or the relay",
	OldTicket:   "their tickets have expired: check its date",
}

// Advice says what a cause means and what to do. It is empty for what is as the operator asked, and for a newer release's cause.
func (c Cause) Advice() string { return advice[c] }

// known returns a strain without what this release cannot explain, which also bounds its size.
func (s *Strain) known() *Strain {
	if s == nil {
		return nil
	}
	known := Strain{Used: min(max(s.Used, 0), 100), CeilingKbps: s.CeilingKbps}
	if slices.Contains(Causes[:], s.Full) {
		known.Full = s.Full
	}
	for _, c := range Causes {
		if n := s.Refused[c]; n > 0 {
			if known.Refused == nil {
				known.Refused = map[Cause]uint64{}
			}
			known.Refused[c] = n
		}
	}
	return &known
}

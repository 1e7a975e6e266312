package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

// Limits of the format, and of what a runner can be asked for.
const (
	maxDriftPPM = 500
	maxLength   = 24 * time.Hour
	maxRelays   = 10000
)

// Ids become file names, and parts of paths such as "relay:a+b" and "tech/lte/up".
var validID = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.-]*$`)

// A validator keeps the first thing that it finds wrong.
type validator struct {
	*Scenario
	file  string
	nodes map[string]bool
	err   error
}

// Validate returns the first thing wrong with a scenario, as an Error in the named file.
func (s *Scenario) Validate(file string) error {
	v := validator{Scenario: s, file: file, nodes: map[string]bool{}}
	v.want(s.Source, s.Duration > 0 && s.Duration <= maxLength, "duration must be given, and be at most %v", maxLength)
	v.want(s.Source, s.Coordinators >= 1 && s.Coordinators <= 9, "coordinators must be from 1 to 9")
	if s.Fleet != nil {
		v.fleet(s.Fleet)
	} else {
		v.call()
	}
	if v.err != nil {
		return v.err
	}
	for _, link := range s.Links() {
		v.link(link)
	}
	for _, d := range s.FeedbackDelay {
		v.windows(d.Source, "during", Windows{d.During})
		v.want(d.Source, 0 <= d.Min && d.Min <= d.Max, "feedback_delay needs 0 <= min <= max")
	}
	for _, e := range s.Events {
		v.event(e)
	}
	return v.err
}

func (v *validator) want(at Source, ok bool, format string, args ...any) {
	if !ok && v.err == nil {
		v.err = &Error{v.file, at.Line, fmt.Sprintf(format, args...)}
	}
}

func (v *validator) name(at Source, field, id string, taken map[string]bool) {
	v.want(at, validID.MatchString(id), "%s is %q, want letters, digits, '-', '_' or '.'", field, id)
	v.want(at, !taken[id], "%s %q is used twice", field, id)
	taken[id] = true
}

func (v *validator) windows(at Source, field string, windows Windows) {
	for _, w := range windows {
		v.want(at, 0 <= w[0] && w[0] <= w[1], "%s needs windows of [start, end], and has %v", field, w)
	}
}

func (v *validator) call() {
	size, extra := map[string]int{}, map[string]int{}
	for _, p := range v.Parties {
		if size[p.Call]++; p.NoPicture {
			extra[p.Call]++
		}
	}
	for _, p := range v.Parties {
		v.name(p.Source, "call", p.Call, map[string]bool{})
		v.want(p.Source, size[p.Call] >= 2 && size[p.Call]-extra[p.Call] <= 4, "a call has two to four parties, and this one has %d", size[p.Call]-extra[p.Call])
		v.want(p.Source, extra[p.Call] <= 4, "a call has at most four more with no_picture, and this one has %d", extra[p.Call])
		v.want(p.Source, !p.NoPicture || !p.Send || slices.Equal(p.Media.VoiceOnly, Always()), "no_picture needs send: false, or media: {voice_only: always}")
	}
	v.want(v.Source, slices.ContainsFunc(v.Parties, func(p Party) bool { return p.Send }), "no party sends")
	for _, r := range v.Relays {
		v.name(r.Source, "id", r.ID, v.nodes)
		v.want(r.Source, r.Capacity >= 0, "capacity cannot be negative")
		v.want(r.Source, slices.Contains([]Family{"", IPv4, IPv6, Both}, r.Family), "family is %q, want ipv4, ipv6 or both", r.Family)
	}
	for i := range v.Parties {
		v.party(&v.Parties[i])
	}
	for _, c := range v.Core {
		a, b := c.Between[0], c.Between[1]
		v.want(c.Source, v.nodes[a] && v.nodes[b] && a != b, "between must name two different parties or relays, and names %q and %q", a, b)
	}
}

func (v *validator) party(p *Party) {
	v.name(p.Source, "id", p.ID, v.nodes)
	for _, err := range []error{report.CheckName("id", p.ID), report.CheckName("call", p.Call)} { // as a token's must be
		v.want(p.Source, err == nil, "%v", err)
	}
	reserved := slices.Contains([]string{"run", "links", "store", "calls"}, p.ID) || strings.HasPrefix(p.ID, "relay-")
	v.want(p.Source, !reserved, "id %q is the name of another file of records", p.ID)
	v.want(p.Source, p.Clock == nil || max(p.Clock.DriftPPM, -p.Clock.DriftPPM) <= maxDriftPPM, "drift_ppm is at most %d either way", maxDriftPPM)
	v.want(p.Source, p.Encoder.Lag >= 0, "an encoder's lag cannot be negative")
	v.media(p)
	v.tracks(p)
	stay := v.Stay(p)
	v.want(p.Source, p.Leave >= 0 && 0 <= stay[0] && stay[0] < stay[1] && stay[1] <= v.Duration, "%s needs 0 <= join < leave <= duration", p.ID)
	v.want(p.Source, len(p.Networks) > 0, "%s has no networks", p.ID)
	names := map[string]bool{}
	for _, n := range p.Networks {
		v.name(n.Source, "name", n.Name, names)
		v.want(n.Source, slices.Contains([]string{"", "none", "cone", "symmetric"}, n.NAT), "nat is %q, want none, cone or symmetric", n.NAT)
		v.windows(n.Source, "available", n.Available)
		v.addressing(n)
	}
}

func (v *validator) link(l *Link) {
	percent := func(x float64) bool { return 0 <= x && x <= 100 }
	v.want(l.Source, l.Kbps >= 0 && l.CrossKbps >= 0, "a rate cannot be negative")
	v.want(l.Source, l.Delay >= 0 && l.From >= 0, "delay and from cannot be negative")
	v.want(l.Source, percent(l.LossPct) && percent(l.ReorderPct), "a percentage must be from 0 to 100")
	v.want(l.Source, l.LossBurst >= 1, "loss_burst must be at least 1")
	v.want(l.Source, l.QueueBytes > 0 && l.BucketBytes >= 0, "queue_bytes must be more than 0, and bucket_bytes cannot be negative")
	v.want(l.Source, l.UDP == "" || l.UDPBlocked(), "udp is %q, and can only be blocked", l.UDP)
	v.want(l.Source, l.Policer == nil || l.Policer.Kbps > 0 && l.Policer.BurstBytes >= 1500, "a policer needs kbps, and burst_bytes of 1500 or more")
	v.windows(l.Source, "cross_tcp", l.CrossTCP)
}

func (v *validator) fleet(f *Fleet) {
	share := func(x float64) bool { return 0 <= x && x <= 1 }
	v.want(f.Source, len(v.Parties)+len(v.Relays)+len(v.Core) == 0, "a fleet scenario has no parties, relays or core of its own")
	v.want(f.Source, f.Calls >= 0, "calls cannot be negative")
	v.want(f.Source, 0 < f.CallLength.Median && f.CallLength.Median <= f.CallLength.P99, "call_length needs 0 < median <= p99")
	v.want(f.Source, share(f.DirectShare) && share(f.CrossRegionShare), "a share must be from 0 to 1")
	var mix, calls, access float64
	for parties, weight := range f.PartyMix {
		v.want(f.Source, 2 <= parties && parties <= 4 && weight >= 0, "party_mix gives shares for 2, 3 and 4 parties")
		mix += weight
	}
	regions, relays := map[string]bool{}, 0
	for _, r := range f.Regions {
		v.name(r.Source, "name", r.Name, regions)
		v.want(r.Source, r.Relays >= 0 && r.Capacity >= 0 && r.Share >= 0, "relays, capacity and share cannot be negative")
		v.want(r.Source, r.Squeezed == 0 || r.Squeezed >= r.Capacity, "squeezed cannot be less than capacity")
		v.want(r.Source, r.Relays <= maxRelays-relays, "a fleet has at most %d relays", maxRelays)
		calls, relays = calls+r.Share, relays+r.Relays
	}
	for _, a := range f.Access {
		v.want(a.Source, a.Share >= 0, "a share cannot be negative")
		access += a.Share
	}
	v.want(f.Source, mix > 0 && calls > 0 && access > 0, "party_mix, regions and access each need a share above 0")
	for a, row := range f.RTTMs {
		for b, ms := range row {
			v.want(f.Source, regions[a] && regions[b] && ms >= 0 && ms <= 1e6, "rtt_ms must give round trips between the fleet's regions")
		}
	}
	if v.err == nil {
		for _, r := range f.Relays() {
			v.name(r.Source, "relay", r.ID, v.nodes)
		}
	}
}

func (v *validator) event(e Event) {
	v.want(e.Source, e.At >= 0, "at cannot be negative")
	v.want(e.Source, e.LossPct >= 0 && e.LossPct <= 100 && e.Share >= 0 && e.Share <= 1, "loss_pct is from 0 to 100, and share from 0 to 1")
	v.want(e.Source, e.Delay >= 0 && e.Kbps >= 0 && e.Calls >= 0 && e.Within >= 0, "an event's numbers cannot be negative")
	kind, name := e.Target.Split()
	v.want(e.Source, v.exists(kind, name), "target %q is nothing in this scenario", e.Target)
	isParty := kind == Node && v.Party(name) != nil
	v.want(e.Source, e.Family == "" || e.Do == CutFamily || e.Do == HealFamily, "family goes with cut-family and heal-family")
	switch e.Do {
	case Kill, Pause, Resume, Cut, Heal, Restart, RestartEmpty, RestartOld:
	case Degrade, Drain:
		v.want(e.Source, !isParty && kind != Coordinator, "%s applies to relays", e.Do)
	case Rebind:
		v.want(e.Source, isParty, "rebind applies to a party")
	case CutFamily, HealFamily:
		v.want(e.Source, e.Family == IPv4 || e.Family == IPv6, "%s needs a family of ipv4 or ipv6", e.Do)
		v.want(e.Source, v.HasAddressing(), "%s needs networks or relays with a family", e.Do)
	case Surge, Hangup:
		v.want(e.Source, v.Fleet != nil && kind == InRegion, "%s applies to a region of a fleet", e.Do)
	default:
		v.want(e.Source, false, "do is %q, want kill, pause, resume, cut, heal, restart, restart-empty, restart-old, degrade, drain, rebind, cut-family, heal-family, surge or hangup", e.Do)
	}
}

func (v *validator) exists(kind, name string) bool {
	switch kind {
	case Node:
		return v.nodes[name]
	case RelayOf:
		return v.Party(name) != nil
	case InRegion:
		return len(v.RelaysIn(name)) > 0 || v.Fleet != nil && slices.ContainsFunc(v.Fleet.Regions, func(r Region) bool { return r.Name == name })
	case Coordinator:
		n, err := strconv.Atoi(name)
		return name == Leader || err == nil && 0 <= n && n < v.Coordinators
	}
	return false
}

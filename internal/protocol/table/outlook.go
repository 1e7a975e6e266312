package table

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
)

const (
	// ShortListSize keeps a Welcome within two packets.
	ShortListSize = 12
	// homeSeats is how many of them go to the call's own region, when others have enough to fill the rest.
	homeSeats = 3
	// ableSeats take browsers, and as many IPv6, where the fleet has so many. Some parties can use no other.
	ableSeats = 3
	// The Near ring could seat Home's calls and a margin more, for what changes while a
	// call holds its list, and as many standard deviations again of what chance sends each relay.
	margin     = 0.05
	deviations = 2.5
	// busiest is the share of its seats that a growing fleet is expected to stop at.
	busiest = 0.78
	// sameDistance is how much two regions' round trips may differ and count as equal.
	sameDistance = 15 * time.Millisecond
)

// Distances holds the round trips between regions, under either order of their names.
// A region that it leaves out counts as further than any that it has.
type Distances map[string]map[string]time.Duration

// Has reports whether the table is empty, and so treats all regions alike, or else names this one.
func (d Distances) Has(region string) bool {
	for name, row := range d {
		if name == region || row[region] != 0 {
			return true
		}
	}
	return len(d) == 0
}

// safely is Between, with the longest distance that there is in place of a missing one.
func (d Distances) safely(a, b string) time.Duration {
	rtt := d.Between(a, b)
	if rtt != 0 || a == b {
		return rtt
	}
	for _, row := range d {
		for _, other := range row {
			rtt = max(rtt, other+sameDistance)
		}
	}
	return rtt
}

// Between returns the round trip between two regions, or 0 if it is unknown.
func (d Distances) Between(a, b string) time.Duration { return cmp.Or(d[a][b], d[b][a]) }

// An Outlook is the fleet as seen from one region at one moment. It never changes.
type Outlook struct {
	offers []offer
}

// NewOutlook sorts the relays into rings around a region.
func NewOutlook(entries []Entry, from string, d Distances) *Outlook {
	entries = slices.Clone(entries)
	limit := creditLimit(entries)
	shares := nearShares(survey(entries, from, d, limit))
	o := &Outlook{offers: make([]offer, len(entries))}
	for i := range entries {
		e := &entries[i]
		e.Boot, e.Seq, e.growth, e.Strain = 0, 0, 0, nil // of no use to a call
		e.RTTMs = int(d.safely(from, e.Region).Milliseconds())
		switch share := shares[e.Region]; {
		case e.Region == from:
			e.Ring = Home
		case share > 0:
			e.Ring, e.Shun = Near, coarse(1-(1-e.Shun)*share)
		default:
			e.Ring = Far
		}
		o.offers[i] = newOffer(e, Failover, limit)
	}
	return o
}

// Offering returns the outlook with only the relays that have a feature, and whether any does.
func (o *Outlook) Offering(f feature.Set) (_ *Outlook, some bool) {
	offers := slices.DeleteFunc(slices.Clone(o.offers), func(o offer) bool { return !o.entry.Features.Has(f) })
	return &Outlook{offers}, len(offers) > 0
}

type region struct {
	name string
	away time.Duration
	free float64
}

// survey returns the other regions, nearest first, and how many seats the calls of from would need there.
func survey(entries []Entry, from string, d Distances, limit int) (others []region, need float64) {
	growth := 0.0
	for _, e := range entries {
		growth += e.growth / float64(len(entries))
	}
	for _, e := range entries {
		e.Calls = max(e.Calls, min(e.Calls+int(growth), int(busiest*float64(e.Capacity))))
		if e.Region == from {
			need += float64(e.Calls)
			continue
		}
		i := slices.IndexFunc(others, func(r region) bool { return r.name == e.Region })
		if i < 0 {
			i, others = len(others), append(others, region{name: e.Region, away: cmp.Or(d.Between(from, e.Region), time.Hour)})
		}
		free := float64(min(e.Free(Failover), limit)) * e.Health * (1 - e.Shun)
		if e.Health < PoorHealth {
			free = 0
		}
		others[i].free += free / (1 + deviations/math.Sqrt(free+1))
	}
	slices.SortStableFunc(others, func(a, b region) int { return cmp.Compare(a.away, b.away) })
	// A region with no relays, or few calls, still needs somewhere to send a burst.
	return others, max(need*(1+margin), float64(limit))
}

// nearShares fills the need from the nearest regions outwards, and returns the
// share of each one's free seats that it took. The last ones may be needed only in part.
func nearShares(others []region, need float64) map[string]float64 {
	shares := map[string]float64{}
	for len(others) > 0 && need > 0 {
		n, free := 0, 0.0
		for ; n < len(others) && others[n].away-others[0].away <= sameDistance; n++ {
			free += others[n].free
		}
		for _, r := range others[:n] {
			shares[r.name] = min(need/free, 1)
		}
		others, need = others[n:], need-free
	}
	return shares
}

// ShortList returns a call's candidates, best first: its best few at
// home, its best in each other region, a few for browsers and for IPv6, and then the best of the rest.
func (o *Outlook) ShortList(seat uint32) []Entry {
	bids := make([]bid, 0, 128) // on the stack, for most fleets
	for _, offer := range o.offers {
		bids = append(bids, offer.bid(seat))
	}
	slices.SortFunc(bids, bid.compare)

	chosen, n := make([]bool, len(bids)), 0
	perRegion := make(map[string]int, 8)
	take := func(upTo int, wanted func(e *Entry) bool) {
		for i := 0; i < len(bids) && n < upTo; i++ {
			if e := bids[i].entry; !chosen[i] && wanted(e) {
				chosen[i], n = true, n+1
				perRegion[e.Region]++
			}
		}
	}
	take(homeSeats, func(e *Entry) bool { return e.Ring == Home })
	take(ShortListSize-homeSeats, func(e *Entry) bool { return perRegion[e.Region] == 0 })
	for _, can := range [...]func(*Entry) bool{(*Entry).takesBrowsers, (*Entry).takesIPv6} {
		able, lacking := func(e *Entry) bool { return e.Health > 0 && can(e) }, ableSeats
		for i, b := range bids {
			if chosen[i] && able(b.entry) {
				lacking--
			}
		}
		take(min(n+lacking, ShortListSize), able)
	}
	take(ShortListSize, func(e *Entry) bool { return e.Ring != Home })
	take(ShortListSize, func(*Entry) bool { return true })

	list := make([]Entry, 0, n)
	for i, b := range bids {
		if chosen[i] {
			list = append(list, *b.entry)
		}
	}
	return list
}

func (e *Entry) takesBrowsers() bool { return e.Web != nil && e.Web.Taken < e.Web.Seats }
func (e *Entry) takesIPv6() bool     { return e.Addr6.IsValid() || e.Addr.Addr().Is6() }

package cell

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
)

// LivePage is about 200 kB of calls.
const LivePage = 1000

// LiveCalls returns those of the calls that someone is in, and since when the roster has missed no join.
func (c *Cell) LiveCalls(names ...string) (page backend.LivePage) {
	page.Calls = []backend.LiveCall{}
	c.With(func(d *registrar.Registrar, now time.Duration) {
		page.CompleteSince = dateOf(d.Roster().Founded)
		for _, name := range names {
			members := slices.DeleteFunc(slices.Collect(d.Roster().Call(name).Members()), func(m *roster.Member) bool { return d.Stale(name, m) })
			if len(members) > 0 {
				page.Calls = append(page.Calls, c.liveCall(d, now, name, members))
			}
		}
	})
	return page
}

func (c *Cell) liveCall(d *registrar.Registrar, now time.Duration, name string, members []*roster.Member) backend.LiveCall {
	call := backend.LiveCall{Call: name, Parties: []backend.LiveParty{}, Partial: d.MayLack(now, name) || c.hasMisfits(name)}
	for _, m := range members {
		call.Parties = append(call.Parties, backend.LiveParty{
			Party: m.Party, Stay: report.StayName(m.Number), Since: dateOf(m.Joined),
			Silent: d.Silent(name, m.Stay()), Untold: m.Left == roster.Revoked || d.Untold(name, m.Stay()),
		})
	}
	slices.SortStableFunc(call.Parties, func(a, b backend.LiveParty) int { return cmp.Compare(a.Party, b.Party) })
	return call
}

// misfitFor is several of the reports of a relay that is being refused.
const misfitFor = 10 * time.Second

// hasMisfits reports whether a call may have parties of another protocol, which no roster has and which hear of no removal:
// one has checked in, or one of their relays is running.
func (c *Cell) hasMisfits(call string) bool {
	ago := func(at *atomic.Int64) time.Duration { return c.Steady() - time.Duration(at.Load()) }
	return ago(&c.misfitAt) < misfitFor || ago(c.misfitIn(call)) < meet.CheckInEvery+misfitFor
}

// misfitIn is when such a party last did, in a call or another of the same hash.
func (c *Cell) misfitIn(call string) *atomic.Int64 {
	return &c.misfitCalls[crc32.ChecksumIEEE([]byte(call))%uint32(len(c.misfitCalls))]
}

// Untold returns all who may not know of one of a call's removals, whether or not they are still listed.
func (c *Cell) Untold(name string) (call backend.LiveCall) {
	c.With(func(d *registrar.Registrar, now time.Duration) {
		call = c.liveCall(d, now, name, slices.AppendSeq(d.Roster().Unaware(name), d.Roster().Call(name).Members()))
	})
	call.Parties = slices.DeleteFunc(call.Parties, func(p backend.LiveParty) bool { return !p.Untold })
	return call
}

// A Filter picks the calls whose names begin with a prefix and that have a party, if those are set.
type Filter struct {
	Prefix, Party string
	Limit         int
}

// Page lists the calls that follow a name. It looks at LivePage of them at a time, so that Hellos pass in between.
func (c *Cell) Page(f Filter, after string) backend.LivePage {
	var names []string
	for more := true; more && len(names) < f.Limit; {
		names = append(names, Read(c, func(all *roster.State) []string {
			some := all.Live(max(after+"\x00", f.Prefix), f.Prefix+"\xff", LivePage)
			if more = len(some) == LivePage; more {
				after = some[LivePage-1]
			}
			return slices.DeleteFunc(some, func(name string) bool { return f.Party != "" && all.Call(name).Named(f.Party) == nil })
		})...)
	}
	names = names[:min(f.Limit, len(names))]
	page := c.LiveCalls(names...)
	if page.Total = Read(c, (*roster.State).LiveLen); len(names) == f.Limit {
		page.Next = names[f.Limit-1]
	}
	return page
}

// NoteMisfitRelay is told whenever a relay of another protocol reports.
func (c *Cell) NoteMisfitRelay() { c.misfitAt.Store(int64(c.Steady())) }

// NoteMisfitParty is told whenever a party of another protocol says that it talks in a call.
func (c *Cell) NoteMisfitParty(call string) { c.misfitIn(call).Store(int64(c.Steady())) }

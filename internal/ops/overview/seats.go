package overview

import (
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/protocol/table"
)

// shortages returns what is wrong with the regions' seats.
func shortages(regions []Region) (troubles []string) {
	for _, r := range regions {
		if r.Free == 0 {
			troubles = append(troubles, fmt.Sprintf("region %q has no seat for a new call", r.Name))
		} else if r.shutToBrowsers() {
			troubles = append(troubles, fmt.Sprintf("region %q has no seat for another browser: add a relay, or raise --browsers", r.Name))
		}
		for _, relay := range r.Relays {
			// Other refusals send calls to a relay with room. These meet the same at every one.
			if relay.refused(table.OverShare) > 0 {
				troubles = append(troubles, relay.turnsAway(table.OverShare))
			}
		}
	}
	calls := func(r Relay) (held, spare int) { return r.Calls, r.Spare() }
	browsers := func(r Relay) (held, spare int) {
		if r.Web == nil {
			return 0, 0
		}
		return r.Web.Taken, r.SpareBrowsers()
	}
	return slices.Concat(troubles, uncovered(regions, "calls", calls), uncovered(regions, "browsers", browsers))
}

// uncovered names the region whose loss would leave most without a seat, if there is one. A cluster of one region has chosen that risk.
func uncovered(regions []Region, what string, count func(Relay) (held, spare int)) []string {
	held, spare, allSpare := make([]int, len(regions)), make([]int, len(regions)), 0
	worst := 0
	for i, region := range regions {
		for _, r := range region.Relays {
			if h, s := count(r); r.State != "silent" {
				held[i], spare[i], allSpare = held[i]+h, spare[i]+s, allSpare+s
			}
		}
		if held[i]+spare[i] > held[worst]+spare[worst] {
			worst = i
		}
	}
	if len(regions) < 2 || held[worst]+spare[worst] <= allSpare {
		return nil
	}
	return []string{fmt.Sprintf("if region %q failed, the healthy relays elsewhere could take only %d of its %d %s: add relays",
		regions[worst].Name, allSpare-spare[worst], held[worst], what)}
}

// shutToBrowsers reports that some of its relays take browsers, and none would take one more.
func (r Region) shutToBrowsers() bool {
	takes := func(e Relay) bool { return e.Web != nil }
	seats := func(e Relay) bool { return takes(e) && min(e.Web.Admits(table.NewCall), e.Admits(table.NewCall)) > 0 }
	return slices.ContainsFunc(r.Relays, takes) && !slices.ContainsFunc(r.Relays, seats)
}

// notes says why each relay turns parties away, where that is no trouble by itself.
func notes(regions []Region) (all []string) {
	for _, region := range regions {
		for _, r := range region.Relays {
			for _, cause := range table.Causes {
				if turnsAway := r.refused(cause) > 0 || r.strain().Full == cause; turnsAway && cause.Advice() != "" && cause != table.OverShare {
					all = append(all, r.turnsAway(cause))
				}
			}
		}
	}
	return all
}

// strain is nothing for a relay that is silent, since its last word is old.
func (r Relay) strain() table.Strain {
	if r.Strain == nil || r.State == "silent" {
		return table.Strain{}
	}
	return *r.Strain
}

func (r Relay) refused(why table.Cause) uint64 { return r.strain().Refused[why] }

func (r Relay) turnsAway(why table.Cause) string {
	return fmt.Sprintf("relay %q turns parties away (%d requests lately), as %s", r.ID, r.refused(why), why.Advice())
}

package merge

import (
	"cmp"
	"slices"

	"github.com/harborline/harborline/backend"
)

// Live merges the page that follows one name in each cell, as far as the first name at which any of them stopped.
func Live(pages []backend.LivePage, limit int) backend.LivePage {
	all := backend.LivePage{Calls: []backend.LiveCall{}}
	for _, p := range pages {
		all.Calls, all.Total = append(all.Calls, p.Calls...), all.Total+p.Total
		if p.Next != "" {
			all.Next = min(cmp.Or(all.Next, p.Next), p.Next)
		}
		if p.CompleteSince.After(all.CompleteSince) {
			all.CompleteSince = p.CompleteSince
		}
	}
	all.Calls = slices.DeleteFunc(all.Calls, func(c backend.LiveCall) bool { return all.Next != "" && c.Call > all.Next })
	slices.SortFunc(all.Calls, func(a, b backend.LiveCall) int { return cmp.Compare(a.Call, b.Call) })
	if len(all.Calls) > limit {
		all.Calls, all.Next = all.Calls[:limit], all.Calls[limit-1].Call
	}
	return all
}

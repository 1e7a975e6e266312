package coordinator

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/roster"
)

// A liveFilter picks the calls whose names begin with a prefix and that have a party, if those are set.
type liveFilter struct {
	prefix, party string
	limit         int
}

func liveFilterOf(r *http.Request) (f liveFilter, err error) {
	f = liveFilter{r.FormValue("prefix"), r.FormValue("party"), livePage}
	if r.Form.Has("limit") {
		if f.limit, err = strconv.Atoi(r.FormValue("limit")); err != nil || f.limit < 1 || f.limit > livePage {
			return f, fmt.Errorf("limit must be from 1 to %d", livePage)
		}
	}
	return f, nil
}

// page lists the calls that follow a name, given all their names in order.
func (f liveFilter) page(l *lobby, all []string, after string) backend.LivePage {
	first, _ := slices.BinarySearch(all, max(after+"\x00", f.prefix))
	end, _ := slices.BinarySearch(all, f.prefix+"\xff")
	names := all[first:max(first, end)]
	if f.party != "" {
		names = f.withParty(l, names)
	}
	names = names[:min(f.limit, len(names))]
	page := l.liveCalls(names...)
	if page.Total = len(all); len(names) == f.limit {
		page.Next = names[f.limit-1]
	}
	return page
}

// withParty looks at a page of calls at a time, so that Hellos pass in between.
func (f liveFilter) withParty(l *lobby, names []string) (found []string) {
	for some := range slices.Chunk(names, livePage) {
		found = read(l, func(all *roster.State) []string {
			for _, name := range some {
				for m := range all.Call(name).Members() {
					if m.Party == f.party {
						found = append(found, name)
						break
					}
				}
			}
			return found
		})
	}
	return found
}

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

// page lists the calls that follow a name. It looks at livePage of them at a time, so that Hellos pass in between.
func (f liveFilter) page(l *cell, after string) backend.LivePage {
	var names []string
	for more := true; more && len(names) < f.limit; {
		names = append(names, read(l, func(all *roster.State) []string {
			some := all.Live(max(after+"\x00", f.prefix), f.prefix+"\xff", livePage)
			if more = len(some) == livePage; more {
				after = some[livePage-1]
			}
			return slices.DeleteFunc(some, func(name string) bool { return f.party != "" && all.Call(name).Named(f.party) == nil })
		})...)
	}
	names = names[:min(f.limit, len(names))]
	page := l.liveCalls(names...)
	if page.Total = read(l, (*roster.State).LiveLen); len(names) == f.limit {
		page.Next = names[f.limit-1]
	}
	return page
}

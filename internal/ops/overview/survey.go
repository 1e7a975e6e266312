package overview

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
)

// A member is a coordinator, by whatever address.
type member struct {
	cell string
	id   int
}

// Survey is Gather for an operator, whose addresses may leave some coordinators out. One that answers is then asked about all of them.
func Survey(ctx context.Context, c *client.Client, addrs []string, token string) Fleet {
	own := Gather(ctx, c, addrs, token)
	var answered, silent []Coordinator
	seen, size, mapped := map[member]string{}, 0, false
	for _, each := range own.Coordinators {
		if each.State == "unreachable" {
			silent = append(silent, each)
		} else {
			answered, size = append(answered, each), max(size, each.size)
			seen[member{cmp.Or(each.Cell, backend.FirstCell), each.id}] = each.Addr
		}
		if each.cells != "" && each.State != "unreachable" { // only one with the map knows of all
			mapped, answered[0], answered[len(answered)-1] = true, each, answered[0]
		}
	}
	if whole := size > 0 && len(seen)+len(silent) >= size; len(answered) == 0 || whole && !mapped {
		return own
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	var all Fleet
	if err := c.Fleet(ctx, answered[0].Addr, token, &all); err != nil {
		own.Unknown = fmt.Sprintf("coordinator %s did not say how those are that --url leaves out: %v", answered[0].Addr, err)
		own.Troubles = append(own.Troubles, own.Unknown)
		return own
	}
	ids := map[string]int{}
	for i, each := range all.Coordinators {
		all.Coordinators[i].dialled = seen[member{cmp.Or(each.Cell, backend.FirstCell), ids[each.Cell]}]
		ids[each.Cell]++
	}
	for _, each := range silent {
		if !slices.ContainsFunc(all.Coordinators, func(o Coordinator) bool { return o.Addr == each.Addr && !o.Ready() }) {
			all.Coordinators, all.Troubles = append(all.Coordinators, each), append(all.Troubles, each.Complaints()...)
		}
	}
	return all
}

// Addrs returns an address for each coordinator: the operator's own, if it has one.
func (f Fleet) Addrs() (addrs []string) {
	for _, c := range f.Coordinators {
		addrs = append(addrs, cmp.Or(c.dialled, c.Addr))
	}
	return addrs
}

package overview

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/client"
)

// Survey is Gather for an operator, whose addresses may leave some coordinators out. One that answers is then asked about all of them.
func Survey(ctx context.Context, c *client.Client, addrs []string, token string) Fleet {
	own := Gather(ctx, c, addrs, token)
	var answered, silent []Coordinator
	seen, size := map[int]string{}, 0
	for _, each := range own.Coordinators {
		if each.State == "unreachable" {
			silent = append(silent, each)
		} else {
			answered, seen[each.id], size = append(answered, each), each.Addr, max(size, each.size)
		}
	}
	if len(answered) == 0 || size > 0 && len(seen)+len(silent) >= size {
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
	for id := range all.Coordinators {
		all.Coordinators[id].dialled = seen[id]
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

package throng

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
)

// A backend gives each party the addresses of one cell: that of its call, unless it knows no better.

// A directory has the cluster's cells. The zero value is one cell of all the Config's coordinators.
type directory struct {
	cells backend.CellMap
	// members are each cell's, as places in the Config's coordinators. It leaves out a cell that has none there.
	members map[string][]int
	names   []string
}

// askDirectory takes the map of the first coordinator that gives one.
func askDirectory(c Config, token string) (d directory, all error) {
	asker := client.New(c.Keys.Pin, nil)
	defer asker.End()
	for _, addr := range c.Coordinators {
		ctx, cancel := context.WithTimeout(context.Background(), askPatience)
		m, err := asker.Cells(ctx, addr, token)
		if cancel(); err == nil {
			return newDirectory(m, c.Coordinators), nil
		}
		all = errors.Join(all, err)
	}
	return d, all
}

func newDirectory(m backend.CellMap, coordinators []string) directory {
	d := directory{cells: m, members: map[string][]int{}}
	for name, cell := range m.Cells {
		for i, addr := range coordinators {
			if slices.Contains(cell.URL, addr) || slices.Contains(cell.Peers, addr) {
				d.members[name] = append(d.members[name], i)
			}
		}
		if len(m.Cells) > 1 && d.members[name] != nil {
			d.names = append(d.names, name)
		}
	}
	return d
}

// given returns the coordinators that a call's party or backend asks, as places among all.
func (b *Backend) given(call string) []int {
	d := b.directory
	if len(d.names) == 0 {
		all := make([]int, len(b.coordinators))
		for i := range all {
			all[i] = i
		}
		return all
	}
	home, _ := d.cells.Home(call)
	if d.members[home] == nil || rand.Float64() < b.anyCell {
		home = d.names[rand.N(len(d.names))]
	}
	return d.members[home]
}

// pick returns the addresses at some places.
func pick(addrs []string, places []int) (some []string) {
	for _, i := range places {
		some = append(some, addrs[i])
	}
	return some
}

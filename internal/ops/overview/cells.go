package overview

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/harborline/backend"
)

// expect takes the cell that the map has it in.
func (c *Coordinator) expect(cell string) {
	if own := cmp.Or(c.Cell, backend.FirstCell); c.trust != "" && own != cell {
		c.Troubles = append(c.Troubles, fmt.Sprintf("it is of cell %q, and cells.yaml has it in cell %q", own, cell))
	}
	c.Cell = cell
}

// cellTroubles takes the coordinators that answered. A cell that is down is a trouble already, so it is not told of again by each that misses it.
func cellTroubles(answered []Coordinator) (all []string) {
	if i := slices.IndexFunc(answered, func(c Coordinator) bool { return c.cells != answered[0].cells }); i > 0 {
		all = append(all, fmt.Sprintf("coordinators %s and %s have different maps of cells: give every one the same cells.yaml", answered[0].Addr, answered[i].Addr))
	}
	for _, c := range answered {
		for _, cell := range c.away {
			if slices.ContainsFunc(answered, func(o Coordinator) bool { return o.Cell == cell && o.Ready() }) {
				all = append(all, fmt.Sprintf("coordinator %s does not hear cell %q: check the firewalls between them", c.Addr, cell))
			}
		}
	}
	return all
}

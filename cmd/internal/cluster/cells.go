package cluster

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/cellmap"
)

func (r *reportReader) addCell(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Func("cell", "only the cell of coordinators with this `name` (default: all)", func(name string) error {
		r.cell = name
		return backend.CheckCellName(name)
	})
	return cmd
}

// cells returns the names of all.
func (r *reportReader) cells(ctx context.Context) (names []string, err error) {
	err = r.ask(ctx, func(ctx context.Context, addr string) error {
		m, err := r.client.Cells(ctx, addr, r.token)
		names = cellmap.Names(&m)
		return err
	})
	return names, err
}

// printCells lists one cell after another if some keep their reports in their regions, since no coordinator may then merge them.
func (r *reportReader) printCells(ctx context.Context, full bool, line func(client.Listed) string) error {
	printed := false
	err := r.printAll(ctx, r.cell, full, func(l client.Listed) string { printed = true; return line(l) })
	refused, ok := errors.AsType[*client.Error](err)
	if unmerged := ok && refused.Reason == client.InRegion && r.cell == ""; !unmerged || printed {
		return err
	}
	cells, err := r.cells(ctx)
	for i := 0; i < len(cells) && err == nil; i++ {
		err = r.printAll(ctx, cells[i], full, line)
	}
	return err
}

package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"go.yaml.in/yaml/v4"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/cellmap"
	"github.com/harborline/harborline/internal/sys/durable"
)

// writeMap takes the addresses of the coordinators beyond cell 0. A cluster that has only ever been one cell gets no map.
func (c *Cluster) writeMap(addrs []string) error {
	path := c.Keys.Path(cellmap.File)
	if _, err := os.Stat(path); len(addrs) == 0 && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	m := backend.CellMap{Cells: map[string]backend.Cell{backend.FirstCell: {Peers: c.peers}}, Labels: map[string][]string{}}
	for peers := range slices.Chunk(addrs, Coordinators) {
		name := fmt.Sprint(len(m.Cells))
		m.Cells[name], m.Labels[name] = backend.Cell{Peers: peers}, []string{name}
	}
	text, err := yaml.Marshal(m)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text)
}

func (c *Cluster) startCells(addrs []string) error {
	for i, addr := range addrs {
		cell, id := i/Coordinators+1, i%Coordinators
		name := fmt.Sprintf("cell-%d-coordinator-%d", cell, id)
		args := append(c.coordinatorArgs(name, id, addrs[i-id:][:Coordinators]), "--cell", fmt.Sprint(cell))
		if err := c.add(&c.Coordinators, name, addr, args...); err != nil {
			return err
		}
	}
	return nil
}

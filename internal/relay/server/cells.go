package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Every cell of coordinators must hear every relay. A relay learns of them from its bulletins, so that a cluster can gain a cell with no restart.

const (
	// unlistedFor outlasts the copying of a map to every coordinator.
	unlistedFor = time.Minute
	// lookForCells is short, since a new cell sets up no call until it hears relays.
	lookForCells = 100 * time.Millisecond
)

// knownCells is safe for concurrent use.
type knownCells struct {
	mu sync.Mutex
	// listed has when each address was last in a bulletin, and its cell. given has the cells of the Config's addresses.
	listed map[string]listing
	given  map[string]string
	// The last table came from tableCell, at tableAt.
	tableCell string
	tableAt   time.Time
}

type listing struct {
	cell string
	at   time.Time
}

// learn takes a bulletin that came by a name, and says whether that is one of the Config's.
func (k *knownCells) learn(name string, given bool, b client.Bulletin) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.listed == nil {
		k.listed, k.given = map[string]listing{}, map[string]string{}
	}
	if given {
		k.given[name] = b.Cell
	}
	now := time.Now()
	if !b.NoTable && k.needsTable(b.Cell) {
		k.tableCell, k.tableAt = b.Cell, now
	}
	for cell, addrs := range b.Cells {
		for _, addr := range addrs {
			k.listed[addr] = listing{cell, now}
		}
	}
	for addr, l := range k.listed {
		if now.Sub(l.at) > unlistedFor {
			delete(k.listed, addr)
		}
	}
}

// needsTable is false while another cell gives it. Making it is most of what a bulletin costs. It needs the lock.
func (k *knownCells) needsTable(cell string) bool {
	return cell == k.tableCell || time.Since(k.tableAt) > 3*table.ReportEvery/2
}

func (k *knownCells) wantsTable(cell string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.needsTable(cell)
}

// beside returns the addresses to report to beside the given ones. It leaves out a cell that those reach by names of their own.
func (k *knownCells) beside(given []string) (addrs []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	reached := map[string]bool{}
	for name, cell := range k.given {
		if _, listed := k.listed[name]; !listed {
			reached[cell] = true
		}
	}
	for addr, l := range k.listed {
		if !reached[l.cell] && !slices.Contains(given, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// publishToOtherCells runs until ctx ends.
func (s *Server) publishToOtherCells(ctx context.Context) {
	var telling sync.WaitGroup
	defer telling.Wait()
	stops := map[string]context.CancelFunc{}
	for wait.For(ctx, lookForCells) {
		wanted := s.cells.beside(s.config.Coordinators)
		for addr, stop := range stops {
			if !slices.Contains(wanted, addr) {
				stop()
				delete(stops, addr)
			}
		}
		for _, addr := range wanted {
			if stops[addr] == nil {
				told, stop := context.WithCancel(ctx)
				stops[addr] = stop
				telling.Go(func() { s.publish(told, addr) })
			}
		}
	}
}

// Package inventory remembers which relays ought to be there, so that a dead one stays an alarm.
//
// The table that calls are routed by lets go of a silent relay, and is empty after a restart. The inventory keeps
// each relay, on disk, until it drains, is revoked, or an operator forgets it. Then it keeps the id, by which a mistyped revocation is told from an old one.
package inventory

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/durable"
)

const (
	version = 1
	// most bounds the memory and the file: it is four times what a table holds.
	most = 16384
)

type relay struct {
	Region string         `json:"region"`
	Addr   netip.AddrPort `json:"addr"`
}

type file struct {
	Version int              `json:"version"`
	Relays  map[string]relay `json:"relays"`
	Gone    map[string]bool  `json:"gone"`
}

// An Inventory is safe for concurrent use.
type Inventory struct {
	path    string
	changed chan struct{}

	mu     sync.Mutex
	relays map[string]relay
	// gone has true for each relay that was forgotten.
	gone map[string]bool
}

// Open reads the inventory at path. Living relays soon list themselves again, so it is usable, and empty, even with an error.
func Open(path string) (*Inventory, error) {
	in := &Inventory{path: path, changed: make(chan struct{}, 1), relays: map[string]relay{}, gone: map[string]bool{}}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return in, nil
	}
	var saved file
	if err := cmp.Or(err, json.Unmarshal(text, &saved)); err != nil {
		return in, err
	}
	if saved.Version > version {
		return in, fmt.Errorf("%s has version %d, from a newer release", path, saved.Version)
	}
	maps.Copy(in.relays, saved.Relays)
	maps.Copy(in.gone, saved.Gone)
	return in, nil
}

// Note takes what a relay says of itself. One that drains is leaving on purpose.
func (in *Inventory) Note(e table.Entry) {
	if e.Draining {
		in.Forget(e.ID)
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	old, known := in.relays[e.ID]
	if now := (relay{e.Region, e.Addr}); now != old && (known || len(in.relays) < most) {
		in.relays[e.ID] = now
		in.touch()
	}
}

// Forget drops a relay until it is heard again.
func (in *Inventory) Forget(id string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.forget(id)
}

func (in *Inventory) forget(id string) {
	if _, listed := in.relays[id]; listed || !in.gone[id] {
		delete(in.relays, id)
		in.gone[id] = true
		in.touch()
	}
}

// Revoke forgets the relays that have some ids.
func (in *Inventory) Revoke(ids []string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, id := range ids {
		if _, listed := in.relays[id]; listed {
			in.forget(id)
		}
	}
	if len(in.gone) > most+len(ids) {
		maps.DeleteFunc(in.gone, func(id string, _ bool) bool { return !slices.Contains(ids, id) })
	}
}

// Unknown returns those of some ids that no relay is known to have had.
func (in *Inventory) Unknown(ids []string) []string {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		_, listed := in.relays[id]
		return listed || in.gone[id]
	})
}

func (in *Inventory) touch() {
	select {
	case in.changed <- struct{}{}:
	default:
	}
}

// Complete returns a table with the relays that it lacks, each with no health, and all by ID.
func (in *Inventory) Complete(entries []table.Entry) []table.Entry {
	missing := in.all()
	for _, e := range entries {
		delete(missing, e.ID)
	}
	for id, r := range missing {
		entries = append(entries, table.Entry{ID: id, Region: r.Region, Addr: r.Addr})
	}
	slices.SortFunc(entries, func(a, b table.Entry) int { return cmp.Compare(a.ID, b.ID) })
	return entries
}

func (in *Inventory) all() map[string]relay {
	in.mu.Lock()
	defer in.mu.Unlock()
	return maps.Clone(in.relays)
}

// Save writes each change until ctx ends. It runs on its own, since the disk may hang.
func (in *Inventory) Save(ctx context.Context, log *slog.Logger) {
	for unsaved, last := false, false; !last; {
		select {
		case <-in.changed:
		case <-ctx.Done():
			if last = true; !unsaved && len(in.changed) == 0 {
				return
			}
		}
		in.mu.Lock()
		text, _ := json.Marshal(file{version, in.relays, in.gone})
		in.mu.Unlock()
		err := durable.WriteFile(in.path, text)
		if unsaved = err != nil; unsaved {
			log.Warn("the list of relays was not saved", "err", err)
		}
	}
}

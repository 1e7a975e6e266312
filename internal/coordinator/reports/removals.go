package reports

import (
	"context"
	"encoding/json"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// Remove returns once a removal is on the disks of a majority. It goes the way of a report, and is then in every refill and backup.
func (s *Store) Remove(ctx context.Context, r meet.Removal) error {
	if err := s.shut(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body, _ := json.Marshal(r)
	return s.enqueue(ctx, new(archive.Removal(body, r.Until*1000))).err
}

// HasAll reports whether this node's disk has all that had been acknowledged when it was called.
func (s *Store) HasAll(ctx context.Context) bool {
	return s.node.InEveryQuorum() || s.current(ctx) == nil
}

// A RemovalReader reads the removals on one node's disk, as they come. It is not safe for concurrent use.
type RemovalReader struct {
	store *Store
	began bool
	after archive.Position
}

// Removals returns a reader that has read none.
func (s *Store) Removals() *RemovalReader { return &RemovalReader{store: s} }

// removalsAtOnce bounds the memory of one Read, since the disk may have millions.
const removalsAtOnce = 50_000

// Read returns some of the removals that are new since the last Read. If complete, all that were acknowledged
// before the node started have now been returned, whatever had become of its disk.
func (r *RemovalReader) Read() (found []meet.Removal, complete bool) {
	s := r.store
	if !s.disk.Opened() || s.ctx.Err() != nil {
		return nil, false
	}
	complete = s.node.CaughtUp() || len(s.config.Peers) == 1
	var bodies [][]byte
	if err := s.disk.Await(func() (err error) { bodies, err = r.read(); return err }); s.disk.note(err) != nil {
		return nil, false
	}
	for _, body := range bodies {
		if removal := (meet.Removal{}); json.Unmarshal(body, &removal) == nil {
			found = append(found, removal)
		}
	}
	return found, complete && len(bodies) < removalsAtOnce
}

func (r *RemovalReader) read() (bodies [][]byte, _ error) {
	d := r.store.disk
	// The log is applied only under a leader. An entry that was never committed does no harm: its sender was told neither yes nor no.
	var entry raft.Log
	for index := d.archive.State().Applied + 1; !r.began && d.log.GetLog(index, &entry) == nil; index++ {
		command, _ := archive.ParseCommand(entry.Data)
		for _, s := range command.Reports {
			if s.IsRemoval() {
				bodies = append(bodies, s.Body)
			}
		}
	}
	r.began = true
	for s := d.archive.State(); max(r.after, s.Lapsed) < s.Removals && len(bodies) < removalsAtOnce; s = d.archive.State() {
		page, err := d.archive.Removals(r.after)
		if err != nil {
			return nil, err
		}
		for _, rec := range page {
			bodies, r.after = append(bodies, rec.Body), rec.Position
		}
	}
	return bodies, nil
}

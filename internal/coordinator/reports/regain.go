package reports

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// regainSome stores again the reports that only strays have, and reports whether there were any.
// It stops after about a full file of them, which can then be sealed before more come onto the disks.
func (k *keeper) regainSome() (some bool, _ error) {
	room := archive.FileRows
	for _, s := range k.strays() {
		if !s.regainable() || room <= 0 {
			continue
		}
		held := k.holdings()
		_, err := k.config.Bucket.Inspect(k.ctx, s.Name, func(run []archive.Record) error {
			room -= len(run)
			return k.regain(held, run)
		})
		s.awaited = "" // so that it is examined again
		if k.files[s.Path] = s; err != nil {
			return some, err
		}
		k.config.Log.Info("took in the reports of a file that no manifest names", "file", s.Path)
		some, k.settled = true, k.settled+1
	}
	return some, nil
}

// regain stores, if this node leads, those of some reports that the store lacks and that have not expired.
// They keep their dates, by which they expire and their webhooks are named.
func (s *Store) regain(held *holdings, run []archive.Record) error {
	checked, from := s.disk.archive.State().Last, s.keptFrom()
	now, _ := s.peers.Calendar.Times(s.config.Retention)
	var entries []archive.Command
	size := 0
	for _, r := range run {
		if at, err := held.positionOf(s.ctx, r.ID); err != nil {
			return err
		} else if at != 0 || r.Stored < from {
			continue
		}
		if date := min(r.Stored, now); entries == nil || entries[len(entries)-1].Now != date || size > leastBatchBytes {
			entries, size = append(entries, archive.Command{Now: date}), 0
		}
		last := &entries[len(entries)-1]
		last.Reports = append(last.Reports, archive.Submission{ID: r.ID, Born: r.Stored, Body: r.Body, Checked: checked})
		size += len(r.Body)
	}
	for len(entries) > 0 {
		n := 1
		for n < min(len(entries), mostBatches) && near(entries[n].Now, entries[0].Now) {
			n++
		}
		if err := s.commitBackdated(entries[:n], now); err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

// near reports whether no order of two dates makes the log's time jump.
func near(a, b int64) bool { return max(a-b, b-a) < (10 * time.Second).Milliseconds() }

// commitBackdated commits some entries whose dates are near each other, in any order.
//
// A report has the date of its entry, so every release applies these alike: as a jump back of the log's time,
// after which searches do not trust the order of the dates, and a jump forward that keeps anything from expiring early.
// Two empty entries then make sure of both.
func (s *Store) commitBackdated(entries []archive.Command, now int64) error {
	var all errgroup.Group
	for _, entry := range entries {
		all.Go(func() error {
			applied, err := s.node.Commit(entry.Encode())
			if outcome, _ := applied.(archive.Outcome); len(outcome.Verdicts) == 0 || slices.Contains(outcome.Verdicts, archive.Unchecked) {
				return cmp.Or(err, consensus.ErrBehind)
			}
			return err
		})
	}
	if err := all.Wait(); err != nil || near(entries[0].Now, now) {
		return err
	}
	if _, err := s.node.Commit(archive.Command{Now: entries[0].Now - archive.Leap}.Encode()); err != nil {
		return err
	}
	_, err := s.commit(archive.Command{}, nil)
	return err
}

package reports

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/sys/durable"
)

// fullerFile is in the folder of a node that is shut by a loss, if another has more. It has that one's id.
const fullerFile = "FULLER"

// Explain also leaves the verdict where AcceptLoss will find it, since that can ask nobody.
func (s service) Explain(l consensus.Loss) error {
	c, own := s.store.config, s.store.node.Answer()
	behind := own.Last.Before(l.Best.Last) || own.Applied == 0 && own.AppliedAt.Before(l.Best.AppliedAt)
	behind = behind || own.Reach() < l.Best.Reach() // the best may have lost its log, or this one its state
	if path, best := filepath.Join(c.Dir, fullerFile), strconv.Itoa(l.Best.ID); l.Best.ID == c.ID || !behind {
		os.Remove(path)
	} else if named, _ := os.ReadFile(path); string(named) != best {
		durable.WriteFile(path, []byte(best)) // if the disk is full, the status still names it
	}
	s.store.recovered.Store(false)
	return s.machine.Explain(l)
}

// forgetLoss is for a node that has caught up.
func (s *Store) forgetLoss() {
	if !s.recovered.Swap(true) {
		os.Remove(filepath.Join(s.config.Dir, fullerFile))
	}
}

// Kept is what a folder had when its loss was accepted.
type Kept struct {
	// Reports counts the sealed too. Those that were acknowledged after Until may be missing.
	Reports int
	Until   time.Time
}

// AcceptLoss makes a stopped node's folder the start of a new cluster, with every report that it holds.
// It refuses one that is empty, or that is known to hold less than another.
func AcceptLoss(dir string, size int) (Kept, error) {
	empty := fmt.Errorf("%s holds no reports: use the folder of the coordinator that has the most, or restore a backup", dir)
	if err := consensus.CheckSize(size); err != nil {
		return Kept{}, err
	} else if !exists(dir, archiveFolder) || exists(dir, restoringFile) {
		return Kept{}, empty
	} else if best, err := os.ReadFile(filepath.Join(dir, fullerFile)); err == nil {
		return Kept{}, fmt.Errorf("coordinator %s had more than this one when they last spoke: use its folder. If that is gone too, delete %s", best, filepath.Join(dir, fullerFile))
	}
	d, err := openOffline(dir)
	if err != nil {
		return Kept{}, err
	}
	// It may have been refilling. And an entry that was never committed can be newer than reports that it missed.
	until := d.archive.State().Until
	err = d.Await(func() error {
		// Entries that were never committed do no harm: their senders were told neither yes nor no.
		for entry := range d.unapplied {
			if entry.Type == raft.LogCommand {
				machine{d}.Apply(entry)
			}
		}
		if d.HasFailed() {
			return errors.Join(d.Failure(), d.CloseDBs())
		} else if d.archive.State().Cluster == 0 {
			return errors.Join(empty, d.CloseDBs())
		}
		return errors.Join(d.refound(dir, size), d.CloseDBs())
	})
	state := d.archive.State()
	return Kept{int(state.Last - state.Expired), time.UnixMilli(until)}, err
}

// unapplied yields the entries that follow the state, as far as the log has them all.
func (d *disk) unapplied(yield func(*raft.Log) bool) {
	var entry raft.Log
	for index := d.archive.State().Applied + 1; d.log.GetLog(index, &entry) == nil && yield(&entry); {
		index++
	}
}

// Reach returns the last entry that AcceptLoss would keep, if the node stopped now.
func (s *Store) Reach() uint64 { return s.node.Answer().Reach() }

// Reach returns the last entry that AcceptLoss would keep of a stopped node's folder.
func Reach(dir string) (last uint64, _ error) {
	d, err := openOffline(dir)
	if err != nil {
		return 0, err
	}
	err = d.Await(func() error {
		last = d.archive.State().Applied
		for entry := range d.unapplied {
			last = entry.Index
		}
		return d.CloseDBs()
	})
	return last, err
}

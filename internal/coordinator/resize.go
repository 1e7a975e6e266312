package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/webhooks"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A change of size keeps one disk, as the loss of most does. It takes two things to tell them apart. The coordinator notes how it stopped:
// the others had become too few to commit without it, it had caught up, and they stopped before it did (farewell.go).
// And the operator says that the cluster has not run since, which no disk can show.

const (
	// lastOutFile is copied to resizedFile on the operator's word.
	lastOutFile, resizedFile = "last-out.json", "resized.json"
	countEvery               = 500 * time.Millisecond
)

// A lastOut says that its disk had all of a History, of so many Coordinators.
type lastOut struct {
	History      time.Duration `json:"history"`
	Coordinators int           `json:"coordinators"`
	// Roster and Store are the last entries that it had. They show a disk that has since lost writes, and a bad copy.
	Roster uint64 `json:"roster"`
	Store  uint64 `json:"store"`
	// Webhooks are the files of those that waited.
	Webhooks []string `json:"webhooks,omitempty"`
}

func inRoster(dir, file string) string { return filepath.Join(dir, cell.Folder, file) }

// KeepWhole marks a stopped coordinator's folder as having all that its cluster ever had.
func KeepWhole(dir string) error {
	text, err := os.ReadFile(inRoster(dir, lastOutFile))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not known to have everything, as its coordinator was not the last of a bare majority to stop, or had no room for the webhooks that wait. "+
			"Start the cluster as it was and begin again, or run `harborline reports accept-loss`", dir)
	} else if err != nil {
		return err
	}
	if err := isAsItStopped(dir, text); err != nil {
		return fmt.Errorf("%s is damaged: %w. Start the cluster as it was, which mends it from the others, and begin again", dir, err)
	}
	return durable.WriteFile(inRoster(dir, resizedFile), text)
}

func isAsItStopped(dir string, noted []byte) error {
	var last lastOut
	if err := json.Unmarshal(noted, &last); err != nil {
		return err
	}
	store, err := reports.Reach(dir)
	if err == nil && (store < last.Store || consensus.LogEnd(filepath.Join(dir, cell.Folder)) < last.Roster) {
		return errors.New("it has less than when its coordinator stopped")
	}
	return cmp.Or(err, webhooks.CheckFiles(filepath.Join(dir, webhookFolder), last.Webhooks))
}

// noteLastOut writes one as ctx ends, if that is true.
func (s *server) noteLastOut(ctx context.Context) {
	// It had all of the history whole at a time, when it and some peers were a bare majority.
	var whole time.Duration
	var at time.Time
	var peers uint8
	for more := true; more; more = wait.For(ctx, countEvery) {
		answered, now := s.group.Answered(), time.Now()
		if answered&^peers != 0 {
			whole = 0
		}
		if bits.OnesCount8(answered) != len(s.peers)/2 {
			continue
		} else if history := s.wholeHistory(ctx); history != 0 {
			whole, at, peers = history, now, answered
		}
	}
	defer s.sayFarewell(peers)
	if sound := !s.group.Stopped() && s.store.IsOpen(); whole == 0 || !sound {
		return
	} else if !s.farewells.vouch(peers, s.id, at) || s.group.Answering() != 0 {
		s.log.Info("this folder will not do for a change of size, since the others may have gone on without it")
		return
	}
	text, _ := json.Marshal(lastOut{whole, len(s.peers), s.group.Reach(), s.store.Reach(), s.hooks.Held()})
	if err := durable.WriteFile(inRoster(s.dir, lastOutFile), text); err != nil {
		s.log.Warn("a change of size from this folder would be taken for a loss", "err", err)
	}
}

// wholeHistory returns the roster's, if this coordinator has all of it, all of the store and every webhook that waits, or else 0.
func (s *server) wholeHistory(ctx context.Context) time.Duration {
	if c, settled := s.progress(0); !settled || s.group.Err() != nil {
		return 0
	} else if s.cell.CatchUp(ctx) == nil && s.store.HasAll(ctx) && s.hooks.HasAll(ctx) {
		return c.Roster
	}
	return 0
}

// resizedFrom returns the history that this disk has all of, if the cluster has just changed size, or else 0.
func (s *server) resizedFrom() time.Duration {
	os.Remove(inRoster(s.dir, lastOutFile))
	var last lastOut
	text, _ := os.ReadFile(inRoster(s.dir, resizedFile))
	if json.Unmarshal(text, &last) == nil && last.Coordinators != len(s.peers) {
		return last.History
	}
	os.Remove(inRoster(s.dir, resizedFile))
	return 0
}

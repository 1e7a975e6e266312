package coordinator

import (
	"context"
	"encoding/json"
	"math/bits"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A change of size keeps one disk, as the loss of most does. The two are told apart by how that coordinator stopped:
// the others had become too few to commit without it, it had caught up, and it was the last to go.

const (
	lastOutFile = "last-out.json"
	countEvery  = 250 * time.Millisecond
	// resizeWithin keeps an old copy of a folder from passing for the whole.
	resizeWithin = 6 * time.Hour
)

// A lastOut says that its disk had all of a History, of so many Coordinators, At some date.
type lastOut struct {
	History      time.Duration `json:"history"`
	Coordinators int           `json:"coordinators"`
	At           time.Time     `json:"at"`
}

func (s *server) lastOutPath() string { return filepath.Join(s.dir, rosterFolder, lastOutFile) }

// noteLastOut writes one as ctx ends, if that is true.
func (s *server) noteLastOut(ctx context.Context) {
	var whole time.Duration
	var peers uint8
	for more := true; more; more = wait.For(ctx, countEvery) {
		were := peers
		if peers = s.group.Answering(); peers&^were != 0 {
			whole = 0
		}
		if whole == 0 && bits.OnesCount8(peers) == len(s.peers)/2 {
			whole = s.wholeHistory(ctx)
		}
	}
	if sound := !s.group.Stopped() && s.store.IsOpen(); whole == 0 || !sound || s.group.Answering() != 0 {
		return
	}
	text, _ := json.Marshal(lastOut{whole, len(s.peers), s.lobby.date()})
	if err := durable.WriteFile(s.lastOutPath(), text); err != nil {
		s.log.Warn("a change of size from this folder would be taken for a loss", "err", err)
	}
}

// wholeHistory returns the roster's, if this coordinator has all of it and all of the store, or else 0.
func (s *server) wholeHistory(ctx context.Context) time.Duration {
	if c, settled := s.progress(0); !settled || s.group.Err() != nil {
		return 0
	} else if s.catchUp(ctx) == nil && s.store.HasAll(ctx) {
		return c.roster
	}
	return 0
}

// resizedFrom returns the history that this disk has all of, if the cluster has just changed size, or else 0.
func (s *server) resizedFrom() time.Duration {
	var last lastOut
	text, _ := os.ReadFile(s.lastOutPath())
	if json.Unmarshal(text, &last) == nil && last.Coordinators != len(s.peers) && s.lobby.date().Sub(last.At).Abs() < resizeWithin {
		return last.History
	}
	os.Remove(s.lastOutPath())
	return 0
}

package reports

import (
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/durable"
)

// memoFile has what a node has seen of the world outside the log, which it could not find out again after a restart.
const memoFile = "memo.json"

// A memo's dates are in Unix milliseconds.
type memo struct {
	mu sync.Mutex
	// Current is when the node last ran, if it then knew of every report that was sealed.
	Current int64 `json:"current,omitempty"`
	// Sure is the last date that it is sure has come, as of sureAt. born is the latest that a report has shown since.
	Sure   int64 `json:"sure,omitempty"`
	sureAt time.Time
	born   int64
	// Beside are the clusters that it has seen at work in the bucket's folder, ahead of its own.
	Beside []uint64 `json:"beside,omitempty"`
}

// load takes a file that is missing or damaged for an empty one.
func (m *memo) load(dir string) {
	text, _ := os.ReadFile(filepath.Join(dir, memoFile))
	json.Unmarshal(text, m)
	m.sureAt = time.Now()
}

func (m *memo) with(use func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	use()
}

func (s *Store) keepMemo() {
	for pause, leapt := watchEvery/4, false; s.sleep(pause); {
		if pause = watchEvery / 4; s.node.Unready() != nil {
			continue
		}
		leap := time.Duration(s.unsure()) * time.Millisecond
		if leap > 0 && !leapt && s.config.Bucket == nil {
			s.config.Log.Warn("the date has leapt forward; that expires nothing until a new report bears it out", "by", leap.Round(time.Minute))
		}
		s.saveMemo()
		pause, leapt = s.surveyPause(), leap > 0
	}
}

func (s *Store) saveMemo() {
	var text []byte
	now, _ := s.peers.Calendar.Times(s.config.Retention)
	s.memo.with(func() {
		if s.memo.Current = 0; s.config.Bucket != nil && s.accounts.Load().lackNothing() {
			s.memo.Current = now
		}
		text, _ = json.Marshal(&s.memo)
	})
	durable.WriteFile(filepath.Join(s.config.Dir, memoFile), text) // or the next time
}

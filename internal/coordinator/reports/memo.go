package reports

import (
	"encoding/json"
	"os"
	"path/filepath"
	"sync"

	"github.com/harborline/harborline/internal/sys/durable"
)

// memoFile has what a node has seen of the world outside the log, which it could not find out again after a restart.
const memoFile = "memo.json"

// A memo's dates are in Unix milliseconds.
type memo struct {
	mu sync.Mutex
	// Current is when the node last ran, if it then knew of every report that was sealed.
	Current int64 `json:"current,omitempty"`
	// Beside are the clusters that it has seen at work in the bucket's folder, ahead of its own.
	Beside []uint64 `json:"beside,omitempty"`
}

// load takes a file that is missing or damaged for an empty one.
func (m *memo) load(dir string) {
	text, _ := os.ReadFile(filepath.Join(dir, memoFile))
	json.Unmarshal(text, m)
}

func (m *memo) with(use func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	use()
}

func (s *Store) keepMemo() {
	for pause := watchEvery / 4; s.sleep(pause); {
		if pause = watchEvery / 4; s.node.Unready() == nil {
			s.saveMemo()
			pause = s.surveyPause()
		}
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

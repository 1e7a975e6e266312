package reports

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/durable"
)

// memoFile has what a node has seen of the world outside the log, which it could not find out again after a restart.
const memoFile = "memo.json"

// A memo's dates are in Unix milliseconds.
type memo struct {
	mu, saving sync.Mutex
	// stopped is what Current was when the memo was loaded.
	stopped int64
	loaded  time.Time
	// Current is when the node last ran, if it then knew of every report that was sealed.
	Current int64 `json:"current,omitempty"`
	// Sure is the last date that it is sure has come, as of sureAt. born is the latest that a report has shown since.
	Sure   int64 `json:"sure,omitempty"`
	sureAt time.Time
	born   int64
	// Beside are the clusters that it has seen at work in the bucket's folder, ahead of its own.
	Beside []uint64 `json:"beside,omitempty"`
	// Marks are how far each cluster had got there when this node first Looked, by the storage's clock, as one of the cluster Looker.
	Marks  map[uint64]mark `json:"marks,omitempty"`
	Looker uint64          `json:"looker,omitempty"`
	Looked int64           `json:"looked,omitempty"`
}

// load takes a file that is missing or damaged for an empty one.
func (m *memo) load(dir string) {
	text, _ := os.ReadFile(filepath.Join(dir, memoFile))
	json.Unmarshal(text, m)
	m.sureAt, m.loaded, m.stopped = time.Now(), time.Now(), m.Current
}

// startMemo is for a restored folder, which is sure of no date after its log's.
func startMemo(dir string, sure int64) error {
	if exists(dir, memoFile) {
		return nil
	}
	text, _ := json.Marshal(&memo{Sure: sure})
	return durable.WriteFile(filepath.Join(dir, memoFile), text)
}

func (m *memo) with(use func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	use()
}

func (m *memo) beside() (clusters []uint64) {
	m.with(func() { clusters = slices.Clone(m.Beside) })
	return clusters
}

func (m *memo) looked() (date int64) {
	m.with(func() { date = m.Looked })
	return date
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
	s.memo.saving.Lock()
	defer s.memo.saving.Unlock()
	var text []byte
	now, _ := s.peers.Calendar.Times(s.config.Retention)
	s.memo.with(func() {
		if s.memo.Current = 0; s.config.Bucket != nil && s.lacksNothing() {
			s.memo.Current = now
		}
		text, _ = json.Marshal(&s.memo)
	})
	durable.WriteFile(filepath.Join(s.config.Dir, memoFile), text) // or the next time
}

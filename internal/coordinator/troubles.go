package coordinator

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// troubleLife is several rounds of whatever notes a trouble, so that it is listed without a break while it lasts.
	troubleLife = 3 * time.Second
	// mostTroubles bounds the status. The rest are listed as these are mended.
	mostTroubles = 100
)

// troubles are what an operator must mend, though the coordinator carries on. The status lists each until it stops being noted.
type troubles struct {
	log *slog.Logger
	// knocks find the relays that are in trouble.
	knocks knocks

	mu      sync.Mutex
	current map[string]trouble // by subject
}

type trouble struct {
	text  string
	noted time.Time
}

func newTroubles(log *slog.Logger) *troubles {
	return &troubles{log: log, knocks: knocks{last: map[entrance]knocked{}}, current: map[string]trouble{}}
}

func (t *troubles) note(subject, text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire()
	old, known := t.current[subject]
	if !known && len(t.current) >= mostTroubles {
		return
	}
	if old.text != text {
		t.log.Warn(text)
	}
	t.current[subject] = trouble{text, time.Now()}
}

func (t *troubles) mended(subject string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.current, subject)
}

func (t *troubles) list() (texts []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire()
	for _, each := range t.current {
		texts = append(texts, each.text)
	}
	slices.Sort(texts)
	return texts
}

func (t *troubles) expire() {
	maps.DeleteFunc(t.current, func(_ string, each trouble) bool { return time.Since(each.noted) > troubleLife })
}

package caller

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/audit/api"
	"github.com/harborline/harborline/audit/diary"
)

// A Room is one voice call, of which only who heard whom is kept.
type Room struct {
	Cluster   *api.Cluster
	Dir, Name string

	mu    sync.Mutex
	heard map[[2]string]time.Duration
}

// Join has a party talk until ctx ends, and then vanish with no hang-up.
func (r *Room) Join(ctx context.Context, party, token string) {
	call, err := harborline.Join(ctx, r.Cluster.URL(), token, harborline.Options{Region: "east", Outbox: filepath.Join(r.Dir, "outbox", r.Name, party)})
	if err != nil {
		return
	}
	go talk(ctx, call, func(f harborline.Frame) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.heard == nil {
			r.heard = map[[2]string]time.Duration{}
		}
		r.heard[[2]string{f.From, party}] = diary.Now()
	})
}

// Heard is when one party's sound last played at another, or 0 if it never has.
func (r *Room) Heard(from, to string) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heard[[2]string{from, to}]
}

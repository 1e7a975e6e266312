package caller

import (
	"context"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/audit/api"
	"github.com/harborline/harborline/audit/diary"
)

// Overstay keeps two parties, old0 and old1, in a call until their tokens have long expired, and then has new0 and new1 dial it.
// If sameVisit, the new tokens say that the visit began before that. It returns who heard whom from then on, as "from>to".
func Overstay(cluster *api.Cluster, dir, name string, sameVisit bool) map[string]bool {
	const life, grace, watch = 4 * time.Second, 10 * time.Second, 10 * time.Second
	ctx, stop := context.WithCancel(context.Background())
	var (
		talking sync.WaitGroup
		mu      sync.Mutex
		heard   = map[string]bool{}
		since   time.Time
	)
	if sameVisit {
		since = time.Now()
	}
	met := diary.Now() + life + grace + 3*time.Second
	join := func(party, token string) {
		call, err := harborline.Join(ctx, cluster.URL(), token, harborline.Options{Region: "east", Outbox: filepath.Join(dir, "outbox", name, party)})
		if err != nil {
			return
		}
		talking.Go(func() {
			talk(ctx, call, func(f harborline.Frame) {
				mu.Lock()
				defer mu.Unlock()
				heard[f.From+">"+party] = diary.Now() > met
			})
		})
	}
	for _, party := range []string{"old0", "old1"} {
		join(party, cluster.Token(name, party, life))
	}
	diary.SleepUntil(ctx, met)
	for _, party := range []string{"new0", "new1"} {
		join(party, cluster.TokenSince(name, party, time.Hour, since))
	}
	time.Sleep(watch)
	stop()
	talking.Wait()
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(heard)
}

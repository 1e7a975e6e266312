package webhooks

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// restore puts what a backup would hold in a folder.
func (r *rig) restore(from *Sender, dir string) {
	err := from.Files(r.Context(), func(name string, text []byte) bool { return os.WriteFile(filepath.Join(dir, name), text, 0o600) == nil })
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) startThree(change func(*Config)) (stops [3]func()) {
	for id := range stops {
		c := r.node(id)
		change(&c)
		_, stops[id] = r.startWith(c)
	}
	return stops
}

func asUsual(*Config) {}

// replaceDisks gives each coordinator in turn an empty one.
func (r *rig) replaceDisks(stops [3]func()) {
	for id, stop := range stops {
		stop()
		r.locked(func() { r.term, r.leads = r.term+1, (id+1)%len(stops) })
		r.startWith(r.node(id))
		time.Sleep(3 * time.Second)
	}
}

func (r *rig) lostNothing() {
	r.Helper()
	time.Sleep(3 * time.Second)
	for id, s := range r.nodes {
		if files, _ := os.ReadDir(s.config.Dir); len(files)+len(r.lost) > 0 || s.Trouble() != nil {
			r.Errorf("coordinator %d has %d files, and says %v. The notices are %+v", id, len(files), s.Trouble(), r.lost)
		}
	}
}

func TestEventsOutlastTheOutboxAndEveryDisk(t *testing.T) {
	for _, status := range []int{refused, hang} {
		t.Run("", func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.refuse(status, all)
				stops := r.startThree(asUsual)
				count := r.flood(15)
				r.replaceDisks(stops)
				r.recover()
				r.hasGot(count, 2*lastRetry)
				r.lostNothing()
			})
		})
	}
}

func TestWhatTheDisksCannotHoldIsToldOfAndIsATrouble(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		stops := r.startThree(func(c *Config) { c.HasRoom = func() bool { return c.ID == 0 } })
		began := time.Now()
		r.flood(8)
		time.Sleep(lastRetry)
		r.replaceDisks(stops)
		r.recover()
		r.hasGot(smallOutbox, 2*lastRetry)
		if r.hasLost(began, began.Add(3*time.Second)); r.lost[0].From.Before(began) || r.nodes[1].Trouble() == nil {
			r.Errorf("the notice is %+v, and the trouble %v", r.lost[0], r.nodes[1].Trouble())
		}
	})
}

func TestAReportsWebhookOutlastsItsRetention(t *testing.T) {
	simulate(t, func(r *rig) {
		r.config.Retention = 10 * time.Second
		r.refuse(refused, all)
		r.startThree(asUsual)
		r.file(10)
		time.Sleep(r.config.Retention)
		r.locked(func() { r.store.Expired, r.answer = r.store.Last, nil })
		r.hasGot(10, lastRetry)
		r.lostNothing()
	})
}

func TestARestoredCoordinatorsFilesAreCopiedAndAreInAnyBackup(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		s, stop := r.start()
		r.tell("p", 10, "")
		stop()
		stops := r.startThree(func(c *Config) {
			if c.ID == 0 {
				r.restore(s, c.Dir)
				r.events, r.last, r.delivered.Progress = nil, 0, nil
			}
		})
		next := r.TempDir()
		r.restore(r.nodes[2], next)
		if files, _ := os.ReadDir(next); len(files) != 1 {
			r.Errorf("the next backup has %d files", len(files))
		}
		time.Sleep(2 * watchEvery)
		r.replaceDisks(stops)
		r.recover()
		r.hasGot(10, lastRetry)
		r.lostNothing()
	})
}

func TestADamagedFileIsReadFromAnotherDisk(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		r.startThree(asUsual)
		count := r.flood(6)
		for _, s := range r.nodes[:2] {
			for _, name := range s.spool.list() {
				os.Truncate(filepath.Join(s.config.Dir, name), 100)
			}
		}
		r.locked(func() { r.term++ })
		time.Sleep(time.Second)
		r.recover()
		r.hasGot(count, 2*lastRetry)
		r.lostNothing()
	})
}

func TestPositionsThatARestoreLeftUnusedAreNoLoss(t *testing.T) {
	simulate(t, func(r *rig) {
		r.config.Reports = func(ctx context.Context, after archive.Position) (archive.Page, error) {
			return r.page(ctx, max(after, 5))
		}
		r.store.Untold = 1
		r.file(10)
		r.startThree(asUsual)
		r.hasGot(5, time.Second)
		r.lostNothing()
	})
}

func TestACoordinatorWithNoRoomForTheFilesIsReadyButDoesNotHaveThemAll(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		stops := r.startThree(func(c *Config) { c.HasRoom = func() bool { return c.ID != 2 } })
		r.flood(6)
		time.Sleep(heardFor)
		stops[0]()
		if sound, full := r.nodes[1], r.nodes[2]; !sound.HasAll(r.Context()) || full.HasAll(r.Context()) || full.Unready() != nil {
			r.Errorf("the one with room lacks %q, and the other %q", sound.lacking(), full.lacking())
		}
		if stops[2](); r.nodes[1].HasAll(r.Context()) {
			r.Error("one that is alone is sure that it has all")
		}
	})
}

func TestAnEmptiedCoordinatorIsReadyOnlyOnceItHasEveryFile(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		stops := r.startThree(asUsual)
		r.flood(6)
		stops[2]()
		slow := r.node(2)
		slow.Ask = func(ctx context.Context, id int, q Question) (Answer, error) {
			time.Sleep(time.Second)
			return r.ask(ctx, id, q)
		}
		s, _ := r.startWith(slow)
		for s.Unready() != nil {
			time.Sleep(outboxEvery)
		}
		if has, want := len(s.spool.list()), len(r.nodes[0].spool.list()); has != want || want == 0 {
			r.Errorf("it is ready with %d files of %d", has, want)
		}
	})
}

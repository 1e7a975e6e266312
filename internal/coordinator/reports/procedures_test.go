package reports

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
	"github.com/harborline/harborline/internal/proving/s3test"
)

var procedureSeeds = flag.Uint64("procedures", 10, "how many sequences of the operator's procedures to draw")

// An operator does what the manual allows, in any order, to a cluster whose bucket fails now and then.
type operator struct {
	*rig
	random  *rand.Rand
	storage *s3test.Storage
	made    int
	// held are the reports that the cluster must have, and filed those of each file that there has been.
	held  map[string]bool
	filed map[string][]string
	// lost puts back each file that is missing or corrupt.
	lost map[string]func()
	// pasts are the backups and snapshots. Each takes the cluster back to itself.
	pasts  []func()
	backup []byte
	// free is the room on each disk.
	free [3]atomic.Uint64
}

var steps = map[string]func(*operator){
	"back up": (*operator).takeBackup, "take snapshots": (*operator).takeSnapshots, "go back": (*operator).goBack, "go back again": (*operator).goBack,
	"resize": (*operator).resize, "lose a disk": (*operator).loseDisk, "lose a file": (*operator).loseFile, "start a trial": (*operator).startTrial,
}

func TestNoSequenceOfProceduresAndFaultsLosesAReportThatHasASoundCopy(t *testing.T) {
	eachOperator(t, *procedureSeeds, func(t *testing.T, o *operator) {
		o.layOut(t)
		o.start(o.all()...)
		o.draw(steps)
	})
}

func eachOperator(t *testing.T, seeds uint64, test func(*testing.T, *operator)) {
	need.TimeOrCI(t)
	t.Parallel()
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, &operator{random: rand.New(rand.NewPCG(seed, 46)), storage: s3test.Start(t, nil), held: map[string]bool{}, filed: map[string][]string{}, lost: map[string]func(){}})
		})
	}
}

func (o *operator) draw(steps map[string]func(*operator)) {
	o.takeBackup()
	for range 7 {
		o.store(0)
		if o.random.IntN(3) > 0 {
			o.sealsAll()
		}
		name := pick(o.random, slices.Sorted(maps.Keys(steps)))
		o.t.Log(name)
		steps[name](o)
		o.check()
	}
	for _, putBack := range o.lost {
		putBack()
	}
	o.settles()
	o.acked = slices.Collect(maps.Keys(o.held))
	o.reads(0, o.acked...)
	o.haveAll(o.all()...)
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (o *operator) all() []int { return []int{0, 1, 2}[:len(o.stores)] }

func (o *operator) layOut(t *testing.T) { o.layOutOf(t, pick(o.random, []int{1, 3})) }

func (o *operator) layOutOf(t *testing.T, size int) {
	next := newRig(t, size)
	o.rig, next.bodies = next, cmp.Or(o.rig, next).bodies
	o.useStorage(o.storage, 100*365*24*time.Hour) // the releases' data must not expire
	for i := range size {
		o.free[i].Store(1 << 40)
		o.configs[i].FS = gaugedFS{vfs.Default, &o.free[i]}
	}
}

// store has a node acknowledge new reports, and one that a party may have filed before.
func (o *operator) store(i int) {
	o.made += 2
	for _, n := range []int{o.made - 2, o.made - 1, o.random.IntN(o.made)} {
		if id := fmt.Sprintf("call%d/%d", n%3, n); !o.inLostFile(id) {
			o.eventually(func(ctx context.Context) error { _, err := o.node(i).Submit(ctx, submission(id)); return err })
			o.held[id] = true
		}
	}
}

func (o *operator) inLostFile(id string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(o.lost)), func(name string) bool { return slices.Contains(o.filed[name], id) })
}

// readFiles notes what has been sealed, which no procedure may lose.
func (o *operator) readFiles() {
	o.eventually(func(ctx context.Context) error {
		survey, err := o.configs[0].Bucket.Survey(ctx)
		for name, e := range survey.Entries {
			if err == nil && o.filed[name] == nil {
				_, err = o.configs[0].Bucket.Inspect(ctx, e.Name, func(run []archive.Record) error {
					for _, r := range run {
						o.filed[name] = append(o.filed[name], r.ID)
					}
					return nil
				})
			}
		}
		return err
	})
	for _, id := range slices.Concat(slices.Collect(maps.Values(o.filed))...) {
		o.held[id] = true
	}
}

func (o *operator) check() {
	for _, i := range o.all() {
		for id := range o.held {
			if o.inLostFile(id) {
				o.doubts(i, id)
			} else {
				o.reads(i, id)
			}
		}
	}
	o.storage.Harm(nil)
}

// startFounded starts a cluster from node 0's folder, while a few of the bucket's answers are a proxy's.
func (o *operator) startFounded() {
	o.endLeases()
	fault, from := s3test.Impostors[pick(o.random, slices.Sorted(maps.Keys(s3test.Impostors)))], o.random.Int32N(12)
	var asked atomic.Int32
	o.storage.Harm(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if n := asked.Add(1); from < n && n <= from+4 && r.Method == http.MethodGet {
			fault(w, r, next)
		} else {
			next.ServeHTTP(w, r)
		}
	})
	o.eventually(func(ctx context.Context) error { return AdoptFiles(ctx, o.configs[0]) })
	o.start(o.all()...)
}

func (o *operator) takeBackup() {
	backup, held := o.backUp(), maps.Clone(o.held)
	o.backup, o.pasts = backup, append(o.pasts, func() {
		o.layOut(o.t)
		o.held = maps.Clone(held)
		o.readFiles()
		_, err := Restore(o.configs[0].Dir, len(o.stores), bytes.NewReader(backup))
		o.must(err)
		o.startFounded()
	})
}

func (o *operator) takeSnapshots() {
	o.stop(o.all()...)
	then, held := o.rig, maps.Clone(o.held)
	var images []func()
	for _, c := range o.configs {
		images = append(images, nodetest.Image(o.t, c.Dir))
	}
	o.start(o.all()...)
	o.pasts = append(o.pasts, func() {
		o.rig, o.held = then, maps.Clone(held)
		o.readFiles()
		o.wipe(o.all()...)
		for _, putBack := range images {
			putBack()
		}
		o.start(o.all()...)
	})
}

func (o *operator) goBack() {
	o.stop(o.all()...)
	pick(o.random, o.pasts)()
}

func (o *operator) resize() {
	o.eventually(o.node(0).current)
	o.stop(o.all()...)
	kept := o.configs[0].Dir
	o.layOut(o.t)
	o.must(os.Rename(kept, o.configs[0].Dir))
	_, err := AcceptLoss(o.configs[0].Dir, len(o.stores))
	o.must(err)
	o.startFounded()
}

func (o *operator) loseDisk() {
	if i := pick(o.random, o.all()); len(o.stores) > 1 {
		o.areCurrent()
		o.wipe(i)
		o.start(i)
	}
}

// fillDisk has the others go on meanwhile. The full one may be restarted before it gets room.
func (o *operator) fillDisk() {
	o.areCurrent()
	i := pick(o.random, o.all())
	defer o.free[i].Store(o.free[i].Swap(0))
	if o.says(i, "no space left"); len(o.stores) > 1 {
		o.store((i + 1) % len(o.stores))
	}
	if o.random.IntN(2) == 0 {
		o.stop(i)
		o.start(i)
		o.says(i, "no space left")
	}
}

// areCurrent waits until a bad disk would be the only one.
func (o *operator) areCurrent() {
	for _, i := range o.all() {
		o.eventually(o.node(i).current)
	}
}

func (o *operator) loseFile() {
	o.sealsAll()
	o.readFiles()
	name, corrupt := pick(o.random, slices.Sorted(maps.Keys(o.filed))), o.random.IntN(2) == 0
	if o.lost[name] == nil {
		if o.lost[name] = lose(o.storage, name); corrupt {
			o.storage.Write(name, []byte("PAR1"))
		}
	}
}

func (o *operator) startTrial() {
	trial := o.trialOf(o.storage, o.backup)
	trial.expiresAll()
	trial.sweep()
	trial.stop(0)
}

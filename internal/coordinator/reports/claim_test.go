package reports

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/proving/s3test"
)

func TestAnOperatorCanGiveUpLostFilesAsTheStatusSays(t *testing.T) {
	r, storage, backup := threeFiles(t)
	files := storage.Files()
	lose(storage, files[0], indexOf(files[0]), files[2], indexOf(files[2]))
	r.restoreAlone(backup)
	r.eventually(func(ctx context.Context) error {
		err := r.node(0).Incomplete(ctx)
		if named := regexp.MustCompile(`empty object named (\S+)`).FindStringSubmatch(fmt.Sprint(err)); named != nil {
			storage.Write(named[1], []byte("\n"))
		}
		return err
	})
	r.acked = r.acked[1:2]
	r.settles()
	r.answersAsEver(0)
}

func TestAClaimRunsOutOnlyWhileItIsWatchedAndNeverForATrial(t *testing.T) {
	r, storage := unsealed(t)
	r.stop(0)
	r.useStorage(storage, time.Hour)
	r.start(0)
	s := r.node(r.leader())
	r.eventually(s.Incomplete)
	const hour = 3600_000
	now, live := s.config.Bucket.Now(), s.disk.archive.State().Cluster^1
	for _, c := range []struct {
		watchedFor, firstSeen int64
		free                  bool
	}{{3 * hour, 3 * hour, true}, {1000, 3 * hour, false}, {9 * hour, 9 * hour, false}} {
		k := &keeper{Store: s, watching: now - c.watchedFor}
		k.memo.with(func() { k.memo.Marks = nil })
		for _, age := range []int64{c.firstSeen, 3 * hour} {
			k.survey.Claims = map[uint64]sealed.Claim{live: {Renewed: now - age, Lease: 2 * hour}}
			k.watchClaims()
		}
		if free, _ := k.folderIsFree(); free != c.free {
			t.Errorf("%+v: free is %v", c, free)
		}
	}
}

// The claim of the cluster that all came from ran out a moment ago. The heir has waited since it was last renewed, and the others for half as long.
func TestATrialThatBeganInAnHeirsWaitDoesNotRaceItForTheFolder(t *testing.T) {
	const hour, moment = 3600_000, 60_000 // the storage tells its time only to a second
	for who, c := range map[string]struct {
		mark               uint64
		age                int64
		told, sealed, free bool
	}{
		"the heir":                          {mark: restoredMark, age: 2*hour + moment, free: true},
		"the trial":                         {mark: restoredMark, age: hour},
		"one that is told that it may":      {mark: restoredMark, age: hour, told: true, free: true},
		"one that was upgraded in place":    {age: hour, free: true},
		"the same, with the mark by chance": {mark: restoredMark, age: hour, sealed: true, free: true},
	} {
		t.Run(who, func(t *testing.T) {
			r, storage := unsealed(t)
			own, earlier := 7<<lineageBits|c.mark, uint64(7<<lineageBits|1)
			r.wipe(0)
			d, err := openOffline(r.configs[0].Dir)
			r.must(err)
			r.must(errors.Join(d.foundAs(own, 1), d.CloseDBs()))
			r.useStorage(storage, time.Hour)
			r.start(0)
			s := r.node(r.leader())
			r.eventually(s.Incomplete)
			alone := &Store{config: s.config, disk: s.disk, node: s.node, peers: s.peers} // with a memo that the running keeper does not share
			alone.accounts.Store(s.unknown())
			now, survey := s.config.Bucket.Now(), sealed.Merge()
			survey.Claims[earlier] = sealed.Claim{Renewed: now - 2*hour - moment, Lease: 2 * hour}
			if c.sealed {
				survey.Entries["file"] = sealed.Entry{Name: sealed.Name{Cluster: own, First: 1}}
			}
			for _, watchedFor := range []int64{c.age, hour / 2} { // it is restarted
				k := &keeper{Store: alone, watching: now - watchedFor, survey: survey}
				survey.GivenUp[k.goneName(earlier)] = c.told
				if free, err := k.folderIsFree(); free != c.free || err != nil {
					t.Errorf("free is %v: %v", free, err)
				}
			}
		})
	}
}

func TestOnlyAClusterThatMayBeATrialKeepsAnEarlierReleasesFilesPastItsRetention(t *testing.T) {
	t.Parallel()
	for _, mark := range []uint64{restoredMark, 0} {
		t.Run(fmt.Sprint(mark), func(t *testing.T) {
			r, storage := unsealed(t)
			r.wipe(0)
			d, err := openOffline(r.configs[0].Dir)
			r.must(err)
			r.must(d.foundAs(7<<lineageBits|mark, 1))
			r.must(d.CloseDBs())
			r.useStorage(storage, time.Hour)
			draft := sealed.NewDraft()
			r.must(draft.Add(archive.Record{Position: 1, Stored: time.Now().Add(-72 * time.Hour).UnixMilli(), ID: "call/a", Body: []byte("{}")}))
			_, err = r.configs[0].Bucket.Put(t.Context(), draft, 7<<lineageBits|1)
			r.must(err)
			r.start(0)
			r.sweep()
			if kept := len(storage.Files()) > 0; kept != (mark != 0) {
				t.Errorf("kept: %v", kept)
			}
		})
	}
}

// doAsStatusSays makes the object that node 0's status names.
func (r *rig) doAsStatusSays(storage *s3test.Storage) {
	r.t.Helper()
	r.eventually(func(context.Context) error {
		why := r.node(0).Status().Storage
		named := regexp.MustCompile(`empty object named (\S+)`).FindStringSubmatch(fmt.Sprint(why))
		if named == nil {
			return fmt.Errorf("the status names no object: %v", why)
		}
		storage.Write(named[1], []byte("\n"))
		return nil
	})
}

// findsFolderFree is what a keeper of node 0 would make of the folder, after watching it for long.
func (r *rig) findsFolderFree() bool {
	k := r.node(r.leader()).newKeeper()
	r.eventually(func(context.Context) error { k.watching = 1; return k.account() })
	free, _ := k.folderIsFree()
	return free
}

func TestATrialThatHasSeenTheLiveClusterSealsOnlyOnceItIsToldThatThatIsGone(t *testing.T) {
	r, storage, backup := threeFiles(t)
	trial := r.trialOf(storage, backup)
	trial.tellsOfStorage(0, "only reads")
	r.stop(0)
	trial.savesInMemo("beside")
	trial.stop(0)
	trial.endLeases()
	trial.useStorage(storage, time.Hour)
	trial.start(0)
	if trial.findsFolderFree() {
		t.Fatal("it would take the folder")
	}
	trial.doAsStatusSays(storage)
	trial.acknowledgesSoon(0)
	trial.sealsAll()
}

func TestAFileThatIsPutBackIsNoSignThatItsClusterRuns(t *testing.T) {
	r, storage, backup := threeFiles(t)
	files := storage.Files()
	r.restoreAlone(backup)
	r.submit(0, 1)
	r.sealsAll()
	lose(storage, files...)()
	if !r.findsFolderFree() {
		t.Error("sealing stops")
	}
}

func TestFilesThatOutliveAShortenedRetentionAreToldOfAndGoAsTheStatusSays(t *testing.T) {
	r, storage, backup := threeFiles(t)
	r.restoreAlone(backup)
	r.submit(0, 1)
	r.sealsAll()
	for id := range 2 { // as after a restart of each in turn
		r.node(0).peers.Calendar.Hear(1+id, time.Now(), 3*time.Second, 0)
	}
	for _, left := range []int{3, 0} {
		r.eventually(func(context.Context) error {
			if files := storage.Files(); len(files) != left {
				return fmt.Errorf("the bucket has %q", files)
			}
			return nil
		})
		if left > 0 {
			r.doAsStatusSays(storage)
		}
	}
}

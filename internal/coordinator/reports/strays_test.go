package reports

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/proving/need"
)

// plant writes a file of one report of some age, as a cluster that makes no claim would seal it.
func (r *rig) plant(cluster uint64, at archive.Position, age time.Duration) (id, file string) {
	r.t.Helper()
	id, draft := fmt.Sprint("planted/", at), sealed.NewDraft()
	r.must(draft.Add(archive.Record{Position: at, Stored: time.Now().Add(-age).UnixMilli(), ID: id, Body: []byte(id)}))
	f, err := r.configs[0].Bucket.Put(r.t.Context(), draft, cluster)
	r.must(err)
	return id, f.Name
}

func (r *rig) cluster() uint64 { return r.node(r.leader()).disk.archive.State().Cluster }

// outvote has node 0 hear of two clocks that are ahead of its own.
func (r *rig) outvote(ahead time.Duration) {
	for id := range 2 {
		r.node(0).peers.Calendar.Hear(1+id, time.Now().Add(ahead), r.configs[0].Retention, 0)
	}
}

func TestATrialThatSeesANewFileOfAClusterWithNoClaimNeverTakesTheFolder(t *testing.T) {
	r, storage := unsealed(t)
	live := r.cluster() ^ 1
	r.stop(0)
	r.useStorage(storage, time.Hour)
	r.configs[0].SealAfter = time.Hour
	_, first := r.plant(live, 1, 50*time.Minute)
	r.start(0)
	r.findsFolderFree()
	lose(storage, first)()
	if r.findsFolderFree(); len(r.node(0).memo.beside()) > 0 {
		t.Error("a file that was put back passes for work")
	}
	r.stop(0)
	r.plant(live, 2, 40*time.Minute)
	r.configs[0].SealAfter = time.Second
	r.start(0)
	r.tellsOfStorage(0, "gone for good")
}

func TestANodeWhoseClockIsBehindAtItsStartTakesNoRivalOfALostFile(t *testing.T) {
	const behind = 48 * time.Hour
	r, storage, _ := threeFiles(t)
	own := r.cluster()
	r.stop(0)
	id, lost := r.plant(own, 4, -behind+time.Minute)
	r.plant(own, 5, -behind+time.Second)
	lose(storage, lost, indexOf(lost))
	r.start(0)
	r.outvote(behind)
	r.tellsOfStorage(0, "missing")
	r.takesNoRival(id, time.Now().Add(behind-2*time.Minute))
}

func TestFilesFromBeforeANodesStartAreNoSignOfWorkThoughItsClockWasBehind(t *testing.T) {
	r, storage, _ := threeFiles(t)
	earlier := r.cluster() ^ 1
	r.wipe(0)
	d, err := openOffline(r.configs[0].Dir)
	r.must(err)
	r.must(d.foundAs(earlier^2, 1))
	r.must(d.CloseDBs())
	_, file := r.plant(earlier, 4, -48*time.Hour)
	r.must(r.configs[0].Bucket.Claim(t.Context(), earlier, sealed.Claim{Since: 1, Renewed: 1, File: file}))
	r.endLeases()
	r.useStorage(storage, time.Hour)
	r.start(0)
	r.reads(0, r.acked...)
	if r.findsFolderFree(); len(r.node(0).memo.beside()) > 0 {
		t.Error("sealing stops")
	}
}

func TestAReportWhoseIdHasNoDateWaitsForALostFileHoweverNewItsToken(t *testing.T) {
	r, storage, backup := threeFiles(t)
	lose(storage, storage.Files()[1], indexOf(storage.Files()[1]))
	r.restoreAlone(backup)
	r.submit(0, 1)
	rival := archive.Submission{ID: r.acked[1], Born: time.Now().Add(time.Second).UnixMilli(), Body: []byte("other")}
	if verdict, err := r.node(0).SubmitSince(t.Context(), rival, 0); err == nil {
		t.Errorf("its verdict is %d", verdict)
	}
}

func TestAFileIsRegainedThoughOtherReportsHaveExpiredInItsPositions(t *testing.T) {
	r, storage := unsealed(t)
	r.stop(0)
	r.useStorage(storage, 2*time.Second)
	r.start(0)
	r.submit(0, 1)
	r.expiresAll()
	own := r.cluster()
	r.stop(0)
	r.useStorage(storage, time.Hour)
	id, _ := r.plant(own, 1, 0)
	r.start(0)
	r.reads(0, id)
}

func TestAFileThatWasGivenUpIsRegainedIfItIsFound(t *testing.T) {
	r, storage, backup := threeFiles(t)
	putBack := lose(storage, storage.Files()[2])
	r.restoreAlone(backup)
	r.doAsStatusSays(storage)
	r.settles()
	putBack()
	r.eventually(func(ctx context.Context) error {
		if body, err := r.node(0).Get(ctx, r.acked[2]); body == nil {
			return fmt.Errorf("it is not read: %v", err)
		}
		return nil
	})
}

func TestAFileThatIsPutBackIsRegainedThoughItCouldBeTheNextToBeSealed(t *testing.T) {
	r, storage, _ := threeFiles(t)
	rollBack := r.remember(0)
	r.sealSingly(storage, 2)
	rollBack()
	name := storage.Files()[3]
	putBack := lose(storage, name, indexOf(name))
	r.configs[0].SealAfter = 100 * time.Second
	r.start(0)
	r.reads(0, r.acked[4]) // so that the disk has a report in the lost one's position
	putBack()
	r.reads(0, r.acked[3])
}

func TestAFileThatFilledAHoleIsNotMissedOnceItHasExpired(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint(restored), func(t *testing.T) {
			r, storage := unsealed(t)
			backup, own := r.backUp(), r.cluster()
			r.stop(0)
			r.useStorage(storage, time.Hour)
			_, name := r.plant(own, 1, 50*time.Minute)
			r.plant(own, 2, time.Minute)
			r.must(r.configs[0].Bucket.Claim(t.Context(), own, sealed.Claim{Since: 1, Renewed: 1}))
			putBack := lose(storage, name, indexOf(name))
			if restored {
				r.restoreAlone(backup)
			} else {
				r.start(0)
			}
			r.tellsOfStorage(0, "missing")
			r.sealsAll()
			putBack()
			r.settles()
			r.stop(0)
			r.useStorage(storage, 30*time.Minute)
			r.start(0)
			r.eventually(func(context.Context) error {
				if storage.Read(name) != nil {
					return fmt.Errorf("it is not deleted: %v", r.node(0).Status().Storage)
				}
				return nil
			})
			r.stop(0)
			r.start(0)
			r.eventually(r.node(0).Incomplete)
		})
	}
}

func TestAReportThatIsRegainedLateExpiresByItsOwnDate(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "OX2b")
	r, _ := unsealed(t)
	r.submit(0, 1)
	s, then := r.node(0), time.Now().Add(-50*time.Minute).UnixMilli()
	r.must(s.regain(s.holdings(), []archive.Record{{Stored: then, ID: "old/a", Body: []byte("a")}}))
	r.stop(0)
	r.configs[0].Retention = 30 * time.Minute
	r.start(0)
	r.eventually(func(context.Context) error {
		_, err := r.node(0).commit(archive.Command{Expire: true}, nil)
		return err
	})
	if body, err := r.node(0).Get(t.Context(), "old/a"); body != nil || err != nil {
		t.Errorf("it gives %q, %v", body, err)
	}
}

func TestANewDiskOfATrialLearnsThatTheLiveClusterWasSeenAtWork(t *testing.T) {
	need.TimeOrCI(t)
	r, _ := sealing(t, time.Hour)
	live := r.cluster() ^ 1
	knows := func(i int) {
		r.eventually(func(context.Context) error {
			if beside := r.node(i).node.Answer().Beside; !slices.Contains(beside, live) {
				return fmt.Errorf("node %d knows of %v", i, beside)
			}
			return nil
		})
	}
	for _, renewed := range []int64{1, 2} {
		r.must(r.configs[0].Bucket.Claim(t.Context(), live, sealed.Claim{Since: 1, Renewed: renewed}))
		r.eventually(func(context.Context) error { return r.node(0).newKeeper().account() })
	}
	knows(0)
	r.wipe(2)
	r.start(2)
	knows(2)
}

// The live cluster was seen at work by a peer, and went down before this node first looked.
func TestANewDiskOfATrialKeepsWhatItWasToldThoughTheLiveClusterHasSinceStopped(t *testing.T) {
	r, storage := unsealed(t)
	live := r.cluster() ^ 1
	r.stop(0)
	r.useStorage(storage, time.Hour)
	_, last := r.plant(live, 1, 50*time.Minute)
	r.must(r.configs[0].Bucket.Claim(t.Context(), live, sealed.Claim{Since: 1, Renewed: time.Now().Add(-time.Minute).UnixMilli(), File: last}))
	r.must(os.WriteFile(filepath.Join(r.configs[0].Dir, memoFile), fmt.Appendf(nil, `{"beside":[%d]}`, live), 0o600))
	r.start(0)
	if r.eventually(r.node(0).Incomplete); r.findsFolderFree() {
		t.Error("it would take the folder")
	}
}

// Release d32179ec reads an object for each manifest as it lists.
func TestEveryManifestNamesAFileOnceALostOneIsPutBack(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "DR1")
	r, storage, backup := threeFiles(t)
	putBack := lose(storage, storage.Files()[1])
	r.restoreAlone(backup)
	putBack()
	r.reads(0, r.acked...)
	manifests, err := r.node(0).disk.archive.Manifests()
	r.must(err)
	for _, f := range manifests {
		if storage.Read(f.Name) == nil {
			t.Errorf("positions %d to %d are in %q", f.First, f.Last, f.Name)
		}
	}
}

// If it waits longer than its cluster would, a trial that began later may take the folder.
func TestANewDiskOfAnHeirDoesNotBeginItsWaitAgain(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "TF5")
	r, _ := sealing(t, time.Hour)
	r.must(r.configs[0].Bucket.Claim(t.Context(), r.cluster()^1, sealed.Claim{Since: 1, Renewed: 1}))
	looked := func(i int) int64 {
		r.eventually(func(context.Context) error { return r.node(i).newKeeper().account() })
		return r.node(i).memo.looked()
	}
	first := max(looked(0), looked(1), looked(2))
	time.Sleep(3 * time.Second) // the storage tells its time only to a second
	r.wipe(2)
	r.start(2)
	if late := looked(2) - first; late > 1000 {
		t.Errorf("it waits %d ms longer than the others", late)
	}
}

func TestTheFoldersOwnerTellsAFileThatIsPutBackFromANewOneInItsFirstRound(t *testing.T) {
	r, _, _ := threeFiles(t)
	other := r.cluster() ^ 1
	r.plant(other, 4, time.Minute)
	if !r.findsFolderFree() {
		t.Error("a file from before its claim stops sealing")
	}
	r.plant(other, 5, -time.Second)
	if r.findsFolderFree(); len(r.node(0).memo.beside()) == 0 {
		t.Error("a file from after its claim holds the folder only for a lease")
	}
}

func TestTheObjectThatFreesOneClusterFreesNoOther(t *testing.T) {
	r, storage, backup := threeFiles(t)
	trial, heir := r.trialOf(storage, backup), r.trialOf(storage, backup)
	trial.tellsOfStorage(0, "only reads")
	heir.tellsOfStorage(0, "only reads")
	r.stop(0)
	heir.doAsStatusSays(storage)
	heir.stop(0)
	trial.endLeases()
	if trial.findsFolderFree() {
		t.Error("the trial would take the folder")
	}
}

func TestAnotherHistorysFilesDoNotStandInForALostOne(t *testing.T) {
	t.Parallel()
	for _, expired := range []bool{false, true} {
		t.Run(fmt.Sprint(expired), func(t *testing.T) {
			r, storage := unsealed(t)
			backup, own := r.backUp(), r.cluster()
			r.submit(0, 1)
			r.stop(0)
			r.useStorage(storage, time.Hour)
			if expired {
				r.must(r.configs[0].Bucket.Claim(t.Context(), own, sealed.Claim{Since: 1, Renewed: 1, Expired: 9}))
				r.plant(own, 10, 50*time.Minute)
			} else {
				r.start(0)
				r.sealsAll()
				r.stop(0)
				r.plant(own, 1, 50*time.Minute)
			}
			r.start(0)
			r.leader()
			r.settles()
			lost, err := r.node(0).disk.archive.FileAt(1)
			r.must(err)
			r.submit(0, 1)
			r.sealsAll()
			r.stop(0)
			lose(storage, lost.Name, indexOf(lost.Name))
			r.restoreAlone(backup)
			r.reads(0, r.acked[1])
			r.tellsOfStorage(0, "Put back")
			r.doubts(0, r.acked[0])
		})
	}
}

func TestAFileThatIsCopiedBackBeforeItsClaimIsNoSignOfWorkOnceThatIsBack(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "SX2")
	r, storage := unsealed(t)
	earlier := r.cluster() ^ 1
	r.stop(0)
	r.useStorage(storage, time.Hour)
	r.configs[0].SealAfter = time.Hour
	r.plant(earlier, 1, 50*time.Minute)
	r.start(0)
	r.findsFolderFree()
	_, last := r.plant(earlier, 2, 40*time.Minute)
	r.findsFolderFree()
	r.must(r.configs[0].Bucket.Claim(t.Context(), earlier, sealed.Claim{Since: 1, Renewed: 1, File: last}))
	if !r.findsFolderFree() {
		t.Error("sealing stops")
	}
}

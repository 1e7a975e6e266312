package reports

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// The bucket has the only copy of a sealed report, and the disks may be older than it is: after a restore, an accepted
// loss, or snapshots that were put back. So the manifests are never taken for the whole truth. Every node keeps comparing
// them with the folder (account.go), and does not call a report absent while a file that may have it is unaccounted for
// (doubt.go). The leader stores again what only such a file has (regain.go). If its cluster owns the folder
// (claim.go), it also seals (seal.go), and deletes files by their dates (sweep.go), with their old versions (versions.go).

const (
	// surveyEvery is how soon the status tells of the bucket. 30 days of files take from 2 to 20 requests.
	surveyEvery = 30 * time.Second
	// sealRetry is the longest wait after a failure, each of which may cost the making of a file.
	sealRetry = time.Minute
	// readTries is how many answers in a row must lack a file before anything goes on without it. It is still asked for afterwards.
	readTries = 3
)

// A keeper is the one worker of a node that looks after the bucket.
type keeper struct {
	*Store
	// survey is all that the recent ones saw.
	recent []sealed.Survey
	survey sealed.Survey
	// files are those of this cluster's lineage, by name.
	files map[string]standing
	holes []sealed.Hole
	// settled counts the files whose reports have been regained.
	settled int
	// claimed is when this cluster first claimed the folder.
	claimed int64
	// renewed is the claim that the folder was last known to have.
	renewed sealed.Claim
	// purged is when old versions were last seen to, by the storage's clock.
	purged int64
	// watching is since when the storage has worked, as far as this node has seen.
	watching int64
	// failures counts the rounds in a row that have failed.
	failures int
}

func (s *Store) newKeeper() *keeper { return &keeper{Store: s} }

func (s *Store) keepBucket() {
	k := s.newKeeper()
	for pause := time.Duration(0); s.sleep(pause); {
		if pause = 5 * consensus.PollEvery; s.shut() != nil || !s.disk.archive.State().Searchable() {
			continue
		}
		more, err := k.round()
		if err != nil {
			pause, k.failures = min(watchEvery<<min(k.failures, 6), sealRetry, s.period()), k.failures+1
			continue
		}
		switch k.failures = 0; {
		case more:
			pause = 0
		case slices.ContainsFunc(k.strays(), standing.regainable):
			pause = watchEvery
		default:
			pause = s.surveyPause()
		}
	}
}

func (s *Store) surveyPause() time.Duration { return min(max(s.period()/10, watchEvery), surveyEvery) }

// round reports whether there is more to do at once.
func (k *keeper) round() (more bool, err error) {
	if err := k.account(); err != nil {
		return false, err
	}
	if k.leader() == k.config.ID && k.otherBucket() == nil {
		more, err = k.lead()
	}
	if err == nil || k.leader() != k.config.ID {
		k.sealing.Store(nil)
		return more, nil
	}
	if last := k.sealing.Swap(new(err)); last == nil || (*last).Error() != err.Error() {
		k.config.Log.Error("old reports cannot be sealed, and stay on the coordinators' disks", "why", err.Error())
	}
	if more {
		return true, nil
	}
	return false, err
}

func (k *keeper) lead() (more bool, err error) {
	if more, err = k.regainSome(); err != nil || !k.knowsFolder() {
		return more, err
	}
	if free, err := k.folderIsFree(); !free {
		return more, err
	}
	// Of two clusters that claim the folder at once, one sees the other's claim when it next looks.
	first := k.claimed == 0
	if err = k.renewClaim(false); first {
		return err == nil, err
	}
	var sealedOne bool
	if err == nil {
		sealedOne, err = k.sealOne()
	}
	err = errors.Join(err, k.sweep()) // a bucket that is full can still be swept
	k.purgeVersions()
	return more || sealedOne, err
}

// look surveys the folder, and returns what it saw this time. At first it does so twice.
func (k *keeper) look() (latest sealed.Survey, err error) {
	for again := true; again; again = len(k.recent) < 2 {
		if latest, err = k.config.Bucket.Survey(k.ctx); err != nil {
			k.watching = 0
			return latest, err
		}
		k.recent = append(k.recent[max(len(k.recent)+1-readTries, 0):], latest)
	}
	k.survey, k.renewed = sealed.Merge(k.recent...), latest.Claims[k.disk.archive.State().Cluster]
	k.watchClaims()
	return latest, nil
}

// kin reports whether two ids are one cluster's, before and after any restores.
func kin(a, b uint64) bool { return a>>lineageBits == b>>lineageBits }

// kinOf returns a cluster's entries, in order.
func kinOf(s sealed.Survey, cluster uint64) []sealed.Entry {
	return slices.DeleteFunc(s.InOrder(), func(e sealed.Entry) bool { return !kin(e.Cluster, cluster) })
}

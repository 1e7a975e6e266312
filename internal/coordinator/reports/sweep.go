package reports

import (
	"fmt"
	"sync"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// sweep deletes the strays that have expired for every cluster that has used the folder, and then those clusters' claims.
// It goes by dates alone, since a position means other reports in another history.
func (k *keeper) sweep() error {
	bucket, own := k.config.Bucket, k.disk.archive.State().Cluster
	now := k.horizon() + k.retention()
	spent := map[uint64]bool{}
	for other, c := range k.survey.Claims {
		if other != own && kin(other, own) && c.Renewed+c.Retention < now {
			spent[other] = true
		}
	}
	tell := sync.OnceFunc(func() {
		if k.claimed != 0 {
			k.renewClaim(true) // or the hole would look like a loss. A bucket that is full must be swept all the same
		}
	})
	for _, s := range k.files {
		if s.Listed {
			delete(spent, s.Cluster)
		}
		keep, _ := k.keptFor(s, now)
		committed, err := k.disk.archive.FileAt(s.First) // asked anew, since a stray may just have been adopted
		if k.disk.note(err) != nil && err != archive.ErrIncomplete {
			return err
		}
		due := s.expired && s.Latest < now-keep
		if committed.Name != s.Path && (due || k.superseded(s, committed)) {
			tell()
			if err := bucket.Delete(k.ctx, s.Name); err != nil {
				return err
			}
			k.forget(func(seen sealed.Survey) { delete(seen.Entries, s.Path) })
		}
	}
	for other := range spent {
		if err := bucket.DeleteClaim(k.ctx, other); err != nil {
			return err
		}
		k.forget(func(seen sealed.Survey) { delete(seen.Claims, other) })
	}
	return nil
}

// keptFor returns the longest retention of the clusters that may need a file, and whose that is.
func (k *keeper) keptFor(s standing, now int64) (keep int64, whose uint64) {
	own := k.disk.archive.State().Cluster
	keep, whose = k.retention(), own
	heed := func(other uint64, retention int64) {
		if other != own && retention > keep && !k.isGone(other) {
			keep, whose = retention, other
		}
	}
	for other, c := range k.survey.Claims {
		neverSaw := s.Cluster == own && c.Renewed < k.claimed
		if kin(other, own) && c.Renewed+c.Retention >= now && !neverSaw {
			heed(other, c.Retention)
		}
	}
	if mayBeTrial(own) && k.survey.Claims[s.Cluster].Renewed == 0 { // its retention is unknown
		heed(s.Cluster, DefaultRetention.Milliseconds())
	}
	return keep, whose
}

// overdue tells of a file that the folder's owner would have deleted, but for another cluster.
func (k *keeper) overdue() error {
	horizon := k.horizon()
	now := horizon + k.retention()
	for _, s := range k.strays() {
		if k.claimed == 0 || !s.Listed || s.Latest >= horizon {
			continue
		} else if keep, whose := k.keptFor(s, now); s.Latest >= now-keep && whose != k.disk.archive.State().Cluster {
			return fmt.Errorf("files that have expired are kept for the cluster %016x, which this one came from, and whose --retention may be longer. "+
				"If that one is gone for good, put an empty object named %s in the bucket's folder", whose, k.goneName(whose))
		}
	}
	return nil
}

func (k *keeper) forget(drop func(sealed.Survey)) {
	for _, seen := range k.recent {
		drop(seen)
	}
}

// superseded reports whether a stray is a deposed leader's, in whose place a file of the same reports was committed.
func (k *keeper) superseded(s standing, committed archive.File) bool {
	samePlace := committed.First == s.First && committed.Last == s.Last && committed.Newest == s.Latest
	if !s.spare || !samePlace || s.Cluster != k.disk.archive.State().Cluster {
		return false
	}
	_, err := k.config.Bucket.Reindex(k.ctx, committed) // it may have been lost since
	return err == nil
}

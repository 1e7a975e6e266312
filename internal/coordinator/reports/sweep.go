package reports

import (
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// sweep deletes the strays that have expired for every cluster that has used the folder, and then those clusters' claims.
// It goes by dates alone, since a position means other reports in another history.
func (k *keeper) sweep() error {
	bucket, own := k.config.Bucket, k.disk.archive.State().Cluster
	longest := k.retention()
	now := k.horizon() + longest
	spent := map[uint64]bool{}
	for other, c := range k.survey.Claims {
		if other == own || !kin(other, own) {
			continue
		} else if c.Renewed+c.Retention < now {
			spent[other] = true
		} else {
			longest = max(longest, c.Retention)
		}
	}
	for _, s := range k.files {
		if s.Listed {
			delete(spent, s.Cluster)
		}
		keep := longest
		if mayBeTrial(own) && s.Cluster != own && k.survey.Claims[s.Cluster].Renewed == 0 { // its retention is unknown
			keep = max(keep, DefaultRetention.Milliseconds())
		}
		committed, err := k.disk.archive.FileAt(s.First) // asked anew, since a stray may just have been adopted
		if k.disk.note(err) != nil && err != archive.ErrIncomplete {
			return err
		}
		if committed.Name != s.Path && (s.Latest < now-keep || k.superseded(s, committed)) {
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

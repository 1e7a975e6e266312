package reports

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// A restored cluster cannot tell whether it replaces the one that was backed up, or is a trial beside it. So whichever
// seals into a folder keeps a claim there, and another of its lineage only reads until that claim has run out.

// lease is how long a cluster may be down and keep its folder: two hours by default, in which its disks grow by a twelfth.
// The rest is for an election.
func (s *Store) lease() int64 { return (2*s.period() + 5*time.Second).Milliseconds() }

// leastWatch is ample for a cluster to renew its claim once the storage is back.
const leastWatch = 5 * sealRetry

// otherClaims returns those of the lineage's other clusters.
func (k *keeper) otherClaims() map[uint64]sealed.Claim {
	own, claims := k.disk.archive.State().Cluster, maps.Clone(k.survey.Claims)
	for _, e := range k.survey.Entries {
		if c := k.survey.Claims[e.Cluster]; c.Renewed+c.Lease < e.Written.UnixMilli() { // releases up to d32179ec make no claim, and show only by their files
			claims[e.Cluster] = sealed.Claim{Renewed: max(claims[e.Cluster].Renewed, e.Written.UnixMilli()), Lease: k.lease()}
		}
	}
	maps.DeleteFunc(claims, func(other uint64, _ sealed.Claim) bool { return other == own || !kin(other, own) })
	return claims
}

// watchClaims follows each survey.
func (k *keeper) watchClaims() {
	k.watching = cmp.Or(k.watching, k.config.Bucket.Now())
	k.claimed = cmp.Or(k.survey.Claims[k.disk.archive.State().Cluster].Since, k.claimed)
	for other, c := range k.otherClaims() {
		if _, seen := k.rivals[other]; seen {
			continue
		}
		if k.rivals[other] = c.Renewed; k.claimed == 0 {
			k.config.Log.Info("sealing waits, in case a cluster that this one came from still runs", "for", time.Duration(c.Lease)*time.Millisecond)
		}
	}
}

// folderIsFree reports whether this cluster may write there. It is an error only once another has been seen to do so.
func (k *keeper) folderIsFree() (free bool, _ error) {
	own := k.disk.archive.State().Cluster
	free = true
	for other, c := range k.otherClaims() {
		earlier := cmp.Or(cmp.Compare(c.Since, k.claimed), cmp.Compare(other, own)) < 0
		ranBeside, until := c.Renewed != k.rivals[other], c.Renewed+c.Lease
		if k.claimed == 0 { // nobody can renew a claim while the storage is away
			earlier, until = true, max(until, k.watching+min(c.Lease, leastWatch.Milliseconds()))
		}
		if ranBeside { // so this is a trial, and lets that one's heir go first
			until += c.Lease
		}
		if !earlier || until < k.config.Bucket.Now() {
			continue
		}
		if free = false; ranBeside {
			return false, fmt.Errorf("the cluster %016x, which this one is a copy of, still seals into %s, so this one only reads there", other, k.config.Bucket.Folder())
		}
	}
	return free, nil
}

func (k *keeper) renewClaim() error {
	state, now := k.disk.archive.State(), k.config.Bucket.Now()
	last, err := k.disk.archive.FileAt(state.Sealed)
	if k.disk.note(err) != nil {
		return err
	}
	claim := sealed.Claim{
		Since: cmp.Or(k.claimed, now), Renewed: now, Lease: k.lease(), Retention: k.retention(),
		File: last.Name, Newest: last.Newest, Expired: state.Expired, Forgotten: state.Forgotten,
	}
	if err = k.config.Bucket.Claim(k.ctx, state.Cluster, claim); err == nil {
		k.claimed = claim.Since
	} else {
		k.watching = 0
	}
	return err
}

// forgottenBy returns the date before which some cluster of a lineage has let its reports expire.
func forgottenBy(s sealed.Survey, cluster uint64) (date int64) {
	for other, c := range s.Claims {
		if kin(other, cluster) {
			date = max(date, c.Forgotten)
		}
	}
	return date
}

// Found does not form a new cluster over a folder that another has used. Every disk may have been lost, with --bootstrap left on.
func (s service) Found(size int) error {
	if err := s.store.folderIsUnused(); err != nil {
		s.store.sleep(watchEvery)
		return fmt.Errorf("no new cluster is formed: %w", err)
	}
	return s.machine.Found(size)
}

func (s *Store) folderIsUnused() error {
	bucket := s.config.Bucket
	if bucket == nil {
		return nil
	}
	survey, err := surveyTwice(s.ctx, bucket)
	if err != nil {
		return err
	}
	used := strangerIn(survey, 0, s.horizon())
	for cluster, c := range survey.Claims {
		if used == nil && c.Renewed+c.Retention > bucket.Now() {
			used = fmt.Errorf("the folder of --bucket is another cluster's, as %s shows", sealed.ClaimName(cluster))
		}
	}
	if used != nil {
		return fmt.Errorf("%w. Restore a backup of that one, or give this one an empty folder", used)
	}
	return nil
}

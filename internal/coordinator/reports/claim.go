package reports

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// A restored cluster cannot tell whether it replaces the one that was backed up, or is a trial beside it. So whichever
// seals into a folder keeps a claim there, and another of its lineage only reads until that claim has run out.
// One that has seen the other at work is no replacement, so for it the claim never runs out, unless an operator says so.

// lease is how long a cluster may be down and keep its folder: two hours by default, in which its disks grow by a twelfth.
// The rest is for an election.
func (s *Store) lease() int64 { return (2*s.period() + 5*time.Second).Milliseconds() }

// leastWatch is ample for a cluster to renew its claim once the storage is back.
const leastWatch = 5 * sealRetry

// otherClaims returns those of the lineage's other clusters.
func (k *keeper) otherClaims() map[uint64]sealed.Claim {
	own, claims := k.disk.archive.State().Cluster, maps.Clone(k.survey.Claims)
	last := map[uint64]sealed.Entry{}
	for _, e := range k.survey.InOrder() {
		last[e.Cluster] = e
	}
	for _, e := range last { // releases up to d32179ec make no claim, and show only by their files
		if k.mayBeNew(e) {
			claims[e.Cluster] = sealed.Claim{Renewed: e.Written.UnixMilli(), Lease: k.lease()}
		}
	}
	maps.DeleteFunc(claims, func(other uint64, _ sealed.Claim) bool { return other == own || !kin(other, own) })
	return claims
}

// mayBeNew reports whether a cluster's last file may have been sealed when it was written, and not just put back.
func (k *keeper) mayBeNew(e sealed.Entry) bool {
	if c := k.survey.Claims[e.Cluster]; c.File == e.Path || e.Written.UnixMilli() <= c.Renewed+c.Lease {
		return false
	}
	return k.claimed == 0 || k.files[e.Path].storedAfter(k.claimed)
}

// storedAfter reports whether a file surely has a report from after a date.
func (s standing) storedAfter(date int64) bool {
	return s.Hour.UnixMilli() > date || s.read && s.Latest > date
}

// isGone reports whether an operator has said that a cluster will not come back.
func (k *keeper) isGone(cluster uint64) bool { return k.survey.GivenUp[goneName(cluster)] }

func goneName(cluster uint64) string { return sealed.GivenUpName(sealed.ClaimName(cluster)) }

// sawAtWork reports whether a cluster has surely run since this one began.
func (k *keeper) sawAtWork(other uint64) (saw bool) {
	saw = k.survey.Claims[other].Renewed > k.firstRead[other]
	for _, s := range k.files {
		saw = saw || s.Cluster == other && s.storedAfter(k.began)
	}
	k.memo.with(func() {
		if slices.Contains(k.memo.Beside, other) {
			saw = true
		} else if saw {
			k.memo.Beside = append(k.memo.Beside, other)
		}
	})
	return saw
}

// goesFirst reports whether another cluster's claim is ahead of this one's.
func (k *keeper) goesFirst(other uint64, c sealed.Claim) bool {
	return k.claimed == 0 || cmp.Or(cmp.Compare(c.Since, k.claimed), cmp.Compare(other, k.disk.archive.State().Cluster)) < 0
}

// watchClaims follows each survey.
func (k *keeper) watchClaims() {
	k.watching = cmp.Or(k.watching, k.config.Bucket.Now())
	for cluster, c := range k.survey.Claims {
		k.firstRead[cluster] = cmp.Or(k.firstRead[cluster], c.Renewed)
	}
	k.claimed = cmp.Or(k.survey.Claims[k.disk.archive.State().Cluster].Since, k.claimed)
	for other, c := range k.otherClaims() {
		if _, seen := k.rivals[other]; seen {
			if k.goesFirst(other, c) {
				k.sawAtWork(other) // any node may lead later
			}
			continue
		}
		if k.rivals[other] = c.Renewed; k.claimed == 0 {
			k.config.Log.Info("sealing waits, in case a cluster that this one came from still runs", "for", time.Duration(c.Lease)*time.Millisecond)
		}
	}
}

// folderIsFree reports whether this cluster may write there. It is an error only once another has been seen to do so.
func (k *keeper) folderIsFree() (free bool, _ error) {
	free = true
	for other, c := range k.otherClaims() {
		if !k.goesFirst(other, c) {
			continue
		} else if k.sawAtWork(other) && !k.isGone(other) {
			return false, fmt.Errorf("%w. If that one is gone for good, put an empty object named %s there", k.onlyReads(other), goneName(other))
		}
		ranBeside, until := c.Renewed != k.rivals[other], c.Renewed+c.Lease
		if k.claimed == 0 { // nobody can renew a claim while the storage is away
			until = max(until, k.watching+min(c.Lease, leastWatch.Milliseconds()))
		}
		if ranBeside { // so this is a trial, and lets that one's heir go first
			until += c.Lease
		}
		if until < k.config.Bucket.Now() {
			continue
		}
		if free = false; ranBeside {
			return false, k.onlyReads(other)
		}
	}
	return free, nil
}

func (k *keeper) onlyReads(other uint64) error {
	return fmt.Errorf("the cluster %016x, which this one is a copy of, still seals into %s, so this one only reads there", other, k.config.Bucket.Folder())
}

func (k *keeper) renewClaim() error {
	state, now := k.disk.archive.State(), k.config.Bucket.Now()
	last, err := k.disk.archive.FileAt(state.Sealed)
	if k.disk.note(err) != nil {
		return err
	}
	claim := sealed.Claim{
		Since: cmp.Or(k.claimed, now), Renewed: now, Lease: k.lease(), Retention: k.retention(),
		File: last.Name, Newest: last.Newest, Expired: state.Expired, Forgotten: state.Forgotten, Holes: k.holes,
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

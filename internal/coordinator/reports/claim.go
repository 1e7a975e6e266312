package reports

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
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

// isGone reports whether an operator has told this cluster that another will not come back.
func (k *keeper) isGone(cluster uint64) bool { return k.survey.GivenUp[k.goneName(cluster)] }

// goneName names this cluster too, since what frees an heir must not free a trial.
func (k *keeper) goneName(cluster uint64) string {
	return sealed.GivenUpName(fmt.Sprintf("%016x-for-%016x", cluster, k.disk.archive.State().Cluster))
}

// A mark is how far a cluster has got in the folder. Unlike a date, it needs no clock, and a file that is put back does not move it.
type mark struct {
	// Renewed is its claim's, and First is where its last file begins.
	Renewed int64            `json:"renewed,omitempty"`
	First   archive.Position `json:"first,omitempty"`
}

func (k *keeper) marks() map[uint64]mark {
	own, marks := k.disk.archive.State().Cluster, map[uint64]mark{}
	for _, e := range kinOf(k.survey, own) {
		marks[e.Cluster] = mark{First: e.First}
	}
	for cluster, c := range k.survey.Claims {
		if kin(cluster, own) {
			marks[cluster] = mark{c.Renewed, marks[cluster].First}
		}
	}
	return marks
}

// goesFirst reports whether another cluster's claim is ahead of this one's.
func (k *keeper) goesFirst(other uint64, c sealed.Claim) bool {
	return k.claimed == 0 || cmp.Or(cmp.Compare(c.Since, k.claimed), cmp.Compare(other, k.disk.archive.State().Cluster)) < 0
}

// watchClaims follows each survey, on every node, since any may lead later.
func (k *keeper) watchClaims() {
	own := k.disk.archive.State().Cluster
	k.watching = cmp.Or(k.watching, k.config.Bucket.Now())
	k.claimed = cmp.Or(k.survey.Claims[own].Since, k.claimed)
	m, marks, others, news := &k.memo, k.marks(), k.otherClaims(), false
	m.with(func() {
		if m.Looker != own || len(m.Marks) == 0 {
			m.Looker, m.Marks, m.Looked, news = own, marks, k.watching, len(marks) > 0
		}
		m.Looked = min(m.Looked, k.watching)
		seen := slices.Clone(m.Beside)
		for _, a := range k.node.Answers() { // this node may have been down, or have a new disk
			if a.Cluster == own {
				seen = append(seen, a.Beside...)
			}
		}
		for other, c := range others {
			was, is := m.Marks[other], marks[other]
			if was.Renewed == 0 && is.Renewed != 0 { // a claim may have been put back, and a live one is soon renewed
				m.Marks[other], was, news = is, is, true
			}
			if moved := is.Renewed > was.Renewed || is.First > was.First && c.Since == 0; moved && k.goesFirst(other, c) {
				seen = append(seen, other)
			}
		}
		slices.Sort(seen)
		seen = slices.DeleteFunc(slices.Compact(seen), k.isGone)
		m.Beside, news = seen, news || !slices.Equal(seen, m.Beside)
	})
	if !news {
		return
	}
	k.node.SetBeside(m.beside())
	k.saveMemo()
	for _, c := range others {
		if k.claimed == 0 {
			k.config.Log.Info("sealing waits, in case a cluster that this one came from still runs", "for", time.Duration(c.Lease)*time.Millisecond)
		}
	}
}

// folderIsFree reports whether this cluster may write there. It is an error only once another has been seen to do so.
func (k *keeper) folderIsFree() (free bool, _ error) {
	k.watchClaims() // again, now that the new files have been read
	if beside := k.memo.beside(); len(beside) > 0 {
		return false, fmt.Errorf("%w. If that one is gone for good, put an empty object named %s there", k.onlyReads(beside[0]), k.goneName(beside[0]))
	}
	free = true
	looked, newcomer := k.memo.looked(), k.isNewcomer()
	for other, c := range k.otherClaims() {
		until := c.Renewed + c.Lease
		if k.claimed == 0 { // nobody can renew a claim while the storage is away
			until = max(until, k.watching+min(c.Lease, leastWatch.Milliseconds()))
		}
		if newcomer && !k.isGone(other) { // an heir that began before this one shows itself only as its own wait ends
			until = max(until, looked+c.Lease)
		}
		if !k.goesFirst(other, c) || until < k.config.Bucket.Now() {
			continue
		} else if free = false; k.isGone(other) {
			return false, k.onlyReads(other)
		}
	}
	return free, nil
}

// isNewcomer is false for a cluster that was upgraded in place, which has no claim either.
func (k *keeper) isNewcomer() bool {
	own := k.disk.archive.State().Cluster
	return k.claimed == 0 && mayBeTrial(own) && k.marks()[own].First == 0
}

func (k *keeper) onlyReads(other uint64) error {
	return fmt.Errorf("the cluster %016x, which this one is a copy of, still seals into %s, so this one only reads there", other, k.config.Bucket.Folder())
}

// renewalsPerLease is one in five minutes by default, as leastWatch needs. A bucket may keep each as a version, and some keep only 10,000.
const renewalsPerLease = 25

// renewClaim writes the claim if it has news, or is due. How far reports have expired is always news, and matters only before files are deleted.
func (k *keeper) renewClaim(deleting bool) error {
	state, now := k.disk.archive.State(), k.config.Bucket.Now()
	last, err := k.disk.archive.FileAt(state.Sealed)
	if k.disk.note(err) != nil {
		return err
	}
	claim := sealed.Claim{
		Since: cmp.Or(k.claimed, now), Renewed: now, Lease: k.lease(), Retention: k.retention(),
		File: last.Name, Newest: last.Newest, Expired: state.Expired, Forgotten: state.Forgotten, Holes: k.holes, Others: k.hidden(state.Cluster),
	}
	same := claim
	if same.Renewed = k.renewed.Renewed; !deleting {
		same.Expired, same.Forgotten = k.renewed.Expired, k.renewed.Forgotten
	}
	if age := now - same.Renewed; age >= 0 && age < claim.Lease/renewalsPerLease && same.Equal(k.renewed) {
		return nil
	}
	if err = k.config.Bucket.Claim(k.ctx, state.Cluster, claim); err == nil {
		k.claimed, k.renewed = claim.Since, claim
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

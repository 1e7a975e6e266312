package reports

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// A standing is what a node has made of one of the folder's files.
type standing struct {
	// Latest is exact, once the file has been read or named.
	sealed.Entry
	// named is set while a manifest names it. Any other is a stray.
	named bool
	// doubt is why a stray may have reports that the store lacks, or zero if it has none.
	doubt
	// awaited is the last of those, if the file can be read.
	awaited string
	// read is set if Latest is from the file itself.
	read bool
	// expired is set once its last report has.
	expired bool
	// spare is set if the store has all its reports in the same places.
	spare bool
	// settled is the keeper's count, when the file's index was compared with the store.
	settled int
}

func (s standing) regainable() bool { return s.awaited != "" }

// strays returns the files that no manifest names, in order.
func (k *keeper) strays() []standing {
	all := slices.DeleteFunc(slices.Collect(maps.Values(k.files)), func(s standing) bool { return s.named })
	slices.SortFunc(all, func(a, b standing) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Path, b.Path)) })
	return all
}

// account compares the folder with the store, and publishes what it finds. If it cannot, what was in doubt stays so.
func (k *keeper) account() error {
	sealedBefore := k.disk.archive.State().Sealed
	latest, err := k.look()
	if err != nil {
		k.publishTrouble(err)
		return err
	}
	if err := k.current(k.ctx); err != nil {
		return err
	}
	state := k.disk.archive.State()
	manifests, err := k.disk.archive.Manifests()
	if k.disk.note(err) != nil {
		return err
	}
	if err := k.placeFiles(state, manifests); err != nil {
		return err
	}
	k.mendIndex()
	var found accounts
	if len(manifests) > 0 {
		found.add(doubt{why: k.wrongFolder(k.survey), until: k.started() - k.config.SealAfter.Milliseconds()})
	}
	found.knowsFolder = found.trouble == nil
	for _, s := range k.strays() {
		found.add(doubt{s.why, s.only, s.Latest})
	}
	var gaps []sealed.Hole
	for _, f := range manifests {
		if f.Name == archive.Missing {
			gaps = append(gaps, sealed.Hole{First: f.First, Last: f.Last, Newest: f.Newest})
		} else if !f.IsGap() && f.Last <= sealedBefore && !latest.Entries[f.Name].Listed {
			found.trouble = cmp.Or(found.trouble, fmt.Errorf("the sealed file %s is missing: put it back", f.Name))
		}
	}
	for _, h := range k.findHoles(state, gaps) {
		found.add(k.doubtOf(h))
	}
	found.unindexedUntil = k.unindexedUntil()
	found.trouble = cmp.Or(found.trouble, k.unindexed(), strangerIn(k.survey, state.Cluster, k.horizon()), k.overdue())
	k.publish(found)
	return nil
}

// mostHashes is 32 MB. Past that, a file is taken to hold any report.
const mostHashes = 4 << 20

// placeFiles gives each of the survey's files its standing.
func (k *keeper) placeFiles(state archive.State, manifests []archive.File) error {
	files, room := map[string]standing{}, mostHashes
	for _, f := range manifests {
		if e, listed := k.survey.Entries[f.Name]; listed {
			e.Latest = f.Newest
			files[f.Name] = standing{Entry: e, named: true}
		}
	}
	for _, e := range kinOf(k.survey, state.Cluster) {
		s, seen := k.files[e.Path]
		if files[e.Path].named {
			continue
		} else if !seen {
			s = standing{Entry: e}
		} else if s.Listed, s.Written = e.Listed, e.Written; s.named { // it has expired, even if it is dated ahead
			s.Latest = min(s.Latest, k.disk.archive.State().Forgotten-1)
		}
		// Only a date says that a file has expired, since a position means other reports once the disks have been put back.
		if s.Latest >= k.keptFrom() && (!s.read || s.why != nil) {
			if k.files == nil {
				k.publishTrouble(errNotCompared)
			}
			if err := k.examine(&s); err != nil {
				return err
			}
		}
		own, appeared := e.Cluster == state.Cluster && e.Last != 0, !seen && k.files != nil
		isNext := own && e.First == state.Sealed+1 && e.Last <= state.Last
		if s.Latest < k.keptFrom() {
			s = standing{Entry: s.Entry, expired: true}
		} else if s.expired = false; isNext && appeared && !s.read { // the leader has yet to write it well
			continue
		}
		s.named = false
		if room -= len(s.only); room < 0 {
			s.only = nil
		}
		files[e.Path] = s
	}
	k.files = files
	return nil
}

// keptFrom returns the date before which a report has expired.
func (s *Store) keptFrom() int64 { return max(s.horizon(), s.disk.archive.State().Forgotten) }

var errPutBack = errors.New("the bucket has reports that this store lacks, as after its disks were put back, and they are being taken in")

// examine finds out which of a stray's reports the store lacks.
func (k *keeper) examine(s *standing) error {
	held := k.holdings()
	if s.regainable() {
		if at, err := held.positionOf(k.ctx, s.awaited); err == nil && at == 0 {
			return nil
		}
	}
	fresh := standing{Entry: s.Entry, read: true, spare: true}
	from := k.keptFrom()
	file, err := k.config.Bucket.Inspect(k.ctx, s.Name, func(run []archive.Record) error {
		for _, r := range run {
			at, err := held.positionOf(k.ctx, r.ID)
			if err != nil {
				return err
			} else if fresh.spare = fresh.spare && at == r.Position; at == 0 && r.Stored >= from {
				fresh.awaited = r.ID
				fresh.only.Add(r.ID)
			}
		}
		return nil
	})
	if err != nil {
		return k.examineIndex(s, err)
	}
	if fresh.Last, fresh.Latest = file.Last, file.Newest; fresh.regainable() {
		fresh.only.Sort()
		fresh.why = fmt.Errorf("%w (%s)", errPutBack, s.Path)
	} else if s.regainable() {
		k.settled++
	}
	*s = fresh
	return nil
}

// examineIndex is examine for a file that could not be read. It is tried again in each round, however it failed.
func (k *keeper) examineIndex(s *standing, unread error) error {
	s.read, s.awaited, s.why = false, "", k.unlessGivenUp(s.Path, fmt.Errorf("a sealed file cannot be read (%w)", unread))
	if s.why == nil || s.Latest < forgottenBy(k.survey, s.Cluster) {
		s.doubt = doubt{}
		return nil
	} else if s.only == nil || s.settled != k.settled {
		index, err := k.config.Bucket.InspectIndex(k.ctx, s.Name)
		if err != nil {
			return k.ctx.Err()
		}
		lacking, err := k.disk.archive.Lacking(index)
		if k.disk.note(err) != nil {
			return err
		}
		s.only, s.settled = append(archive.Hashes{}, lacking...), k.settled
	}
	if len(s.only) == 0 && sealed.Lost(unread) {
		s.why = nil
	}
	return nil
}

// unlessGivenUp says what to do about a loss, or returns nil if an operator has accepted it.
func (k *keeper) unlessGivenUp(name string, loss error) error {
	mark := sealed.GivenUpName(name)
	if k.survey.GivenUp[mark] {
		return nil
	}
	return fmt.Errorf("this store may lack reports, since %w. Put back what is lost, or give it up with an empty object named %s in the bucket's folder", loss, mark)
}

// wrongFolder is an error if the folder has nothing of this cluster's lineage.
func (s *Store) wrongFolder(survey sealed.Survey) error {
	own := s.disk.archive.State().Cluster
	if len(kinOf(survey, own)) > 0 || slices.ContainsFunc(slices.Collect(maps.Keys(survey.Claims)), func(c uint64) bool { return kin(c, own) }) {
		return nil
	}
	return fmt.Errorf("%s has none of this cluster's sealed files: is --bucket right? If they are gone for good, put an empty object named %s there",
		s.config.Bucket.Folder(), sealed.ClaimName(own))
}

// cover reports whether some files, in order, have every position from one to another.
func cover(files []sealed.Entry, first, last archive.Position) bool {
	for _, f := range files {
		if f.First <= first {
			first = max(first, f.Last+1)
		}
	}
	return first > last
}

// strangerIn names a file of another lineage that has not expired, if there is any.
func strangerIn(s sealed.Survey, cluster uint64, horizon int64) error {
	for _, e := range s.InOrder() {
		if !kin(e.Cluster, cluster) && e.Latest >= horizon {
			return fmt.Errorf("the folder of --bucket has another cluster's reports, such as %s", e.Path)
		}
	}
	return nil
}

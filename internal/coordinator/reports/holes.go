package reports

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// A file that is lost with its index shows only as a hole before the next, or by its name in a claim. A cluster whose disks
// were put back soon seals other files into those positions, and renews that claim. So it first lists the holes there.

// findHoles returns those that no file fills, and that have not expired. It is given the manifests' own.
// It also notes which files have expired, so that they are not missed once they are deleted.
func (k *keeper) findHoles(state archive.State, gaps []sealed.Hole) []sealed.Hole {
	from, strays, before := k.keptFrom(), k.strays(), int64(0)
	over := func(h sealed.Hole) bool { return max(h.Newest, h.Before) < from }
	for cluster, c := range k.survey.Claims {
		if kin(cluster, state.Cluster) {
			k.noteHoles(slices.DeleteFunc(slices.Clone(c.Holes), over)...)
		}
	}
	for _, s := range strays {
		before = max(before, s.Latest)
	}
	holes := slices.Concat(gaps, k.holes)
	for _, h := range holes {
		before = max(before, h.Newest)
	}
	noteExpired := func(first, last archive.Position) { k.noteHoles(sealed.Hole{First: first, Last: last, Before: before}) }
	for _, h := range holes {
		if h.Newest != 0 && over(h) {
			noteExpired(h.First, h.Last)
		}
	}
	k.holes = slices.DeleteFunc(k.holes, over)
	next := state.Sealed + 1
	for _, s := range strays {
		if _, made := k.survey.Claims[s.Cluster]; made {
			expired := min(max(expiredIn(k.survey, s.Cluster), next-1), s.First-1)
			noteExpired(next, expired)
			k.noteHoles(sealed.Hole{First: expired + 1, Last: s.First - 1, Newest: s.Latest})
		}
		if s.expired {
			noteExpired(s.First, s.Last)
		} else if s.Cluster == state.Cluster && !s.Listed && s.why != nil {
			k.noteHoles(sealed.Hole{First: s.First, Last: s.Last, Newest: s.Latest + 1})
		}
		next = max(next, s.Last+1)
	}
	open := slices.DeleteFunc(slices.Concat(gaps, k.holes), func(h sealed.Hole) bool { return h.Newest < from })
	k.holes = slices.DeleteFunc(k.holes, func(h sealed.Hole) bool {
		overlaps := func(o sealed.Hole) bool { return o.First <= h.Last && h.First <= o.Last }
		return h.Last <= state.Sealed && !slices.ContainsFunc(open, overlaps)
	})
	return slices.DeleteFunc(open, k.fills)
}

// hidden returns the dates of the files whose positions another history's has too, and of those of a cluster's that are lost already.
func (k *keeper) hidden(own uint64) map[string]int64 {
	dates, strays := map[string]int64{}, k.strays()
	for _, f := range k.files {
		overlaps := func(s standing) bool { return !s.spare && s.First <= f.Last && f.First <= s.Last }
		lost := f.Cluster == own && !f.Listed && f.why != nil
		if lost || f.named && slices.ContainsFunc(strays, overlaps) {
			dates[f.Path] = f.Latest
		}
	}
	return dates
}

// expiredIn returns the position up to which a cluster, or one that had the folder after it, has let reports expire.
func expiredIn(s sealed.Survey, cluster uint64) (last archive.Position) {
	for other, c := range s.Claims {
		if kin(other, cluster) && c.Renewed >= s.Claims[cluster].Renewed {
			last = max(last, c.Expired)
		}
	}
	return last
}

func (k *keeper) noteHoles(holes ...sealed.Hole) {
	for _, h := range holes {
		i := slices.IndexFunc(k.holes, func(o sealed.Hole) bool {
			same := o.First == h.First && o.Last == h.Last
			within := o.First <= h.First && h.Last <= o.Last && o.Before >= h.Before
			return (o.Newest == 0) == (h.Newest == 0) && (same || within)
		})
		if i >= 0 {
			k.holes[i].Before = max(k.holes[i].Before, h.Before)
		} else if h.First <= h.Last {
			k.holes = append(k.holes, h)
		}
	}
}

// fills leaves out the files that have since been sealed there from later reports.
func (k *keeper) fills(h sealed.Hole) bool {
	var files []sealed.Entry
	for _, s := range k.files {
		if !s.named && !s.spare || s.Latest < h.Newest {
			files = append(files, s.Entry)
		}
	}
	for _, gone := range k.holes {
		if gone.Before >= h.Newest {
			files = append(files, sealed.Entry{Name: sealed.Name{First: gone.First, Last: gone.Last}})
		}
	}
	slices.SortFunc(files, func(a, b sealed.Entry) int { return cmp.Compare(a.First, b.First) })
	return cover(files, h.First, h.Last)
}

func (k *keeper) doubtOf(h sealed.Hole) doubt {
	what := fmt.Errorf("the sealed files of reports %d to %d are missing", h.First, h.Last)
	return doubt{why: k.unlessGivenUp(fmt.Sprintf("%d-%d-%d", h.First, h.Last, h.Newest), what), until: h.Newest}
}

func (k *keeper) unindexedUntil() (date int64) {
	parts, _ := k.disk.archive.Unindexed()
	for _, part := range parts {
		if !k.survey.GivenUp[sealed.GivenUpName(part.File.Name)] {
			date = max(date, part.File.Newest)
		}
	}
	return date
}

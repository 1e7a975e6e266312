package reports

import (
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// A file that is lost with its index shows only as a hole before the next, or by its name in a claim. A cluster whose disks
// were put back soon seals other files into those positions, and renews that claim. So it first lists the holes there.

// findHoles returns those that no file fills, and that have not expired.
func (k *keeper) findHoles(state archive.State) []sealed.Hole {
	for cluster, c := range k.survey.Claims {
		if kin(cluster, state.Cluster) {
			k.noteHoles(c.Holes...)
		}
	}
	next := state.Sealed + 1
	for _, s := range k.strays() {
		if claim, made := k.survey.Claims[s.Cluster]; made {
			expired := min(max(claim.Expired, next-1), s.First-1)
			k.noteHoles(sealed.Hole{First: next, Last: expired}, sealed.Hole{First: expired + 1, Last: s.First - 1, Newest: s.Latest})
		}
		if s.Cluster == state.Cluster && !s.Listed && s.why != nil {
			k.noteHoles(sealed.Hole{First: s.First, Last: s.Last, Newest: s.Latest + 1})
		}
		next = max(next, s.Last+1)
	}
	expired := func(h sealed.Hole) bool { return h.Newest < k.keptFrom() }
	k.holes = slices.DeleteFunc(k.holes, func(h sealed.Hole) bool { return expired(h) && h.Last <= state.Sealed })
	return slices.DeleteFunc(slices.Clone(k.holes), func(h sealed.Hole) bool { return expired(h) || k.fills(h) })
}

func (k *keeper) noteHoles(holes ...sealed.Hole) {
	for _, h := range holes {
		known := func(o sealed.Hole) bool { return o.First <= h.First && h.Last <= o.Last }
		if h.First <= h.Last && !slices.ContainsFunc(k.holes, known) {
			k.holes = append(k.holes, h)
		}
	}
}

// fills leaves out the files that have since been sealed there from later reports.
func (k *keeper) fills(h sealed.Hole) bool {
	return cover(slices.DeleteFunc(k.survey.InOrder(), func(e sealed.Entry) bool {
		s, ours := k.files[e.Path]
		return !ours || s.named && s.Latest >= h.Newest
	}), h.First, h.Last)
}

func (k *keeper) doubtOf(h sealed.Hole) doubt {
	what := fmt.Errorf("the sealed files of reports %d to %d are missing", h.First, h.Last)
	return doubt{why: k.unlessGivenUp(fmt.Sprintf("%d-%d-%d", h.First, h.Last, h.Newest), what), until: min(h.Newest, k.began)}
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

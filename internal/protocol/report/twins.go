package report

import "slices"

// withoutTwins leaves out the reports that could be taken for another stay's. A ledger names its far end by only a Tag, which a copy of a token
// can give to a stay that it invents. But Others has whole ids, so the true one is that which another party names.
func withoutTwins(reports []Report) []Report {
	type naming struct{ by, stay string }
	named := map[uint32]map[naming]bool{}
	for _, r := range reports {
		for _, other := range r.Others {
			if named[TagOf(other)] == nil {
				named[TagOf(other)] = map[naming]bool{}
			}
			named[TagOf(other)][naming{r.Party, other}] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(reports), func(r Report) (twin bool) {
		for n := range named[TagOf(r.Stay)] {
			if n.by != r.Party && n.stay == r.Stay {
				return false
			}
			twin = twin || n.by != r.Party
		}
		return twin
	})
}

package report

// sift sets apart the reports that could be taken for another stay's. A ledger names its far end by only a Tag, which a copy of a token
// can give to a stay that it invents. But Others has whole ids, so a report is doubted if other parties name its twin and not itself.
//
// They may lie too. So it is in neither list only if its own party has also filed the stay that they name, or if it is not Bounded.
func sift(reports []Report) (sure, doubted []Report) {
	byStay, byTag := map[string]namers{}, map[uint32]namers{}
	for _, r := range reports {
		for _, other := range r.Others {
			byStay[other], byTag[TagOf(other)] = byStay[other].with(r.Party), byTag[TagOf(other)].with(r.Party)
		}
	}
	vouched := map[stay]bool{}
	for _, r := range reports {
		if byStay[r.Stay].besides(r.Party) {
			vouched[r.stay()] = true
		}
	}
	for _, r := range reports {
		switch {
		case !r.Bounded():
		case r.Format == 0, byStay[r.Stay].besides(r.Party), !byTag[TagOf(r.Stay)].besides(r.Party):
			sure = append(sure, r)
		case !vouched[r.stay()]:
			doubted = append(doubted, r)
		}
	}
	return sure, doubted
}

// namers are two of the parties that name something, which is enough to tell whether any but one does.
type namers [2]string

func (n namers) with(party string) namers {
	if n[0] == party {
		return n
	}
	return namers{party, n[0]}
}

func (n namers) besides(party string) bool { return n != namers{} && n != namers{party} }

package report

import "slices"

// Resolve returns a copy of a call's Bounded reports, in which a sender's Troubles explain the seconds that they spoilt. Its receivers could not see them.
func Resolve(reports []Report) []Report {
	troubles := map[stay]Spells{}
	sure, _ := sift(reports)
	for _, r := range sure {
		if r.Part == 0 {
			troubles[r.stay()] = r.Troubles
		}
	}
	reports = slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return !r.Bounded() })
	for i, r := range reports {
		reports[i].Streams = slices.Clone(r.Streams)
		for j, s := range r.Streams {
			var spells Spells
			for _, spell := range s.Spells {
				for _, part := range spell.explainedBy(troubles[stay{s.From, s.Meeting ^ r.stay().tag}], s.Dialled) {
					spells = spells.With(part)
				}
			}
			reports[i].Streams[j].Spells = spells
		}
	}
	return reports
}

// explainedBy cuts up a spell by the troubles of a sender that dialled so many seconds later.
func (s Spell) explainedBy(troubles Spells, dialled int) (parts Spells) {
	// The two count their seconds from different instants, and a picture takes a moment to come back.
	early, late := 1, 2
	if s.Cause == Uplink || s.Cause == Downlink {
		late = 1
	} else if s.Cause != Unknown {
		return Spells{s}
	}
	for _, t := range troubles {
		from, to := max(t.At+dialled-early, s.At), min(t.End()+dialled+late, s.End())
		if from == s.At && to == s.End() {
			s.Cause, s.Leg = t.Cause, Sender
			break
		} else if from >= to || s.Over != 0 { // nobody knows where in that time a joined spell's seconds were
			continue
		}
		if from > s.At {
			parts = append(parts, Spell{At: s.At, Seconds: from - s.At, Cause: s.Cause, Leg: s.Leg})
		}
		parts = parts.With(Spell{At: from, Seconds: to - from, Cause: t.Cause, Leg: Sender})
		if s.At, s.Seconds = to, s.End()-to; s.Seconds == 0 {
			return parts
		}
	}
	return parts.With(s)
}

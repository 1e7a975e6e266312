package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// The log's clock wavers, and once jumps back by a day. Some reports are in files, and the first of those expires.
func TestASearchFindsWhatReadingEverythingWould(t *testing.T) {
	for seed := range uint64(20) {
		a, random := newArchive(t), rand.New(rand.NewPCG(seed, 1))
		var all []Record
		var file File
		apply := func(c Command) {
			_, err := a.Apply(a.State().Applied+1, c)
			must(t, err)
		}
		clock, jumpsAt, sealed := int64(1e9), random.IntN(400), random.IntN(300)
		for n := range 300 {
			if clock += 20_000; n == jumpsAt {
				clock -= 86_400_000
			}
			r := Record{Position(n + 1), clock + random.Int64N(50_000), fmt.Sprint(n, "/p"), fmt.Appendf(nil, `{"party":"p%d"}`, n%12)}
			apply(Command{Now: r.Stored, Reports: []Submission{{r.ID, 2e9, r.Body, r.Position}}})
			if all, file.Newest = append(all, r), max(file.Newest, r.Stored); n < sealed && random.IntN(8) == 0 {
				file.First, file.Last = a.State().Sealed+1, r.Position
				apply(Command{Now: r.Stored, Seal: &file})
				file = File{}
			}
		}
		if jumpsAt >= 300 {
			apply(Command{Now: clock, Horizon: 1e9 + 600_000, Expire: true})
		}
		for range 50 {
			q := Query{Party: []string{"", "p1"}[random.IntN(2)], From: all[random.IntN(300)].Stored - random.Int64N(2)*300_000}
			q.Until = q.From + random.Int64N(2_000_000)
			matching := func(records []Record) (found []Position) {
				for _, r := range records {
					if q.Covers(r.Stored) && (q.Party == "" || r.Position%12 == 2) {
						found = append(found, r.Position)
					}
				}
				return found
			}
			var got []Position
			for run := (Run{Last: 1}); run.UpTo < run.Last; {
				var err error
				run, err = a.Search(q, run.UpTo)
				must(t, err)
				for _, f := range run.Files {
					got = append(got, matching(all[max(f.First-1, run.After):f.Last])...)
				}
				for _, r := range run.Records {
					got = append(got, r.Position)
				}
			}
			if want := matching(all[a.State().Expired:]); !slices.Equal(got, want) {
				t.Fatalf("seed %d, %+v: got %v, want %v", seed, q, got, want)
			}
		}
	}
}

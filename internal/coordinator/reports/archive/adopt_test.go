package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// The archive and the files share a start, and then each has some reports that the other has elsewhere, or lacks.
// Adoption stops at random steps, and begins again as after a crash.
func TestAdoptionThatIsInterruptedAnywhereKeepsEachReportOnce(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		shared, size := random.IntN(10), 12
		if seed == 0 {
			size = 3 * atOnce
		}
		history := func() (records []Record) {
			for i, n := range append(make([]int, shared), random.Perm(size)[:size/3+random.IntN(size/2)]...) {
				id := fmt.Sprint("later/", n)
				if i < shared {
					id = fmt.Sprint("shared/", i)
				}
				records = append(records, Record{Position(i + 1), 100, id, []byte(id)})
			}
			return records
		}
		own, filed, a := history(), history(), newArchive(t)
		command := Command{Now: 100}
		for _, r := range own {
			command.Reports = append(command.Reports, Submission{ID: r.ID, Body: r.Body})
		}
		_, err := a.Apply(1, command)
		must(t, err)

		for fileRows := 1 + random.IntN(size/2); int(a.State().Sealed) < len(filed); {
			rows := filed[a.State().Sealed:]
			rows = rows[:min(fileRows, len(rows))]
			var index FileIndex
			for n, r := range rows {
				index.Add(n, r.ID)
			}
			reached := rows[:min(len(rows), random.IntN(2*len(rows)+1))]
			for run := range slices.Chunk(reached, 1+fileRows/3) {
				must(t, a.MakeWay(run))
			}
			if len(reached) == len(rows) {
				must(t, a.Adopt(File{Name: "f", First: rows[0].Position, Last: rows[len(rows)-1].Position}, index.Encode(), 100, 0))
			}
			a, err = Open(a.db)
			must(t, err)
		}
		must(t, a.Unpark())

		inFiles := map[string]bool{}
		for _, r := range filed {
			inFiles[r.ID] = true
			if found, err := a.Find(r.ID); err != nil || len(found.Records) > 0 || len(found.Parts) == 0 {
				t.Fatalf("seed %d: %s is found as %+v, %v", seed, r.ID, found, err)
			}
		}
		want := slices.DeleteFunc(own, func(r Record) bool { return inFiles[r.ID] })
		got, err := a.List(Position(len(filed)), 1<<30)
		must(t, err)
		if !slices.EqualFunc(got.Records, want, func(a, b Record) bool { return a.ID == b.ID }) || int(got.Last) != len(filed)+len(want) {
			t.Fatalf("seed %d: after %d in files come %v, want %v", seed, len(filed), got, want)
		}
	}
}

func TestParkedReportsAreFoundByDate(t *testing.T) {
	const day = 86_400_000
	a := newArchive(t)
	_, err := a.Apply(1, Command{Now: day, Reports: []Submission{{ID: "own/a"}}})
	must(t, err)
	for p := Position(1); p < 5; p++ {
		r := Record{Position: p, Stored: int64(p+1) * day, ID: fmt.Sprint("filed/", p)}
		must(t, a.MakeWay([]Record{r}))
		must(t, a.Adopt(File{Name: "f", First: p, Last: p, Newest: r.Stored}, nil, r.Stored, 0))
	}
	must(t, a.Unpark())
	for run := (Run{Last: 1}); len(run.Records) == 0; must(t, err) {
		if run.UpTo >= run.Last {
			t.Fatal("the search ended without it")
		}
		run, err = a.Search(Query{Until: day + 1}, run.UpTo)
	}
}

package archive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func newArchive(t testing.TB) *Archive {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quiet{pebble.DefaultLogger}})
	must(t, err)
	t.Cleanup(func() { db.Close() })
	a, err := Open(db)
	must(t, err)
	return a
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// dump returns every key and value, but for the counts of writes, which are each copy's own.
func dump(t *testing.T, a *Archive) (all []string) {
	it, err := a.db.NewIter(nil)
	must(t, err)
	for it.First(); it.Valid(); it.Next() {
		if key := string(it.Key()); key != "s#" && key != "s+" {
			all = append(all, fmt.Sprintf("%q=%q", key, it.Value()))
		}
	}
	must(t, it.Close())
	return all
}

func TestAReportIsStoredOnceForAsLongAsItIsKept(t *testing.T) {
	a := newArchive(t)
	report, rival := Submission{"c/a", 90, []byte("1"), 0}, Submission{"c/a", 90, []byte("2"), 0}
	for i, step := range []struct {
		command Command
		want    []Verdict
	}{
		{Command{Now: 100, Reports: []Submission{report, report, rival}}, []Verdict{Stored, Repeated, Conflict}},
		{Command{Now: 195, Horizon: 95, Expire: true, Reports: []Submission{report, rival}}, []Verdict{Repeated, Conflict}},
		{Command{Now: 201, Horizon: 101, Expire: true, Reports: []Submission{report}}, []Verdict{TooOld}},
		{Command{Now: 150, Horizon: 50, Reports: []Submission{report}}, []Verdict{TooOld}}, // the clock was set back
	} {
		got, err := a.Apply(uint64(i+1), step.command)
		if err != nil || !slices.Equal(got.Verdicts, step.want) {
			t.Errorf("step %d: got %v, %v; want %v", i, got.Verdicts, err, step.want)
		}
	}
	if left := dump(t, a); len(left) != 1 {
		t.Errorf("expiry left more than the state: %v", left)
	}
}

func TestNewReportsAreTakenOnceWildClocksAreSetRight(t *testing.T) {
	a := newArchive(t)
	_, err := a.Apply(1, Command{Now: 9100, Horizon: 9000, Expire: true})
	must(t, err)
	got, err := a.Apply(2, Command{Now: 200, Horizon: 100, Reports: []Submission{{"c/a", 190, []byte("1"), 0}}})
	if err != nil || got.Verdicts[0] != Stored {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestACallHoldsOnlyItsOwnReports(t *testing.T) {
	a := newArchive(t)
	var command Command
	for _, id := range []string{"c1-x/a", "c1/b", "c10/a", "c1/a", "c/1"} {
		command.Reports = append(command.Reports, Submission{ID: id, Body: []byte(id)})
	}
	_, err := a.Apply(1, command)
	must(t, err)
	if got, err := a.FindCall("c1"); err != nil || len(got.Records) != 2 || got.Records[0].ID != "c1/a" || got.Records[1].ID != "c1/b" {
		t.Errorf("got %v, %v", got, err)
	}
}

// The sources keep changing under the refill: reports come, expire, and come again under the same ids.
func TestARefillFromMovingSourcesEndsInAnExactCopy(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := randomLog(random, 200)
		advance := func(a *Archive, entries int) {
			for _, command := range log[a.State().Applied:min(int(a.State().Applied)+entries, len(log))] {
				_, err := a.Apply(a.State().Applied+1, command)
				must(t, err)
			}
		}
		behind, sources := newArchive(t), []*Archive{newArchive(t), newArchive(t)}
		advance(behind, random.IntN(60))
		advance(sources[0], 70)
		advance(sources[1], 60)
		for done := false; !done; {
			source := sources[random.IntN(2)]
			advance(source, random.IntN(4))
			page, err := source.Page(Want{behind.State().Files, behind.State().Records, 5, behind.State().Removals, 0})
			must(t, err)
			page, err = ReadPage(bytes.NewReader(page.Encode()))
			must(t, err)
			if err := behind.Absorb(page); err != ErrBehind {
				must(t, err)
				done = behind.State().Whole()
			}
			behind, err = Open(behind.db) // as after a restart
			must(t, err)
		}
		advance(behind, len(log))
		advance(sources[0], len(log))
		if got, want := dump(t, behind), dump(t, sources[0]); !slices.Equal(got, want) {
			t.Fatalf("seed %d:\n got %v\nwant %v", seed, got, want)
		}
	}
}

// Files are sealed and expire under the refill, which must end with the same manifests and, once it has their indexes, find the same.
func TestARefillWhileReportsAreSealedFindsEachReportOnce(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		source, behind, indexes := newArchive(t), newArchive(t), map[Position][]byte{}
		var log []Command
		step := func() {
			now, s := int64(len(log)), source.State()
			command := Command{Now: now, Horizon: now - 40, Expire: true, Reports: []Submission{{fmt.Sprint(now/2, "/", now), now, []byte("r"), s.Last}}}
			if page, _ := source.Page(Want{s.Sealed, s.Sealed, Position(1 + random.IntN(9)), 0, 0}); s.Last > s.Sealed+12 && random.IntN(3) == 0 {
				var index FileIndex
				for n, r := range page.Records {
					index.Add(n, r.ID)
				}
				last := page.Records[len(page.Records)-1]
				command.Seal, indexes[s.Sealed+1] = &File{Name: "f", First: s.Sealed + 1, Last: last.Position, Newest: last.Stored}, index.Encode()
			}
			log = append(log, command)
			_, err := source.Apply(uint64(len(log)), command)
			must(t, err)
		}
		follow := func(upTo int) {
			for i := range upTo {
				_, err := behind.Apply(uint64(i+1), log[i])
				must(t, err)
			}
		}
		for range 100 {
			step()
		}
		follow(random.IntN(100))
		for done := false; !done; done = behind.State().Whole() {
			step()
			page, err := source.Page(Want{behind.State().Files, behind.State().Records, 3, 0, 0})
			must(t, err)
			page.Files = page.Files[:min(len(page.Files), 2)]
			must(t, behind.Absorb(page))
		}
		follow(len(log))
		for s := behind.State(); !s.Searchable(); s = behind.State() {
			if _, err := behind.Find("no/such"); err != ErrIncomplete {
				t.Fatalf("seed %d: a search of half an index gave %v", seed, err)
			}
			f, err := behind.FileAt(s.Indexed + 1)
			must(t, err)
			must(t, behind.Index(f, indexes[f.First]))
		}
		for call := range len(log) / 2 {
			got, err1 := behind.FindCall(fmt.Sprint(call))
			want, err2 := source.FindCall(fmt.Sprint(call))
			if kept := Position(2*call) >= source.State().Expired; err1 != nil || err2 != nil || !reflect.DeepEqual(got, want) || kept && len(got.Records)+len(got.Parts) == 0 {
				t.Fatalf("seed %d, call %d:\n got %v, %v\nwant %v, %v", seed, call, got, err1, want, err2)
			}
		}
	}
}

func TestAReportThatWasNotCheckedAgainstEveryFileIsNotStored(t *testing.T) {
	a := newArchive(t)
	report, file := Submission{ID: "c/a", Body: []byte("1")}, &File{Name: "f", First: 1, Last: 1}
	for i, step := range []struct {
		command Command
		want    []Verdict
	}{
		{Command{Reports: []Submission{report}}, []Verdict{Stored}},
		{Command{Seal: file, Reports: []Submission{report}}, []Verdict{Unchecked}},
		{Command{Seal: file, Reports: []Submission{{ID: "c/b", Checked: 1}}}, []Verdict{Stored}}, // a second leader sealed it too
	} {
		if got, err := a.Apply(uint64(i+1), step.command); err != nil || !slices.Equal(got.Verdicts, step.want) {
			t.Errorf("step %d: got %v, %v; want %v", i, got.Verdicts, err, step.want)
		}
	}
}

func randomLog(random *rand.Rand, length int) (log []Command) {
	for now := range int64(length) {
		command := Command{Now: now, Horizon: now - 25, Expire: random.IntN(3) == 0}
		for range random.IntN(4) {
			command.Reports = append(command.Reports, Submission{
				fmt.Sprint("c/", random.IntN(60)), now - random.Int64N(30), []byte{byte(random.IntN(2))}, 0,
			})
		}
		log = append(log, command)
	}
	return log
}

func FuzzCommand(f *testing.F) {
	f.Add(Command{Now: 5, Horizon: -1, Expire: true, Reports: []Submission{{"c/a", 1, []byte("{}"), 3}}}.Encode())
	f.Add(Command{Seal: &File{Name: "f", Sums: []byte{1}}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := ParseCommand(b); err == nil {
			if again, err := ParseCommand(c.Encode()); err != nil || !reflect.DeepEqual(c, again) {
				t.Errorf("%+v became %+v, %v", c, again, err)
			}
		}
	})
}

func FuzzPage(f *testing.F) {
	f.Add(Page{Summary{Applied: 3, Last: 7}, []File{{Name: "f"}}, []Record{{7, 1, "c/a", []byte("{}")}}, []Record{{1, 9, "", []byte("{}")}}, nil, 0, 0}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, err := ReadPage(bytes.NewReader(b)); err == nil {
			if again, err := ReadPage(bytes.NewReader(p.Encode())); err != nil || !reflect.DeepEqual(p, again) {
				t.Errorf("%+v became %+v, %v", p, again, err)
			}
		}
	})
}

// BenchmarkASecondOfAFullArchive stores one second of a fleet's reports, and expires as many.
func BenchmarkASecondOfAFullArchive(b *testing.B) {
	const perSecond, kept = 2500, 100
	a, body, second := newArchive(b), bytes.Repeat([]byte("report "), 130), int64(0)
	step := func() {
		second++
		command := Command{Now: second, Horizon: second - kept, Expire: true}
		for range perSecond {
			command.Reports = append(command.Reports, Submission{fmt.Sprint(rand.Uint64(), "/a"), second, body, 0})
		}
		_, err := a.Apply(uint64(second), command)
		must(b, err)
	}
	for range kept {
		step()
	}
	for b.Loop() {
		step()
	}
}

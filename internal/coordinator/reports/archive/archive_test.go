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

// dump returns every key and value.
func dump(t *testing.T, a *Archive) (all []string) {
	it, err := a.db.NewIter(nil)
	must(t, err)
	for it.First(); it.Valid(); it.Next() {
		all = append(all, fmt.Sprintf("%q=%q", it.Key(), it.Value()))
	}
	must(t, it.Close())
	return all
}

func TestAReportIsStoredOnceForAsLongAsItIsKept(t *testing.T) {
	a := newArchive(t)
	report, rival := Submission{"c/a", 90, []byte("1")}, Submission{"c/a", 90, []byte("2")}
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
	got, err := a.Apply(2, Command{Now: 200, Horizon: 100, Reports: []Submission{{"c/a", 190, []byte("1")}}})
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
	if got, err := a.Call("c1"); err != nil || string(bytes.Join(got, []byte(" "))) != "c1/a c1/b" {
		t.Errorf("got %q, %v", got, err)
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
			page, err := source.Page(behind.State().Last, 5)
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

func randomLog(random *rand.Rand, length int) (log []Command) {
	for now := range int64(length) {
		command := Command{Now: now, Horizon: now - 25, Expire: random.IntN(3) == 0}
		for range random.IntN(4) {
			command.Reports = append(command.Reports, Submission{
				fmt.Sprint("c/", random.IntN(60)), now - random.Int64N(30), []byte{byte(random.IntN(2))},
			})
		}
		log = append(log, command)
	}
	return log
}

func FuzzCommand(f *testing.F) {
	f.Add(Command{Now: 5, Horizon: -1, Expire: true, Reports: []Submission{{"c/a", 1, []byte("{}")}}}.Encode())
	f.Add(Command{Reports: []Submission{{"c/a", 1, make([]byte, packAbove)}}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := ParseCommand(b); err == nil {
			if again, err := ParseCommand(c.Encode()); err != nil || !reflect.DeepEqual(c, again) {
				t.Errorf("%+v became %+v, %v", c, again, err)
			}
		}
	})
}

func FuzzPage(f *testing.F) {
	f.Add(Page{State{Applied: 3, Last: 7}, []Record{{7, 1, "c/a", []byte("{}")}}}.Encode())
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
			command.Reports = append(command.Reports, Submission{fmt.Sprint(rand.Uint64(), "/a"), second, body})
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

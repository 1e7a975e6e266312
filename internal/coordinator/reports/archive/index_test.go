package archive

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

func TestAnIndexThatIsCopiedInRunsIsTheSame(t *testing.T) {
	const first, second = 100, 2 * runBytes / lineBytes
	source, blank := newArchive(t), newArchive(t)
	var many Command
	for n := range first + second {
		many.Reports = append(many.Reports, Submission{ID: fmt.Sprint("c", n, "/a"), Body: []byte("r")})
	}
	files := []File{{Name: "f", First: 1, Last: first}, {Name: "g", First: first + 1, Last: Position(first + second), Rows: []int{7}}}
	for i, command := range []Command{many, {Seal: &files[0]}, {Seal: &files[1]}, {}, {}} {
		if _, err := source.IndexOf(files[1].First, nil); i < 4 && err != ErrIncomplete {
			t.Errorf("before step %d it has only part of that index, and says %v", i, err)
		}
		_, err := source.Apply(uint64(i+1), command)
		must(t, err)
	}
	for _, f := range files {
		for run := (IndexRun{Next: []byte{}}); run.Next != nil; {
			var err error
			run, err = source.IndexOf(f.First, run.Next)
			must(t, err)
			must(t, blank.Index(f, run.Lines))
		}
	}
	index := func(a *Archive) []string {
		return slices.DeleteFunc(dump(t, a), func(line string) bool { return !strings.HasPrefix(line, `"x`) })
	}
	if got, want := index(blank), index(source); len(want) != first+second || !slices.Equal(got, want) {
		t.Errorf("%d keys were copied, and differ from the %d", len(got), len(want))
	}
}

// The newest file's records are still being tidied, so some of them are not yet in the index.
func TestARestoredArchiveFindsEverySealedReportWithoutTheBucket(t *testing.T) {
	const reports = 3 * atOnce
	source, restored := newArchive(t), newArchive(t)
	must(t, source.Found(1, 0))
	var filing Command
	for n := range reports {
		filing.Reports = append(filing.Reports, Submission{ID: fmt.Sprint(n, "/a"), Body: []byte("r")})
	}
	for i, cmd := range []Command{filing, {Seal: &File{First: 1, Last: reports}}} {
		_, err := source.Apply(uint64(i+1), cmd)
		must(t, err)
	}
	var backup bytes.Buffer
	must(t, source.Export(&backup))
	must(t, restored.Import(&backup, nil))
	for n, r := range filing.Reports {
		found, err := restored.Find(r.ID)
		if must(t, err); !slices.ContainsFunc(found.Parts, func(p Part) bool { return p.First <= Position(n+1) && Position(n+1) <= p.Last }) {
			t.Fatalf("%s is looked for in %+v", r.ID, found.Parts)
		}
	}
}

// An interrupted writer does something before each write.
type interrupted struct {
	bytes.Buffer
	by func()
}

func (w *interrupted) Write(b []byte) (int, error) {
	w.by()
	return w.Buffer.Write(b)
}

// Reports come, are sealed and expire between its pages, and the index comes to more than one.
func TestABackupTakenWhileFilesAreSealedFindsAllThatItHolds(t *testing.T) {
	need.Time(t)
	const each = 3 * atOnce / 2
	source, restored := newArchive(t), newArchive(t)
	must(t, source.Found(1, 0))
	id := func(p Position) string { return fmt.Sprint(uint64(p), "/a") }
	var now int64
	backup := interrupted{by: func() {
		now++
		s, filing := source.State(), Command{Now: now}
		for p := s.Last + 1; p <= s.Last+each; p++ {
			filing.Reports = append(filing.Reports, Submission{ID: id(p), Born: now, Body: []byte("r"), Checked: s.Last})
		}
		sealing := Command{Now: now, Seal: &File{First: s.Sealed + 1, Last: s.Last + each - 7, Newest: now}}
		for _, cmd := range []Command{filing, {Now: now, Expire: true, Horizon: now - 22}, sealing} {
			_, err := source.Apply(source.State().Applied+1, cmd)
			must(t, err)
		}
	}}
	for range 25 {
		backup.by()
	}
	was := source.State()
	must(t, source.Export(&backup))
	must(t, restored.Import(&backup, nil))
	if s := restored.State(); s.Summary != was.Summary || s.Expired == 0 || now < 25+3 {
		t.Fatalf("%+v is restored as %+v, in %d pages", was, s, now-25)
	}
	for p := was.Expired + 1; p <= was.Last; p++ {
		found, err := restored.Find(id(p))
		if must(t, err); p <= was.Sealed != slices.ContainsFunc(found.Parts, func(in Part) bool { return in.First <= p && p <= in.Last }) {
			t.Fatalf("%d is looked for in %+v", p, found.Parts)
		}
	}
}

package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"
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

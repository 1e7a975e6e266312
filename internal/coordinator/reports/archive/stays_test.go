package archive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

func openIn(t *testing.T, a *Archive, call string) []string {
	found, err := a.FindCall(call)
	must(t, err)
	return found.Stays
}

func TestAStayIsOpenUntilItsReportIsStoredOrWouldHaveExpired(t *testing.T) {
	a := newArchive(t)
	const x, y = "c/x~1-a", "c/y~1-b"
	both := Stays([]byte(x + "\n" + y + "\n"))
	for i, step := range []struct {
		Command
		want []string
	}{
		{Command{Now: 100, Reports: []Submission{both, both}}, []string{x, y}},
		{Command{Now: 110, Reports: []Submission{{ID: x, Born: 100, Body: []byte("1")}, both}}, []string{y}},
		{Command{Now: 200, Horizon: 100, Expire: true}, []string{y}},
		{Command{Now: 201, Horizon: 101, Expire: true}, nil},
		{Command{Now: 1 << 40, Reports: []Submission{both}}, []string{y}}, // by a wrong clock
		{Command{Now: 300, Horizon: 200, Expire: true}, []string{y}},
		{Command{Now: 401, Horizon: 301, Expire: true}, nil},
	} {
		_, err := a.Apply(uint64(i+1), step.Command)
		if must(t, err); !slices.Equal(openIn(t, a, "c"), step.want) {
			t.Errorf("step %d leaves %v open, want %v", i, openIn(t, a, "c"), step.want)
		}
	}
	if left := dump(t, a); len(left) != 1 {
		t.Errorf("expiry left more than the state: %v", left)
	}
}

func TestATokenHasFewOpenStaysAndIsMissedForTheRest(t *testing.T) {
	a := newArchive(t)
	var opening, filing Command
	for n := range 10 * mostOpen {
		id := fmt.Sprint("c/x-y~1-", n)
		opening.Reports = append(opening.Reports, Stays([]byte(id+"\n")))
		if n < mostOpen {
			filing.Reports = append(filing.Reports, Submission{ID: id, Body: []byte("1")})
		}
	}
	for i, cmd := range []Command{opening, filing} {
		_, err := a.Apply(uint64(i+1), cmd)
		if must(t, err); len(openIn(t, a, "c")) != []int{mostOpen + 1, 1}[i] {
			t.Errorf("step %d leaves open %v", i, openIn(t, a, "c"))
		}
	}
}

// Stays go on opening, some of them twice, and closing while a copy that was behind is refilled.
func TestOpenStaysAreCopiedByARefillAndABackup(t *testing.T) {
	source, copied, restored, random := newArchive(t), newArchive(t), newArchive(t), rand.New(rand.NewPCG(1, 1))
	var log []Command
	id := func() string { return fmt.Sprintf("c/%d~1-a", random.IntN(300*len(log)+1)) }
	advance := func(entries int) {
		for range entries {
			var cmd Command
			var lines []byte
			for range 300 {
				lines = fmt.Appendln(lines, id())
			}
			for range 50 {
				cmd.Reports = append(cmd.Reports, Submission{ID: id(), Body: []byte("1")})
			}
			cmd.Reports = append(cmd.Reports, Stays(lines))
			log = append(log, cmd)
			_, err := source.Apply(uint64(len(log)), cmd)
			must(t, err)
		}
	}
	catchUp := func() {
		for index := copied.State().Applied; index < uint64(len(log)); index++ {
			_, err := copied.Apply(index+1, log[index])
			must(t, err)
		}
	}
	advance(3)
	catchUp()
	advance(30)
	for first := true; first || !copied.State().Whole(); first = false {
		page, err := source.Page(Want{Records: copied.State().Records, Count: 600, Stays: copied.State().Stays})
		must(t, err)
		must(t, copied.Absorb(page))
		advance(2)
	}
	catchUp()
	var backup bytes.Buffer
	for must(t, source.Export(&backup)); backup.Len() > 0; {
		page, err := ReadPage(&backup)
		must(t, err)
		must(t, restored.Absorb(page))
	}
	if !slices.Equal(dump(t, source), dump(t, copied)) || !slices.Equal(dump(t, source), dump(t, restored)) || len(openIn(t, source, "c")) <= 2*pageStays {
		t.Errorf("the source has %d, its copy %d, and its backup %d", len(openIn(t, source, "c")), len(openIn(t, copied, "c")), len(openIn(t, restored, "c")))
	}
}

func TestAReportClosesAllThatIsKnownOfItsStayButNoOverflow(t *testing.T) {
	a := newArchive(t)
	const id = "c/x~1-a"
	overflow := Overflow("c") + "1" + Shown
	all := Stays(fmt.Appendf(nil, "%s\n%s\n%s\n%s\n", id+Withdrawn, id+Shown, id, overflow))
	_, err := a.Apply(1, Command{Reports: []Submission{all}})
	if must(t, err); len(openIn(t, a, "c")) != 4 || len(openIn(t, a, "d")) != 0 {
		t.Errorf("%v are open, and %v in another call", openIn(t, a, "c"), openIn(t, a, "d"))
	}
	_, err = a.Apply(2, Command{Reports: []Submission{{ID: id, Body: []byte("1")}, all}})
	if must(t, err); !slices.Equal(openIn(t, a, "c"), []string{overflow}) {
		t.Errorf("%v are left open", openIn(t, a, "c"))
	}
}

func TestAllTheStaysThatATokenMayBeginAtOnceCanClose(t *testing.T) {
	a := newArchive(t)
	var opened, filed Command
	for n := range 100 {
		id := fmt.Sprintf("c/p~1-%016x", n)
		opened.Reports, filed.Reports = append(opened.Reports, Stays([]byte(id+"\n"))), append(filed.Reports, Submission{ID: id})
	}
	for i, c := range []Command{opened, filed} {
		_, err := a.Apply(uint64(i+1), c)
		must(t, err)
	}
	if open := openIn(t, a, "c"); len(open) > 0 {
		t.Errorf("%q stay open", open)
	}
}

func TestEveryStayClosesHoweverManyHaveWaited(t *testing.T) {
	need.Fix(t, "CR10")
	a := newArchive(t)
	var opening, filing Command
	for n := range mostOpen + 1 {
		id := fmt.Sprint("c/x~1-", n)
		opening.Reports, filing.Reports = append(opening.Reports, Stays([]byte(id+"\n"))), append(filing.Reports, Submission{ID: id, Body: []byte("1")})
	}
	for i, cmd := range []Command{opening, filing} {
		_, err := a.Apply(uint64(i+1), cmd)
		must(t, err)
	}
	if open := openIn(t, a, "c"); len(open) > 0 {
		t.Errorf("%v stay open", open)
	}
}

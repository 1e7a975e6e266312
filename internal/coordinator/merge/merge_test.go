package merge

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
)

// A world is some cells that store reports at uneven rates, each by its own clock. A report is dated before it is committed.
type world struct {
	*rand.Rand
	now   time.Time
	cells []*store
}

type store struct {
	name  string
	rate  float64
	skew  time.Duration
	lines []client.Listed
}

const pageLines = 50

func newWorld(seed uint64, cells int, skew time.Duration) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0)}
	for range cells {
		w.addCell(skew)
	}
	return w
}

func (w *world) addCell(skew time.Duration) {
	w.cells = append(w.cells, &store{name: fmt.Sprint(len(w.cells)), rate: w.Float64(), skew: time.Duration((2*w.Float64() - 1) * float64(skew))})
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(50 * time.Millisecond) {
		for _, s := range w.cells {
			if w.Float64() < s.rate {
				n := len(s.lines) + 1
				dated := w.now.Add(s.skew - time.Duration(w.IntN(300))*time.Millisecond)
				s.lines = append(s.lines, client.Listed{ID: fmt.Sprint(s.name, "/", n), Stored: dated, Next: fmt.Sprint(n)})
			}
		}
	}
}

// page is sometimes short or empty though there is more, as a search's is.
func (w *world) page(after string) client.Page {
	cursor, _ := ParseCursor(after, "0")
	pages := map[string]client.Page{}
	for _, s := range w.cells {
		from, _ := strconv.Atoi(cursor[s.name])
		to := min(from+pageLines, len(s.lines))
		if w.IntN(20) == 0 {
			to = from + w.IntN(to-from+1)
		}
		pages[s.name] = client.Page{Reports: s.lines[from:to], Next: fmt.Sprint(to), More: to < len(s.lines)}
	}
	return Reports(cursor, pages)
}

func (w *world) all() (ids []string) {
	for _, s := range w.cells {
		for _, l := range s.lines {
			ids = append(ids, l.ID)
		}
	}
	return ids
}

// list reads to the end, while reports go on coming.
func (w *world) list(after string, pages func(string) client.Page) (ids []string, next string) {
	for p, tries := (client.Page{Next: after, More: true}), 0; p.More && tries < 1000; tries++ {
		p = pages(p.Next)
		for _, l := range p.Reports {
			ids = append(ids, l.ID)
		}
		next = p.Next
		w.run(50 * time.Millisecond)
	}
	return ids, next
}

func only(ids []string, keep func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !keep(id) })
}

func setOf(ids []string) func(string) bool {
	set := map[string]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return func(id string) bool { return set[id] }
}

func TestAReaderThatFollowsGetsEachReportOnceWhateverTheClocksDo(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed, 1, 0)
		w.run(10 * time.Second)
		got, next := w.all(), fmt.Sprint(len(w.all())) // it began before there were cells
		for range 20 {
			switch w.IntN(5) {
			case 0:
				w.addCell(time.Hour)
			case 1:
				w.cells[w.IntN(len(w.cells))].skew = time.Duration(w.IntN(3)-1) * 365 * 24 * time.Hour
			}
			w.run(time.Duration(w.IntN(5000)) * time.Millisecond)
			acknowledged := w.all()
			var more []string
			more, next = w.list(next, w.page)
			if got = append(got, more...); len(only(acknowledged, setOf(got))) < len(acknowledged) {
				t.Fatalf("seed %d: a listing has ended without all that was stored before it began", seed)
			}
		}
		for _, s := range w.cells {
			ofCell := func(id string) bool { return strings.HasPrefix(id, s.name+"/") }
			if its := only(got, ofCell); !slices.Equal(its, only(w.all(), ofCell)[:len(its)]) {
				t.Fatalf("seed %d: cell %s's reports came as %v", seed, s.name, its)
			}
		}
	}
}

func TestListingsAgreeOnTheOrderOfWhatWasStoredBeforeTheyBegan(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed, 4, 5*time.Second)
		w.run(30 * time.Second)
		stored := setOf(w.all())
		first, _ := w.list("", w.page)
		second, _ := w.list("", w.page)
		if !slices.Equal(only(first, stored), only(second, stored)) {
			t.Fatalf("seed %d: the orders differ", seed)
		}
	}
}

func FuzzParseCursor(f *testing.F) {
	f.Add("0.12-ab_eu.")
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := ParseCursor(text, "0"); err == nil && strings.Contains(text, nameMark) {
			if again, err := ParseCursor(c.String(), "0"); !maps.Equal(c, again) {
				t.Errorf("%v is read again as %v, %v", c, again, err)
			}
		}
	})
}

func TestLiveCallsAreListedOnceAndInOrderHoweverUnevenTheCellsAre(t *testing.T) {
	for seed := range uint64(100) {
		random, cells := rand.New(rand.NewPCG(seed, 0)), make([][]string, 3)
		var want, got []string
		for n := range random.IntN(60) {
			name, i := fmt.Sprintf("c%02d", n), random.IntN(1+random.IntN(3))
			want, cells[i] = append(want, name), append(cells[i], name)
		}
		limit := 1 + random.IntN(10)
		for after, each := "", 1+random.IntN(limit); ; {
			pages := make([]backend.LivePage, len(cells))
			for i, names := range cells {
				pages[i].Total = len(names)
				for _, name := range only(names, func(name string) bool { return name > after }) {
					if pages[i].Calls = append(pages[i].Calls, backend.LiveCall{Call: name}); len(pages[i].Calls) == each {
						pages[i].Next = name
						break
					}
				}
			}
			p := Live(pages, limit)
			if len(p.Calls) > limit || p.Total != len(want) {
				t.Fatalf("seed %d: got %+v", seed, p)
			}
			for _, c := range p.Calls {
				got = append(got, c.Call)
			}
			if after = p.Next; after == "" {
				break
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

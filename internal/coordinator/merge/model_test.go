package merge

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
)

// byWatermark ends each page at the earliest cell's clock, less a second. The last page waits until that has passed the latest clock at the listing's start.
func (w *world) byWatermark() func(string) client.Page {
	clocks := func() (earliest, latest time.Time) {
		earliest, latest = w.now.Add(w.cells[0].skew), w.now.Add(w.cells[0].skew)
		for _, s := range w.cells {
			if c := w.now.Add(s.skew); c.Before(earliest) {
				earliest = c
			} else if c.After(latest) {
				latest = c
			}
		}
		return earliest, latest
	}
	_, began := clocks()
	return func(after string) client.Page {
		earliest, _ := clocks()
		mark, whole := earliest.Add(-time.Second), make([][]client.Listed, len(w.cells))
		for i, s := range w.cells {
			whole[i] = s.lines
			for n, l := range s.lines {
				if l.Stored.After(mark) {
					s.lines = s.lines[:n]
					break
				}
			}
		}
		p := w.page(after)
		for i, s := range w.cells {
			s.lines = whole[i]
		}
		p.More = p.More || mark.Before(began)
		return p
	}
}

func TestModel(t *testing.T) {
	for _, skew := range []time.Duration{0, 400 * time.Millisecond, 5 * time.Second, time.Hour} {
		for _, design := range []string{"heads", "watermark"} {
			var polls, stuck, lines, swapped, read int
			var took time.Duration
			for seed := range uint64(40) {
				w := newWorld(seed, 4, skew)
				var got, more []string
				next := ""
				for range 10 {
					w.run(time.Second)
					pages, began, acknowledged := w.page, w.now, w.all()
					if design == "watermark" {
						pages = w.byWatermark()
					}
					more, next = w.list(next, pages)
					got, polls, took = append(got, more...), polls+1, took+w.now.Sub(began)
					if len(only(acknowledged, setOf(got))) < len(acknowledged) {
						stuck++
						break
					}
				}
				w.read = 0
				later, _ := w.list("", w.page)
				read, lines = read+100*w.read/len(later), lines+len(got)
				for i, id := range only(later, setOf(got)) {
					if got[i] != id {
						swapped++
					}
				}
			}
			fmt.Printf("skew %v %s: a poll takes %v, unfinished after 50 s %d of %d, in another place than a later listing %d of %d, lines read per line %.2f\n",
				skew, design, took/time.Duration(polls), stuck, polls, swapped, lines, float64(read)/4000)
		}
	}
}

//go:build linux

package main

import (
	"fmt"
	"os"
	"runtime/pprof"
	"sync"
	"time"
)

// rotaPrefix begins the names of a rota's calls.
const rotaPrefix = "rota-"

// A Rota is several lines of calls, one after another on each. Every process that is given the same rota plays one slot of the same calls.
// So one SDK lives through many calls, and processes on separate machines need no orders.
type Rota struct {
	App
	Keys, Dir   string
	Slot, Lines int
	// From, Until and Length are in microseconds of true time.
	From, Until, Length int64
}

// play returns when the slot's last call has ended. A process that was killed rejoins what is left.
func (o Rota) play() {
	sizes, who := []int{2, 3, 2, 4, 2, 2}, fmt.Sprint("p", o.Slot)
	r := &Rig{Keys: o.Keys, Dir: o.Dir}
	r.open()
	r.gaugeSelf("before", who)
	var calls sync.WaitGroup
	for line := range o.Lines {
		if o.Slot >= sizes[line%len(sizes)] {
			continue
		}
		d := &Device{Host: here, App: o.App, Kind: "clean", Life: time.Hour, rig: r}
		d.Region, d.KeysOnly, d.People = []string{"east", "west"}[line%2], line%6 == 4, line%2 == 1
		calls.Go(func() {
			// The first call is cut short, so that the lines do not all hang up together.
			from, until := o.From, o.From+o.Length/2+o.Length*int64(line)/int64(2*o.Lines)
			for n := 0; from < o.Until-5e6; n, from, until = n+1, until, until+o.Length {
				end := min(until, o.Until)
				if sleepUntil(from); now() > end-2e6 {
					continue
				}
				run := (1000+(now()-o.From)/1e5)*1000 + int64(4*line+o.Slot) // it rises, and is nobody else's
				_, a := d.enrol(fmt.Sprintf("%s%d-%d", rotaPrefix, line, n), who, uint32(run))
				out, orders := open(a.Out), make(chan string, 8)
				calls.Go(func() { sleepUntil(end); orders <- "hangup 90000" })
				calls.Go(func() { a.stay(out, orders); out.Close() })
			}
		})
	}
	calls.Wait()
	sleep(2) // for connections that are closing
	r.gaugeSelf("after", who)
	pprof.Lookup("goroutine").WriteTo(os.Stdout, 1) // so that the log names any that are left
}

func sleepUntil(t int64) { sleep(float64(t-now()) / 1e6) }

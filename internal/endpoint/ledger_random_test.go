package endpoint_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// Three names dial, dial again, hang up and give up at random, while paths come and go and pages sleep. Nobody crashes.
func TestWhateverHappensEveryAccountOfThoseWhoFiledIsSettledAndTrue(t *testing.T) {
	seeds := uint64(4)
	if need.Long() {
		seeds = 40
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, dice := newWorld(t, seed), rand.New(rand.NewPCG(seed, 5))
			dialled, placed, left := map[*device]time.Duration{}, map[*device]time.Duration{}, map[*device]time.Duration{}
			var watch func()
			watch = func() {
				for _, d := range w.devices {
					if placed[d] == 0 && d.Admitted() {
						placed[d] = w.Now()
					}
					if left[d] == 0 && d.Err() != nil {
						left[d] = w.Now()
					}
				}
				w.After(tick/2, watch)
			}
			watch()
			hangUp := func(d *device) {
				if d.Hangup(d.now()); left[d] == 0 {
					left[d] = w.Now()
				}
			}
			for range 12 {
				switch what, name := dice.IntN(8), three[dice.IntN(3)]; {
				case what < 3 || len(w.devices) == 0:
					dialled[w.dial(name, name+"'s")] = w.Now()
				case what < 5:
					d := w.devices[dice.IntN(len(w.devices))]
					if hangUp(d); dice.IntN(3) == 0 {
						d.GiveUp(d.now())
					}
				case what == 5:
					w.loss = float64(dice.IntN(3)) / 2
				default:
					w.befall(dice, w.devices...)
				}
				w.run(time.Duration(1+dice.IntN(3)*dice.IntN(800)) * time.Millisecond)
			}
			stays := map[uint32]*device{}
			for _, d := range w.devices {
				hangUp(d)
			}
			var reports []report.Report
			for i, r := range w.filed(25*time.Second, w.devices...) {
				if d := w.devices[i]; d.Admitted() {
					reports, stays[report.TagOf(r.Stay)] = append(reports, r), d
				}
			}
			for _, a := range report.Reconcile("c", reports).Accounts {
				for tag, from := range stays {
					to := stays[tag^a.Meeting]
					if to == nil || from.who.Party != a.From {
						continue
					}
					// A place is known everywhere a moment after it is given. A stay that its namesake has replaced may learn of that only later.
					start, end := from.ticksBy(placed[to]+5*hop), from.ticksBy(min(left[to], left[from]))
					counted := a.Captured == 0 || a.First >= from.ticksBy(dialled[to])-80 && a.First+a.Captured <= end+100
					covered := start >= end || to.Err() != nil || from.Err() != nil || a.First-a.UnheardBefore <= start && a.First-a.UnheardBefore+a.Captured+a.Unheard >= end-1
					if !a.Confirmed || !counted || !covered || a.Kind == "audio" && a.Played != len(to.heard[from.label]) {
						t.Errorf("%s to %s: frames %d to %d were owed, and %d sounds played: %+v", from.label, to.label, start, end, len(to.heard[from.label]), a)
					}
				}
			}
		})
	}
}

package endpoint_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestOneReceiversNarrowNetworkKeepsNoLargeFrameFromTheOthers(t *testing.T) {
	need.Time(t)
	for _, c := range []struct{ passes, page int }{{400, 400_000}, {1000, 1_000_000}, {200, 1_000_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			if wide, _ := turnPage(t, c.passes, c.page); wide < 150 {
				t.Errorf("the receiver with a sound network saw %d pictures in 5 s", wide)
			}
		})
	}
}

func TestALargeFrameCrossesANarrowNetwork(t *testing.T) {
	need.Time(t)
	for _, c := range []struct{ passes, page int }{{400, 400_000}, {300, 1_000_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			if wide, narrow := turnPage(t, c.passes, c.page); min(wide, narrow) < 150 {
				t.Errorf("the receiver behind it saw %d pictures in 5 s, and the other %d", narrow, wide)
			}
		})
	}
}

// turnPage shares a screen with two, one of whose networks passes only so many bytes at once.
// It returns how many pictures each sees in 5 s, long after the screen has turned to a page of the given size.
func turnPage(t *testing.T, passes, page int) (wide, narrow int) {
	w := newWorld(t, 1)
	all := w.gather("doctor", "nurse", "patient")
	doctor, nurse, patient := all[0], all[1], all[2]
	w.drops = func(to netip.AddrPort, bytes int) bool { return to == patient.addr && bytes > passes }
	doctor.size = func(frame.Order) int { return 3000 }
	w.run(5 * time.Second)

	turned := uint32(len(doctor.captured))
	doctor.size = func(o frame.Order) int {
		if o.Key || o.Ref < turned {
			return page
		}
		return 3000
	}
	w.run(10 * time.Second)
	for d, shown := range map[*device]*int{nurse: &wide, patient: &narrow} {
		d.read = func(f frame.Played) {
			if f.From == "doctor" && f.Kind == event.Video && !f.DecodeOnly {
				*shown++
			}
		}
	}
	w.run(5 * time.Second)
	return wide, narrow
}

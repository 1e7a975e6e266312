package send

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/forecast"
)

// sentOnce is a cargo with one copy.
func sentOnce(by *path, fate forecast.Fate) cargo {
	return cargo{copies: []sentCopy{{by: by, Packet: &forecast.Packet{Sent: time.Second, Fate: fate}}}}
}

func TestASymbolIsResentIfTheMixThatArrivedDidNotSolveIt(t *testing.T) {
	p := &peer{routes: routes{active: &path{}}}
	for fate, want := range map[forecast.Fate]bool{forecast.Arrived: true, forecast.InFlight: false, forecast.Lost: false} {
		mix := sentOnce(p.active, fate)
		window := []*sentFrame{
			{sources: []cargo{sentOnce(p.active, forecast.Arrived), sentOnce(p.active, forecast.Lost)}},
			{sources: []cargo{sentOnce(p.active, forecast.Arrived)}, mixes: []*cargo{&mix}},
		}
		if f, i := unsolved(window, p); (f == window[0] && i == 1) != want {
			t.Errorf("with a mix of fate %d, got symbol %d of %v", fate, i, f)
		}
	}
}

func TestWhatAPathThatWasLeftNeverDeliveredIsMissing(t *testing.T) {
	p := &peer{routes: routes{active: &path{}}, arrivedUpTo: 1100 * time.Millisecond}
	old, current := sentOnce(&path{}, forecast.InFlight), sentOnce(p.active, forecast.InFlight)
	if old.missing(p) == 1 {
		t.Error("it is missed as soon as it is overtaken")
	}
	if p.arrivedUpTo = 1300 * time.Millisecond; old.missing(p) != 1 || current.missing(p) == 1 {
		t.Errorf("300 ms on, it is missing with a chance of %g, and %g on the path in use", old.missing(p), current.missing(p))
	}
}

func TestWhatAFreshForecastNeverHeardOfIsMissingOnceOvertaken(t *testing.T) {
	p := &peer{routes: routes{active: &path{forecast: forecast.New(false)}}, arrivedUpTo: 1100 * time.Millisecond}
	if c := sentOnce(p.active, forecast.InFlight); c.missing(p) != 1 {
		t.Errorf("it is missing with a chance of %g", c.missing(p))
	}
}

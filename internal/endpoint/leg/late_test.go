package leg

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAQueueOfOurOwnDoesNotMakeNewsLate(t *testing.T) {
	k := newLink(400, 0, prompt)
	k.run(300, 3)
	k.run(2500, 0.4)
	for range 100 {
		if k.run(60, forecast.Horizon); k.isLate() {
			t.Fatalf("news counts as late behind a queue of %.1f s", k.waited)
		}
	}
}

func TestNewsIsLateOnlyForAsLongAsItIsHeldBack(t *testing.T) {
	k := newLink(3000, 0, prompt)
	k.run(1000, 3)
	k.round = late
	if k.run(1000, late+0.5); !k.isLate() {
		t.Error("news that is held back does not count as late")
	}
	k.round = prompt
	if k.run(1000, 0.1); k.isLate() {
		t.Error("prompt news still counts as late")
	}
}

func TestALegFallsWithAWayBackThatWasSteadyAndNotWithOneThatKeepsDipping(t *testing.T) {
	for _, again := range []bool{false, true} {
		k := newLink(3000, 0, late)
		k.run(1000, 5)
		k.Forecast(k.now, forecast.Doubt{Fall: 1, To: 400 * 125, At: k.now, Again: again}, &k.forecast)
		if fell := k.expectedKbps() < 1000; fell == again {
			t.Errorf("with an earlier fall %v, the leg is given as %.0f kbit/s", again, k.expectedKbps())
		}
	}
}

// One packet of the fall is heard of, and then only small frames that the bucket has passed at once.
func TestAFallThatTheLegBoreOutOutlastsItsNews(t *testing.T) {
	for _, fell := range []bool{true, false} {
		k := newLink(3000, 1600, late)
		k.run(1000, 5)
		k.Forecast(k.now, forecast.Doubt{Fall: 1, To: 400 * 125, At: k.now}, &k.forecast)
		if fell {
			k.rate = 400 * 125
		}
		k.send(4500)
		k.run(200, late+fallenMeasured+0.3)
		if thin := k.rationed(); thin != fell {
			t.Errorf("if the leg fell too is %v, it is given as %.0f kbit/s, with a proof of %.0f", fell, k.expectedKbps(), k.proof.rate/125)
		}
	}
}

// Both ways stop for a moment. The leg's news shows a wait, and then more than a fallen leg could have carried.
func TestAHiccupLeavesNoProof(t *testing.T) {
	need.Fix(t, "F2d")
	k := newLink(3000, 0, late)
	k.run(1000, 5)
	k.Forecast(k.now, forecast.Doubt{Fall: 1, To: 400 * 125, At: k.now}, &k.forecast)
	k.rate = 400 * 125
	k.run(1000, forecast.Horizon)
	k.rate = 3000 * 125
	k.run(2000, 0.2)
	if k.run(200, late+fallenMeasured+0.3); k.proof.rate > 0 {
		t.Errorf("it has a proof of %.0f kbit/s", k.proof.rate/125)
	}
}

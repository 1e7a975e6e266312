package send

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/forecast"
)

func TestAThinSpellDoesNotHideTheNextFall(t *testing.T) {
	var p punctuality
	now := 0.0
	// Each news is 0.1 s old when it comes, and has grown to the given age before the next.
	spell := func(seconds, age, kbps float64) (overdue bool) {
		for end := now + seconds; now < end; now += 0.06 {
			p.overdue(now, &forecast.Forecast{Age: 0.1, Promptest: 0.1}, kbps)
			overdue = p.overdue(now+0.03, &forecast.Forecast{Age: age, Promptest: 0.1}, kbps)
		}
		return overdue
	}
	spell(5, 0.13, 2500)
	spell(10, 0.3, 200)
	spell(1, 0.13, 500)
	if spell(5, 0.13, 2500) || !spell(0.01, 0.2, 2500) {
		t.Error("news that is 70 ms older than on the wide link should be overdue, and no other")
	}
}

func TestOnlyALegThatWaversIsTrustedEverLessAsItsNewsAges(t *testing.T) {
	for spread, want := range map[float64]float64{0: 1, 0.2: 0.5} {
		m := forecast.Guess()
		m.Spread = spread
		if left := unheardRoom(&forecast.Forecast{Model: m, Age: 8}) / unheardRoom(&forecast.Forecast{Model: m, Age: 4}); left != want {
			t.Errorf("with a spread of %g, news twice as old leaves %g of the room, want %g", spread, left, want)
		}
	}
}

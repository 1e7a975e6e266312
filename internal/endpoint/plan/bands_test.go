package plan

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestSevenReceiversAreBandedByWhatTheyCanUse(t *testing.T) {
	var s Situation
	for slot, kbps := range map[wire.Slot]float64{1: 80000, 2: 300, 3: 1100, 4: 9000, 5: 340, 6: 900, 7: 80000} {
		down := new(forecast.Forecast)
		down.Usual = 125 * kbps
		s.Audience, s.Receivers[slot].Paths = s.Audience|flight.Only(slot), []Path{{Down: down}}
	}
	s.Receivers[7].Enough = 320
	if got, want := s.bands(new(Plan)), [3]flight.Set{0b1010_0100, 0b0100_1000, 0b0001_0010}; got != want {
		t.Errorf("the bands are %08b, want %08b", got, want)
	}
	if s.Waiting = flight.Only(4); s.bands(new(Plan))[0] != s.Waiting {
		t.Errorf("one that waits shares a band: %08b", s.bands(new(Plan)))
	}
}

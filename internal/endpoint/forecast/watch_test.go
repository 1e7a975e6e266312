package forecast

import (
	"testing"
	"time"
)

func TestClocksThatDriftApartAreNotTakenForNeighbours(t *testing.T) {
	const length, apart, ppm = 50 * time.Millisecond, 10 * time.Millisecond, 400
	p := New(false)
	for now := time.Second; now < 15*time.Second; now += apart {
		arrival := now + length + now*ppm/1_000_000
		p.Sent(&Packet{Sent: now, Size: 100, Fate: Arrived, Arrival: arrival})
		p.Sent(&Packet{Sent: now, Size: 1000, Place: 1, Fate: Arrived, Arrival: arrival + time.Millisecond})
		p.Report(now+2*length, arrival+time.Millisecond, 0)
		if allowance := p.Forecast(now + 2*length).Allowance; allowance != 0 {
			t.Fatalf("at %v an empty link was limited to %.0f bytes a second", now, allowance)
		}
	}
}

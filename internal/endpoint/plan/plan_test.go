package plan

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/leg"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// steady is the forecast of a leg that never wavers, behind a queue of the given wait.
func steady(kbps float64, wait forecast.Seconds) *forecast.Forecast {
	q, f := leg.Maker{}.NewQueue(forecast.Direct), new(forecast.Forecast)
	m := forecast.Guess().Within(125 * kbps).AtLeast(125 * kbps)
	m.Spread = 0
	q.Learn(m)
	q.Charge(&forecast.Packet{Bytes: 125 * kbps * wait})
	q.Forecast(0, forecast.Doubt{}, f)
	f.Age, f.Promptest = 0.1, 0.1
	return f
}

func direct(upload int, kbps float64, wait forecast.Seconds) Path {
	return Path{Down: steady(kbps, wait), Downlink: upload, Upload: upload, Transit: 0.05, Alive: 1}
}

func relayed(downlink int, kbps float64) Path {
	p := direct(downlink, kbps, 0)
	p.Up, p.Upload = steady(20000, 0), 9
	return p
}

// planned is the plan after a second in which nothing changes.
func planned(receivers ...Receiver) Plan {
	s := &Situation{Rejoin: 1, Cost: func(int, flight.Set) float64 { return 1 }}
	for slot, r := range receivers {
		r.Recent = sharpKbps
		s.Receivers[slot], s.Audience = r, s.Audience|flight.Only(wire.Slot(slot))
	}
	s.Prepare()
	var p Planner
	for range 30 {
		p.Choose(s)
	}
	return p.Plan
}

func by(paths ...Path) Receiver { return Receiver{Paths: paths} }

func (p Plan) gets(slot int) float64 {
	if !p.To[slot].Gets {
		return 0
	}
	return p.Kbps[p.To[slot].Layer]
}

func within(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s is %.4g, want %g to %g", what, got, least, most)
	}
}

func TestAFrameTakesAnIdleLegAboutOneFramesTime(t *testing.T) {
	for _, kbps := range []float64{400, 1000, 2000} {
		within(t, "the share of the leg", planned(by(direct(0, kbps, 0))).gets(0)/kbps, 0.55, 1.1)
	}
	within(t, "kbit/s on a wide leg", planned(by(direct(0, 20000, 0))).gets(0), frame.MaxKbps, frame.MaxKbps)
}

func TestAQueueIsDrainedAndNoFrameIsSentThatWouldBeLate(t *testing.T) {
	within(t, "kbit/s behind 100 ms", planned(by(direct(0, 2000, 0.1))).gets(0), frame.MinKbps, 1000)
	within(t, "kbit/s behind 400 ms", planned(by(direct(0, 2000, 0.4))).gets(0), 0, 0)
}

func TestRepairDisplacesVideo(t *testing.T) {
	lossy := direct(0, 1000, 0)
	lossy.Down.Loss = 0.15
	within(t, "the bitrate under loss, over that without", planned(by(lossy)).gets(0)/planned(by(direct(0, 1000, 0))).gets(0), 0.5, 0.9)
}

func TestAPictureIsWorthNoMorePastEnough(t *testing.T) {
	r := by(direct(0, 20000, 0))
	r.Enough = 1000
	within(t, "kbit/s", planned(r).gets(0), 900, 1100)
}

func TestADeadPathIsLeftButNotOneThatIsNearlyAsGood(t *testing.T) {
	dead := direct(0, 3000, 0)
	dead.Alive = aliveStranded
	if to := planned(by(dead, relayed(0, 3000))).To[0]; to.Path != 1 && to.Copy != 1 {
		t.Errorf("frames go only by a dead path: %+v", to)
	}
	if to := planned(by(direct(0, 1500, 0), direct(1, 1600, 0))).To[0]; to.Path != 0 {
		t.Errorf("a few percent were worth a move: %+v", to)
	}
}

func TestAThinReceiverGetsALayerOfItsOwn(t *testing.T) {
	for name, p := range map[string]Plan{
		"by a relay": planned(by(relayed(0, 500)), by(relayed(1, 8000))),
		"directly":   planned(by(direct(0, 500, 0)), by(direct(1, 8000, 0))),
	} {
		within(t, "the thin one's kbit/s "+name, p.gets(0), 200, 500)
		within(t, "the wide one's kbit/s "+name, p.gets(1), 1200, frame.MaxKbps)
	}
}

// Each has measured its half of a thin uplink, a little differently.
func TestDirectPathsThatAreAboutAsWideShareALayer(t *testing.T) {
	p := planned(by(direct(0, 350, 0)), by(direct(1, 550, 0)))
	if p.To[0].Layer != p.To[1].Layer {
		t.Errorf("they have layers of their own: %+v", p)
	}
	within(t, "the thinner one's kbit/s", p.gets(0), 200, 450)
}

func TestAByteIsDearerBehindAQueue(t *testing.T) {
	price := func(wait forecast.Seconds) float64 {
		r := by(direct(0, 1000, wait))
		r.prepare()
		return r.Paths[0].Price(500, 0)
	}
	within(t, "the price behind 200 ms, over that behind 50 ms", price(0.2)/price(0.05), 3, 4.5)
}

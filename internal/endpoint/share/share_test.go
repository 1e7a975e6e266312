package share

import (
	"math"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/wire"
)

const (
	ms   = time.Millisecond
	kbps = 125.0
)

// wants is the demand of a receiver with room for so many kbit/s, of which it needs so many.
func wants(room, need float64) demand {
	return demand{need: need * kbps, cost: 1, free: math.MaxUint32, extra: 1, most: room * kbps}
}

// settle returns the grouping that holds after two seconds.
func settle(g grouping, demands []demand, uplink float64) grouping {
	var l layering
	for range 60 {
		g = l.regroup(g, demands, supply{uplink, steadySurplus})
	}
	return g
}

func TestReceiversShareALayerUnlessOneWouldSpoilIt(t *testing.T) {
	wide, near, thin := wants(2600, 1100), wants(2400, 1100), wants(400, 250)
	for name, c := range map[string]struct {
		demands  []demand
		uplink   float64
		from, to grouping
	}{
		"alike":                        {[]demand{wide, near, wide}, 10000 * kbps, grouping{}, grouping{}},
		"the thin one leaves":          {[]demand{wide, thin, wide}, 10000 * kbps, grouping{}, grouping{0, 1, 0}},
		"even on a tight uplink":       {[]demand{thin, wants(1800, 1000)}, 1800 * kbps, grouping{}, grouping{1, 0}},
		"a recovered one comes back":   {[]demand{near, wide}, 2800 * kbps, grouping{1, 2}, grouping{1, 1}},
		"one that wants nothing, goes": {[]demand{wide, wants(0, 200)}, 3000 * kbps, grouping{}, grouping{0, 1}},
	} {
		if got := settle(c.from, c.demands, c.uplink); got != c.to {
			t.Errorf("%s: layers %v, want %v", name, got, c.to)
		}
	}
}

func TestASenderGetsWhatItNeedsOfADownlinkBeforeTheRestIsShared(t *testing.T) {
	d := demand{need: 400 * kbps, cost: 1, free: 900 * kbps, extra: 0.3, least: 300 * kbps, most: mostVideo}
	if got := d.room(700 * kbps); got < 700*kbps || got > d.free {
		t.Errorf("with 900 kbit/s that no other needs, a layer that needs 700 got %.0f", got/kbps)
	}
	if d.free = 100 * kbps; d.room(700*kbps) != d.least {
		t.Errorf("on an overbooked downlink it got %.0f kbit/s, not its share", d.room(700*kbps)/kbps)
	}
}

func FuzzLayersNeverExceedTheUplinkOrAReceiver(f *testing.F) {
	f.Add(uint16(2400), uint16(1040), uint16(400), uint16(240), uint16(0), uint16(9), uint16(1600), uint8(3))
	f.Fuzz(func(t *testing.T, r0, n0, r1, n1, r2, n2, uplink uint16, which uint8) {
		demands := []demand{wants(float64(r0), float64(n0)+1), wants(float64(r1), float64(n1)+1), wants(float64(r2), float64(n2)+1)}
		g := settle(groupings[int(which)%len(groupings)], demands, float64(uplink)*kbps)
		layers := divide(g, demands, supply{float64(uplink) * kbps, 1})
		for i, d := range demands {
			if rate := layers[g[i]].rate; !(rate <= max(d.most, leastVideo)) || layers[0].rate+layers[1].rate+layers[2].rate > float64(uplink)*kbps+1 {
				t.Errorf("%v gives %v", g, layers)
			}
		}
	})
}

// pass offers a link as much as its ceiling allows for twenty seconds, and returns the mean offered and delivered in the last ten.
func pass(most, policer, chance float64) (offered, delivered float64) {
	const step, packet = 60 * ms, 1000
	var c ceiling
	for now := step; now <= 20*time.Second; now += step {
		sent := min(most, fill*c.limit(now))
		through := min(sent, policer) * (1 - chance)
		packets := sent * step.Seconds() / packet
		c.observe(now, now-step, tally{packets, packets * (1 - through/sent)}, through, 0, sent > policer)
		if now > 10*time.Second {
			offered, delivered = offered+sent*step.Seconds()/10, delivered+through*step.Seconds()/10
		}
	}
	return offered, delivered
}

func TestAPolicerSetsACeilingAndChanceDoesNot(t *testing.T) {
	if offered, delivered := pass(5000*kbps, 1500*kbps, 0); offered > 1.1*1500*kbps || delivered < 0.8*1500*kbps {
		t.Errorf("a policer of 1,500 kbit/s was offered %.0f and delivered %.0f", offered/kbps, delivered/kbps)
	}
	if offered, _ := pass(5000*kbps, math.Inf(1), 0.2); offered < 4900*kbps {
		t.Errorf("random loss held the rate to %.0f kbit/s", offered/kbps)
	}
}

func TestAMeterTellsEachSenderOfTheOthers(t *testing.T) {
	var m Meter
	var now time.Duration
	for ; now < time.Second; now += 10 * ms {
		m.Add(now, 0, 0, 1000, true)
		m.Add(now, 1, 0, 2000, true)
		m.Add(now, 2, 0, 100, false) // it only reports
	}
	m.Asks(0, 50_000)
	m.Asks(1, 70_000)
	got := m.Crowd(now-5*ms, wire.Slot(0))
	if got.Rivals != 1 || got.Asked != 70_000 || math.Abs(got.Own/100_000-1) > 0.05 || math.Abs(got.Others/210_000-1) > 0.05 {
		t.Errorf("got %+v", got)
	}
	if got := m.Crowd(now+3*time.Second, 0); got.Rivals != 0 {
		t.Errorf("a silent party is still a rival: %+v", got)
	}
}

func TestAQueueThatWeCauseIsNeverTakenForDistance(t *testing.T) {
	for _, busy := range []bool{true, false} {
		var q standing
		var b Baseline
		for now := span; now < 5*time.Second; now += span {
			q.add(30*ms+min(now-span, 80*ms), &b)
			q.update(now, busy, &b)
		}
		if forgiven := q.length <= rise; forgiven == busy {
			t.Errorf("with the link busy: %v, 80 ms of delay counts as %v", busy, q.length)
		}
	}
}

func TestAQueueThatStandsThroughManyMovesIsStillSeen(t *testing.T) {
	var q standing
	q.add(30*ms, &Baseline{Probed: 30 * ms})
	for move := range time.Duration(10) {
		b := Baseline{Probed: 30*ms + move%2*900*ms} // probes wait in the queue too
		q.sampled = false
		q.add(930*ms, &b)
		if q.update((move+1)*span, true, &b); q.length < 900*ms-farthest-span {
			t.Fatalf("after %d moves, a queue of 900 ms counts as %v", move+1, q.length)
		}
	}
}

func TestAMeterKeepsTwoNetworksApart(t *testing.T) {
	var m Meter
	var now time.Duration
	for ; now < time.Second; now += 10 * ms {
		m.Add(now, 0, 0, 1000, true)
		m.Add(now+ms, 1, 1, 1000, true)
	}
	if got := m.Crowd(now, 0); got.Rivals != 0 || got.Others != 0 || math.Abs(got.Line/100_000-1) > 0.01 {
		t.Errorf("alone on a network that passes 100,000 bytes a second, a sender was told %+v", got)
	}
}

func TestALullDoesNotPassForASlowDownlink(t *testing.T) {
	var m Meter
	var now time.Duration
	for ; now < time.Second; now += 4 * ms {
		m.Add(now, wire.Slot(now/(4*ms)%2), 0, 1000, true)
	}
	for ; now < 2*time.Second; now += 20 * ms { // only audio
		m.Add(now, wire.Slot(now/(20*ms)%2), 0, 140, true)
	}
	if got := m.Crowd(now, 0).Line; got < 1900*kbps {
		t.Errorf("a line of 2,000 kbit/s was taken for %.0f", got/kbps)
	}
}

func TestAGroupDoesNotYieldToItsOwnSenders(t *testing.T) {
	var g Group
	var o plan.Outlook
	o.Yielding = true
	if g.Temper(0, &Member{}, &o, 0, 0); o.Yielding {
		t.Error("its frames would be dithered, and its audio sent in packets of its own")
	}
}

package survey

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	ms               = time.Millisecond
	home, other      = wire.Topic(1), wire.Topic(2)
	kbps             = 125.0
	gaugeSize, apart = 1000, 60 * ms
)

// A hop is an access link or a route. Its rates are in kbit/s, and 0 is no limit.
type hop struct {
	delay    time.Duration
	loss     float64
	up, down float64
}

func turn(rate float64) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(gaugeSize / (rate * kbps) * float64(time.Second))
}

// surveyed runs 30 rounds over an access link and two routes, and compares the second route with the first, which is the home's.
func surveyed(seed uint64, fare Fare, access hop, routes ...hop) Finding {
	var s Survey
	random, now := rand.New(rand.NewPCG(seed, 1)), time.Hour
	type reply struct {
		at   time.Duration
		size int
		take func(time.Duration)
	}
	var replies []reply
	for counter := uint32(2); counter <= 60; counter += 2 {
		now += apart
		queue := time.Duration(random.Float64() * float64(access.delay))
		for i, route := range routes {
			relay, skew := wire.Topic(i+1), time.Duration(i)*time.Minute
			s.Sent(now, relay, counter, gaugeSize, fare)
			if random.Float64() < 1-(1-access.loss)*(1-route.loss) {
				continue
			}
			// Each waits for the Gauges ahead of it.
			there := now + queue + route.delay + time.Duration(i)*turn(access.up)
			gauged := there + turn(access.up) + turn(route.up)
			replies = append(replies,
				reply{there + route.delay, 34, func(at time.Duration) { s.Probed(at, relay, counter, there+skew) }},
				reply{gauged + route.delay, 26, func(at time.Duration) { s.Gauged(at, relay, counter+1, gauged+skew, false) }},
				reply{gauged + route.delay + turn(access.down) + turn(route.down) + 1, 900, func(at time.Duration) { s.Gauged(at, relay, counter+1, gauged+skew, true) }})
		}
	}
	slices.SortStableFunc(replies, func(a, b reply) int { return int((a.at - b.at) / time.Microsecond) })
	for _, r := range replies {
		s.Came(r.at, r.size)
		r.take(r.at)
		now = max(now, r.at)
	}
	return s.Compare(now, other, home, fare)
}

func rates(up, down float64) Fare { return Fare{Rate: [2]float64{up * kbps, down * kbps}} }

func TestARoutesTroubleIsFound(t *testing.T) {
	access := hop{delay: 20 * ms, up: 4000, down: 8000}
	if f := surveyed(1, rates(600, 8000), access, hop{up: 600}, hop{}); f.Thinner > -1 {
		t.Errorf("thin on the way up: %+v", f)
	}
	if f := surveyed(1, rates(500, 700), hop{up: 500, down: 5000}, hop{down: 700}, hop{}); f.Thinner > -0.5 {
		t.Errorf("thin on the way down, behind a thinner uplink: %+v", f)
	}
	fare := rates(4000, 8000)
	if f := surveyed(1, fare, access, hop{loss: 0.45}, hop{}); f.Lossier < -0.05 {
		t.Errorf("lossy, though the media loses nothing: %+v", f)
	}
	fare.Loss = 0.25
	if f := surveyed(1, fare, access, hop{loss: 0.45}, hop{}); f.Lossier > -0.25 {
		t.Errorf("lossy: %+v", f)
	}
	if f := surveyed(1, rates(4000, 8000), access, hop{delay: 300 * ms}, hop{}); !f.Known || f.Longer > -550*ms {
		t.Errorf("slow: %+v", f)
	}
}

func TestAnAccessLinksTroubleIsNotTakenForARoutes(t *testing.T) {
	misled := 0
	for seed := range uint64(200) {
		f := surveyed(seed, rates(400, 800), hop{delay: 40 * ms, loss: 0.25, up: 400, down: 800}, hop{}, hop{})
		if f.Thinner < 0 || f.Longer < 0 {
			t.Fatalf("seed %d: %+v", seed, f)
		}
		if f.Lossier < 0 {
			misled++
		}
	}
	if misled > 3 {
		t.Errorf("%d of 200 surveys blamed the home for the loss", misled)
	}
}

func TestAWiderRouteIsWorthNothingUnderALimitOrACeiling(t *testing.T) {
	fare := rates(600, 600)
	fare.Allowed = [2]float64{500 * kbps, 500 * kbps}
	if f := surveyed(1, fare, hop{up: 4000, down: 8000}, hop{up: 600, down: 600}, hop{}); f.Thinner != 0 || f.Hints != Nothing {
		t.Errorf("%+v", f)
	}
	if spent := spends(fare, Nothing); spent != 0 {
		t.Errorf("it spends %.2f%% on exploring", 100*spent)
	}
}

// spends returns the share of its rate that a party spends in ten minutes.
func spends(f Fare, need Need) float64 {
	p, bytes := Pace{probed: time.Hour, gauged: time.Hour}, 0
	for now := time.Hour; now < time.Hour+10*time.Minute; now += 10 * ms {
		if at, size := p.Next(f, need); at <= now {
			p.Spend(now, f, Width+1, size)
			bytes += (Width + 1) * (probeBytes + size)
		}
	}
	return float64(bytes) / 600 / f.rate()
}

func TestExploringKeepsToItsShareHoweverMuchIsHintedAt(t *testing.T) {
	good, thin, metered := rates(5000, 20000), rates(400, 2000), rates(400, 2000)
	metered.Metered = true
	if spent := spends(good, Nothing); spent != 0 {
		t.Errorf("a good call spends %.2f%% for no reason", 100*spent)
	}
	if free, paid := spends(thin, Nothing), spends(metered, Nothing); paid > 0.6*free || free == 0 {
		t.Errorf("a thin link spends %.2f%%, and a metered one %.2f%%", 100*free, 100*paid)
	}
	for _, need := range []Need{Probes, Gauges} {
		if good, thin := spends(good, need), spends(thin, need); good > 0.01 || thin > 0.05 {
			t.Errorf("need %d: a good call spends %.1f%%, and a thin one %.1f%%", need, 100*good, 100*thin)
		}
	}
}

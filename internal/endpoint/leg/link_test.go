package leg

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
)

// A link is a bottleneck behind a token bucket, whose news reaches its sender after a fixed time. It drives an Estimator and a Queue together.
type link struct {
	rate, bucket  float64
	length, round Seconds

	*Queue
	estimator *Estimator
	now       Seconds
	// virtual is when a link with no bucket would be empty. Arrivals are of the packets in flight.
	virtual  Seconds
	arrivals []Seconds
	forecast forecast.Forecast
}

func newLink(kbps, bucketBytes float64, round Seconds) *link {
	// It starts late, so that it is not a call's first leg.
	return &link{rate: 125 * kbps, bucket: bucketBytes, length: 0.025, round: round, now: 10, Queue: standard.newQueue(forecast.Guess()), estimator: standard.newEstimator(forecast.Guess())}
}

// send puts bytes on the link at once, as a train of at least two packets.
func (k *link) send(bytes float64) {
	count := max(int(bytes/1200)+1, 2)
	for range count {
		size := bytes / float64(count)
		k.virtual = max(k.virtual, k.now) + size/k.rate
		k.arrivals = append(k.arrivals, max(k.virtual-k.bucket/k.rate, k.now)+k.length)
		k.Charge(&forecast.Packet{Sent: k.now, Bytes: size})
	}
}

// hear takes the news that has come.
func (k *link) hear() {
	n := 0
	for ; n < len(k.arrivals) && k.arrivals[n]+k.round < k.now; n++ {
		p := k.Flight[n]
		k.estimator.Observe(forecast.Sample{Entered: p.Sent, Arrived: k.arrivals[n], Bytes: p.Bytes})
	}
	if n > 0 {
		base, _ := k.estimator.Base()
		k.Learn(k.estimator.Model())
		k.Left(n, k.arrivals[n-1]-base)
		k.arrivals = k.arrivals[n:]
	}
	k.Forecast(k.now, forecast.Doubt{}, &k.forecast)
}

// run sends frames at a steady bitrate for so long, and any trials that the leg asks for.
func (k *link) run(kbps float64, lasts Seconds) {
	for end := k.now + lasts; k.now < end; k.now += forecast.Horizon {
		k.hear()
		k.send(125*kbps*forecast.Horizon + k.Trial(k.now))
	}
}

func (k *link) expectedKbps() float64 { return k.forecast.Futures[forecast.Expected].Rate / 125 }

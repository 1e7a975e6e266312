package survey

import (
	"math"
	"time"
)

const (
	// What a leg has carried is its mean over pastMean, and fades over pastFor.
	pastMean, pastFor = time.Second, time.Minute
	// A leg that is rid of its trouble starts at reliefShare of that, and at no more than mostRelief: the first frames measure the rest.
	reliefShare = 0.8
	mostRelief  = 1.5 * ample
)

// A Past is the most that the media has lately found its leg to carry, each way. The zero value is ready.
type Past struct {
	mean, most [2]float64
	at         time.Duration
}

// Follow takes how the party fares.
func (p *Past) Follow(now time.Duration, f Fare) {
	passed := float64(now - p.at)
	for way, rate := range f.Rate {
		p.mean[way] += (min(Least(rate, f.Policed[way]), mostRelief/reliefShare) - p.mean[way]) * (1 - math.Exp(-passed/float64(pastMean)))
		p.most[way] = max(p.most[way]*math.Exp(-passed/float64(pastFor)), p.mean[way])
	}
	p.at = now
}

// Relief returns the rates to expect by a relay of which so much has been found, or 0 if the leg's trouble would follow the media there.
func (p *Past) Relief(f Finding) (rate [2]float64) {
	if cure := -f.Thinner - LossPrice*f.Lossier/2 + Lateness(-f.Longer); !f.Known || cure < 2*hint {
		return rate
	}
	for way := range rate {
		if rate[way] = f.Rate[way]; rate[way] == 0 {
			rate[way] = p.most[way]
		}
		rate[way] = min(reliefShare*rate[way], mostRelief)
	}
	return rate
}

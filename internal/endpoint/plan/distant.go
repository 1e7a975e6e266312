package plan

import "time"

// On a link that wavers, all that is sent before news of a dip must drain afterwards. The longer the news takes,
// the less it pays to fill the link. Chosen on calls with a recording in each direction: see journal/way-back.md.
const (
	// A path is distant if news takes distantTrip, as it does by way of a relay and two access links.
	distantTrip = 85 * time.Millisecond
	// There, target and sharpQueue are distantHaste shorter, and no frame takes over distantShare of the recent room.
	distantHaste = 12 * time.Millisecond
	distantShare = 0.85
)

// distant reports whether the link wavers, and news of it is slow. On a shared link the allowance is the limit.
func (o *Outlook) distant() bool {
	return o.Restless > Wavers && o.RoundTrip > distantTrip && !o.Reactive && o.Allowance == 0
}

// haste is how much shorter to keep the queue for that.
func (o *Outlook) haste() time.Duration {
	if o.distant() {
		return distantHaste
	}
	return 0
}

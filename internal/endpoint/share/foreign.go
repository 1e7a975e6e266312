package share

import "time"

const (
	// Foreign traffic shows as a queue that has stood this long while the line rate is crossedBy times what we get.
	stood, crossedBy = 300 * time.Millisecond, 1.3
	// The call has a right to ownShare of the line beside a TCP flow, and holds on to floorShare
	// of it. Behind a queue of hopelessQueue that would gain nothing.
	ownShare, floorShare = 0.5, 0.37
	hopelessQueue        = 300 * time.Millisecond
	// TCP yields to loss. Traffic that lets it stay rigidLoss above the link's own after rigidAfter does not, so we must.
	rigidLoss, rigidAfter = 0.06, time.Second
	// If the queue still stands after futile, that was wrong. Either verdict holds for verdictFor.
	futile, verdictFor = 3 * time.Second, 20 * time.Second
	// The link's own loss follows what is seen with no queue, by lossStep each span.
	lossStep = 0.05
)

// foreign is what is known of other people's traffic on a link.
type foreign struct {
	// crossed says that the link lately filled well below its line rate, and contested that we are holding our share of it.
	crossed, contested bool
	// rigid says that the traffic does not yield, as judged at judgedAt.
	rigid             bool
	judgedAt, emptyAt time.Duration
	ownLoss           float64
}

// empty notes that the link has no queue, and has had none for calm seconds.
func (f *foreign) empty(now time.Duration, loss, calm float64) {
	f.emptyAt, f.contested, f.crossed = now, false, f.crossed && calm < 1
	f.rigid = f.rigid && now-f.judgedAt < verdictFor
	f.ownLoss += lossStep * (loss - f.ownLoss)
}

// queued notes that it has one. BelowLine says that we get far less than its line rate.
func (f *foreign) queued(now, queue time.Duration, loss float64, belowLine bool) {
	standing := now - f.emptyAt
	if standing <= stood {
		return
	}
	switch {
	case f.rigid && min(standing, now-f.judgedAt) > futile:
		f.rigid, f.judgedAt = false, now
	case f.contested && standing > rigidAfter && loss-f.ownLoss > rigidLoss && (f.judgedAt == 0 || now-f.judgedAt > verdictFor):
		f.rigid, f.judgedAt = true, now
	}
	f.crossed, f.contested = belowLine, belowLine && queue < hopelessQueue && !f.rigid
}

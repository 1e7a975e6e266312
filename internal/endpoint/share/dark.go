package share

import "time"

const (
	// A downlink is dark once it has had no room for video for darkAfter. One with clearly times that room is not.
	darkAfter = 400 * time.Millisecond
	clearly   = 1.3
)

// sitOut gives audio alone to a dark receiver that has to share a layer, and takes its limits out of the
// demands. It would see little of any picture, and would hold the others to the smallest.
func sitOut(now time.Duration, claims []Claim, layers grouping, demands []demand) {
	for i, c := range claims {
		if c.out = false; c.equal > audioOnly {
			c.litAt = now
		}
		for j, mate := range claims {
			c.out = c.out || now-c.litAt > darkAfter && layers[j] == layers[i] && mate.equal > clearly*audioOnly
		}
		if d := &demands[i]; c.out {
			d.most, d.least, d.free, d.extra, d.cost = mostVideo, mostVideo, mostVideo, 1, 1
		}
	}
}

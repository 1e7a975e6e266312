package promises

import (
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// A frame truly takes 330 ms and its time on the wire. The round trip less the declared 290 ms proves 370.
func TestASatelliteCallsSomebodyWhoIsInTheFieldToo(t *testing.T) {
	need.TimeOrCI(t)
	call := simtest.Start(t, `name: far-ends
duration: 20s
seed: 1
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
- {id: tech, region: eu, clock: {offset: -2490ms}, networks: [{name: geo, up: {kbps: 706, delay: 290ms}, down: {kbps: 5980, delay: 290ms}}]}
- {id: clinic, region: eu, clock: {offset: -3828ms}, networks: [{name: lte, up: {kbps: 3000, delay: 25ms}, down: {kbps: 6000, delay: 25ms}}]}
core:
- {between: [tech, clinic], blocked: true}
- {between: [tech, a], link: {delay: 4ms}}
- {between: [tech, b], link: {delay: 7ms}}
- {between: [clinic, a], link: {delay: 11ms}}
- {between: [clinic, b], link: {delay: 14ms}}
`)
	for i, stream := range call.Verdict().Streams {
		if !slices.ContainsFunc(stream.Seconds.Kbps[10:], func(kbps int) bool { return kbps > 0 }) {
			t.Errorf("stream %d has no picture at all in its last 10 s", i)
		}
	}
}

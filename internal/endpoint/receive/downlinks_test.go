package receive

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/leg"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Two networks, each reached directly and by a relay, are one more downlink than a report holds.
func TestTheDownlinkInUseIsReportedHoweverManyAreProbed(t *testing.T) {
	other := route.Leg{Lane: 1}
	inUse, probed := route.Path{}, []route.Path{{Near: other}, {Relay: "a"}, {Near: other, Relay: "a"}}
	d := Downlinks{Maker: leg.Maker{}}
	var counter uint32
	for _, by := range slices.Concat([]route.Path{inUse}, probed, []route.Path{inUse}) {
		counter++
		d.Media(time.Duration(counter)*time.Millisecond, by, counter, wire.Stamp{Count: uint16(counter)}, 1000, false)
	}
	var r body.Report
	d.Describe(10*time.Millisecond, counter, &r)
	if !slices.ContainsFunc(r.Legs, func(l body.Leg) bool { return l.Behind == 0 }) {
		t.Errorf("none of the %d legs is that of the newest packet", len(r.Legs))
	}
}

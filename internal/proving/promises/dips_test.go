package promises

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func TestAPictureOnALinkThatKeepsDippingIsSharpAndNoMore(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, dsl, fibre)
	var dipping []scenario.Row
	for at := time.Duration(0); at < s.Duration; at += 4 * second {
		dipping = append(dipping,
			scenario.Row{At: at, Conditions: scenario.Conditions{Kbps: 6000}},
			scenario.Row{At: at + 3500*ms, Conditions: scenario.Conditions{Kbps: 800}})
	}
	s.Parties[0].Networks[0].Up.Trace = rows(dipping...)
	kbps := meanKbps(t, s, 13*second, 15*second)
	atLeast(t, "kbit/s between dips", kbps, 1200)
	atMost(t, "kbit/s between dips", kbps, 1700)
}

func TestAThinDownlinkIsSparedTheReportsForOtherParties(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := simtest.Load(t, groupOf("{name: dsl, up: {kbps: 2000, delay: 25ms}, down: {kbps: 900, delay: 25ms}}"))
	call := simtest.StartWith(t, s, sim.Options{})
	call.Finish()
	all := float64(call.Link("patient/dsl/down", 5*second, 15*second).OfferedBytes) / 125 / 10
	atMost(t, "the kbit/s that are not picture", all-settledKbps(call, "doctor", "patient")-settledKbps(call, "surgeon", "patient"), 190)
}

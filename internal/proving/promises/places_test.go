package promises

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func TestAmongEightAThinDownlinkKeepsItsPicturesAndSlowsNobodyElse(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := simtest.Load(t, "../../../scenarios/groups/whole-visit.yaml")
	s.Duration, s.Events = 20*second, nil
	call := simtest.StartWith(t, s, sim.Options{})
	call.Finish()
	kbps := func(to string) float64 { return call.Played("doctor", to).Between(12*second, 20*second).Kbps() }
	atLeast(t, "the patient's kbit/s", kbps("patient"), 200)
	for _, to := range []string{"surgeon", "supervisor", "recorder"} {
		atLeast(t, "the "+to+"'s kbit/s", kbps(to), 1000)
	}
}

func TestTwoExtraVoicesLeaveAPictureOnAThinDownlink(t *testing.T) {
	need.Time(t)
	t.Parallel()
	call := simtest.Start(t, `name: two-voices
duration: 20s
relays: [{id: a, region: eu, capacity: 100}]
parties:
  - {id: patient, region: eu, networks: [{name: dsl, up: {kbps: 600, delay: 25ms}, down: {kbps: 600, delay: 25ms}}]}
  - {id: doctor, region: eu, networks: &wire [{name: wire, up: {delay: 4ms}, down: {delay: 4ms}}]}
  - {id: interpreter, region: eu, no_picture: true, media: {voice_only: always}, networks: *wire}
  - {id: telephone, region: eu, no_picture: true, media: {voice_only: always}, networks: *wire}
`)
	call.Finish()
	atLeast(t, "the picture's kbit/s", call.Played("doctor", "patient").Between(8*second, 20*second).Kbps(), 230)
}

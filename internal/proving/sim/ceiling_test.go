package sim

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

const squeezing = feature.Ceilings | feature.SoundMark

// wideCall lasts 12 s, on links with room for the best picture.
func wideCall(t *testing.T) *scenario.Scenario {
	s := thin(t, "kbps: 10000")
	s.Duration = 12 * time.Second
	return s
}

// leastKbps returns the picture's bitrate in its worst whole second from the third on.
func (c *watched) leastKbps(from, to string) int {
	least := 1 << 30
	for second := time.Duration(3); second < c.scenario.Duration/time.Second-1; second++ {
		_, bytes := c.count(from, to, event.Video, second, second+1)
		least = min(least, bytes/125)
	}
	return least
}

func TestUnderACeilingAPictureStaysSharpInFarFewerPackets(t *testing.T) {
	packets := map[int]int{}
	for _, kbps := range []int{0, 2300} {
		c := watch(t, wideCall(t), Options{Seed: 1, Features: squeezing, CeilingKbps: kbps, Drops: func(now time.Duration, _, to string, _ int) bool {
			if to == "doctor" && now > 2*time.Second && now < 12*time.Second {
				packets[kbps]++
			}
			return false
		}})
		if lost, least := c.finish(), c.leastKbps("clinic", "doctor"); lost > 0 || least < 950 {
			t.Errorf("under a ceiling of %d, %v%% of the sound was lost, and the picture fell to %d kbit/s", kbps, lost, least)
		}
	}
	// The relay has booked 195 a second.
	if packets[2300] > 2050 || packets[0] < 3000 {
		t.Errorf("in 10 s the relay sent %d packets under the ceiling, and %d with none", packets[2300], packets[0])
	}
}

func TestTheLowestCeilingHasRoomForWholeSoundAndTheFloor(t *testing.T) {
	for name, encoder := range map[string]scenario.Encoder{"steered": {}, "plain": {Lag: 67 * ms, KeyFramesOnly: true}} {
		s := wideCall(t)
		s.Parties[0].Encoder = encoder
		c := watch(t, s, Options{Seed: 1, Features: squeezing, CeilingKbps: 300})
		c.finish()
		seen, video := c.count("clinic", "doctor", event.Video, 3, 11)
		heard, sound := c.count("clinic", "doctor", event.Audio, 3, 11)
		if kbps := video / 8 / 125; seen < 235 || kbps < 150 || kbps > 240 || heard != 400 || sound != heard*media.AudioBytes {
			t.Errorf("%s: %d pictures of 240 played at %d kbit/s, and %d sounds of 400 in %d bytes", name, seen, kbps, heard, sound)
		}
	}
}

func TestAGroupObeysACeilingAndADirectCallIsSpared(t *testing.T) {
	s := wideCall(t)
	nurse := s.Parties[1]
	nurse.ID, nurse.Send = "nurse", false
	s.Parties = append(s.Parties, nurse)
	s.Core = []scenario.Core{{Between: [2]string{"doctor", "nurse"}, Blocked: true}}
	c := watch(t, s, Options{Seed: 1, Features: squeezing, CeilingKbps: 600})
	c.finish()
	_, relayed := c.count("doctor", "nurse", event.Video, 6, 11)
	if kbps := relayed / 5 / 125; kbps < 200 || kbps > 400 {
		t.Errorf("the picture by the relay had %d kbit/s", kbps)
	}
	s = wideCall(t)
	s.Core = nil
	c = watch(t, s, Options{Seed: 1, Features: squeezing, CeilingKbps: 600})
	c.finish()
	if _, direct := c.count("doctor", "clinic", event.Video, 2, 4); direct/2/125 < 1500 {
		t.Errorf("the direct picture had %d kbit/s", direct/2/125)
	}
}

func TestSoundGoesApartAndMarkedOnlyToARelayThatSparesIt(t *testing.T) {
	for features, want := range map[feature.Set]int{squeezing: 250, feature.Ceilings: 0} {
		c := watch(t, wideCall(t), Options{Seed: 1, Features: features, CeilingKbps: 2300})
		marked, largest := 0, 0
		c.Run(time.Second)
		send := c.parties[0].send
		c.parties[0].send = func(d wire.Datagram) {
			defer send(d)
			if h, _ := wire.ParseHeader(d.Data); h.SoundAlone {
				marked, largest = marked+1, max(largest, len(d.Data))
			}
		}
		if c.finish(); marked < want || marked > want*3/2 || largest > 400 {
			t.Errorf("with %v, %d packets were marked, of up to %d bytes", features, marked, largest)
		}
	}
}

// Messages leave ahead of media, and on so short a path they could take the whole ceiling.
func TestMessagesLeaveRoomUnderACeilingForSoundAndThePicture(t *testing.T) {
	s := wideCall(t)
	cell := &s.Parties[0].Networks[0]
	cell.Up.Delay, cell.Down.Delay = 2*ms, 2*ms
	c := watch(t, s, Options{Seed: 1, Features: squeezing, CeilingKbps: 300})
	clinic, taken := c.parties[0], 0
	for at := 2 * time.Second; at < 11*time.Second; at += 50 * ms {
		if c.Run(at); clinic.endpoint.Send(clinic.now(), make([]byte, 4000)) == nil {
			taken++
		}
	}
	c.finish()
	seen, _ := c.count("clinic", "doctor", event.Video, 3, 11)
	heard, _ := c.count("clinic", "doctor", event.Audio, 3, 11)
	if seen < 200 || heard != 400 || taken < 20 {
		t.Errorf("beside %d messages, %d pictures of 240 played, and %d sounds of 400", taken, seen, heard)
	}
}

func TestTheLowestCeilingHasRoomForTheFloorOnALossyLink(t *testing.T) {
	need.Fix(t, "SQ2")
	s := thin(t, "kbps: 10000, loss_pct: 10")
	s.Duration = 12 * time.Second
	watch(t, s, Options{Seed: 4411, Features: squeezing, CeilingKbps: 300}).finish()
}

package promises_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/simtest"
)

// Two who talk directly hold no seat and keep no connection to a coordinator, and the third can reach neither of them itself.
func TestAThirdPartyThatNeedsARelayMeetsTwoWhoTalkDirectly(t *testing.T) {
	for seed, join := range []time.Duration{25 * time.Second, 25500 * time.Millisecond, 45 * time.Second} {
		const link = "region: eu, networks: [{name: net, up: {kbps: 600, delay: 25ms}, down: {kbps: 2000, delay: 25ms}}]"
		core := "{between: [tech, clinic], link: {}}"
		for _, party := range []string{"tech", "clinic", "expert"} {
			for _, relay := range "abcd" {
				core += fmt.Sprintf(", {between: [%s, %c], link: {delay: 20ms}}", party, relay)
			}
		}
		call := simtest.Start(t, fmt.Sprintf(`
name: third
duration: %v
seed: %d
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}, {id: c, region: eu, capacity: 10}, {id: d, region: us, capacity: 10}]
parties: [{id: tech, %s}, {id: clinic, %[3]s}, {id: expert, join: %v, %[3]s}]
core: [%[5]s]
`, join+4*time.Second, seed+1, link, join, core))
		call.Finish()
		for _, party := range []string{"tech", "clinic"} {
			if len(call.Heard(party, "expert").Frames) == 0 || len(call.Heard("expert", party).Frames) == 0 {
				t.Errorf("4 s after joining at %v, the expert and %s had not heard each other", join, party)
			}
		}
	}
}

package webhooks

import (
	"testing"
	"time"
)

func TestDisksWithNoRoomLoseNothingThatTheLogCanHold(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		r.startThree(func(c *Config) { c.HasRoom = func() bool { return false } })
		count := r.flood(4) // all that it holds
		time.Sleep(lastRetry)
		r.recover()
		if r.hasGot(count, 2*lastRetry); len(r.lost) > 0 {
			r.Errorf("the notices are %+v", r.lost)
		}
	})
}

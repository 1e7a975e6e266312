package kit

import (
	"sync"
	"time"
)

// visits gives each visit its own claim "since", which is what keeps two patients out of one recording.
//
// A real backend knows from its bookings which visit a link is for. These links are for any, and whoever opens one again may have
// reloaded, or brought the next patient. So that begins a new visit: to split one is harmless, and to mix two is not.
type visits struct {
	mu      sync.Mutex
	began   time.Time
	entered map[string]bool
}

// enter returns when the visit began that a person now comes to.
func (v *visits) enter(person string, now time.Time) time.Time {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.entered == nil || v.entered[person] {
		v.began, v.entered = time.Unix(max(now.Unix(), v.began.Unix()+1), 0), map[string]bool{} // the claim is in whole seconds
	}
	v.entered[person] = true
	return v.began
}

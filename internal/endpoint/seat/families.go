package seat

import "time"

// Unheard says that a relay has stopped getting our media, and reports whether that makes a Ping due. At a Ping the driver
// races the address families. With only one there is nothing to try, and the peer's alarm is soon enough.
func (s *Seats) Unheard(now time.Duration, y *Relay, k *Link) bool {
	twoWays := y.Addr6().IsValid() && !k.Lane.TLS
	asking := k.asked != 0 || now < k.last+max(k.AnswerTime(), roundEvery)
	if !twoWays || k.State != Seated || asking {
		return false
	}
	k.last, s.Due = 0, 0
	return true
}

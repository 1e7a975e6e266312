package coordinator

import (
	"errors"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
)

var errClocksDiffer = errors.New("the clocks of the coordinators that are up differ by over a minute, and by one of them this token has expired")

// doubtExpiry refuses for now a token that is good only if this coordinator's clock is the right one of two.
func doubtExpiry(expires time.Time, d consensus.Dates) *refusal {
	if d.Latest.Sub(d.Now) > time.Minute && expires.After(d.Now) && expires.Before(d.Latest) {
		return unavailable(errClocksDiffer)
	}
	return nil
}

package coordinator

import (
	"errors"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
)

var errClocksDiffer = errors.New("the clocks of the coordinators that are up differ by over a minute, and by one of them this token has expired or is not valid yet")

// dispute returns the two dates of which either may be right, if the clocks differ and nothing says which.
func dispute(d consensus.Dates) (earlier, later time.Time, disputed bool) {
	if earlier = d.Earliest; earlier.Unix() == 0 { // it has only just started
		earlier = d.Now
	}
	return earlier, d.Latest, d.Latest.Sub(earlier) > time.Minute
}

// doubtExpiry refuses for now a token that has expired by only one of two clocks.
func doubtExpiry(expires time.Time, d consensus.Dates) *refusal {
	if earlier, later, disputed := dispute(d); disputed && expires.After(earlier) && !expires.After(later) {
		return unavailable(errClocksDiffer)
	}
	return nil
}

package cell

import (
	"errors"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
)

// ErrClocksDiffer is for a token that only one of two clocks would take.
var ErrClocksDiffer = errors.New("the clocks of the coordinators that are up differ by over a minute, and by one of them this token has expired or is not valid yet")

// Dispute returns the two dates of which either may be right, if the clocks differ and nothing says which.
func Dispute(d consensus.Dates) (earlier, later time.Time, disputed bool) {
	if earlier = d.Earliest; earlier.Unix() == 0 { // it has only just started
		earlier = d.Now
	}
	return earlier, d.Latest, d.Latest.Sub(earlier) > time.Minute
}

// DoubtExpiry refuses for now a token that has expired by only one of two clocks.
func (c *Cell) DoubtExpiry(expires time.Time) error {
	if earlier, later, disputed := Dispute(c.group.Dates()); disputed && expires.After(earlier) && !expires.After(later) {
		return ErrClocksDiffer
	}
	return nil
}

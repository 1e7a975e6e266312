package cell

import (
	"fmt"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
)

// checkpointFormat is a checkpoint's id, among the store's open stays.
const checkpointFormat = "*roster/%d-%d-%d-%d-%d-"

// A Checkpoint says that a history of the roster owed a history of the store no event from before From, and the backend none from before Unsent.
// With an Until, it is of a gap that remained.
type Checkpoint struct {
	Roster time.Duration
	Store  uint64
	roster.Gap
	Unsent time.Duration
}

// Line is what the store keeps of it.
func (c Checkpoint) Line() []byte {
	return fmt.Appendf(nil, checkpointFormat+"\n", c.Roster, c.Store, c.From, c.Until, c.Unsent)
}

// BearsOut reports whether the store's last checkpoint lets a gap close. A store that has opened by itself has found most of the disks sound.
// A roster that began from nothing is known to have been the first only if it got as far as a checkpoint.
func (c Checkpoint) BearsOut(m roster.Missing, store uint64) bool {
	if m.Whole != 0 && c.Roster == m.Whole { // a change of size gives the store a new history too
		return true
	}
	return c.Store == store && (m.From != 0 || c.Roster == m.Earlier)
}

// ParseCheckpoint reads an open stay's id, if that is a Line.
func ParseCheckpoint(id string) (c Checkpoint, ok bool) {
	_, err := fmt.Sscanf(id, checkpointFormat, &c.Roster, &c.Store, &c.From, &c.Until, &c.Unsent)
	return c, err == nil
}

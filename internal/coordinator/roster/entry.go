package roster

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// An Entry is one step of the log. It has one of its fields.
type Entry struct {
	Join  *Join  `json:"join,omitempty"`
	Leave *Leave `json:"leave,omitempty"`
	// Filed is the id of a report, whose stay is therefore over.
	Filed  string         `json:"filed,omitempty"`
	Remove []meet.Removal `json:"remove,omitempty"`
	Keys   *Listed        `json:"keys,omitempty"`
	// Counted names a call whose roll has been called since the history was founded.
	Counted string `json:"counted,omitempty"`
	// Seeded names a history to which all of the store's removals have been added.
	Seeded time.Duration `json:"seeded,omitempty"`
	// Forgotten is a second up to which the store may have dropped removals early.
	Forgotten int64 `json:"forgotten,omitempty"`
	// TokenLife is that of a token which was turned away for its age, in seconds.
	TokenLife int64  `json:"token_life,omitempty"`
	Sweep     *Sweep `json:"sweep,omitempty"`
	// Release is as in a Sweep, and comes sooner, to open the extra places.
	Release int `json:"release,omitempty"`
	// Heard has a bit for each slot of some calls whose member has given a sign of life. The next leader counts silence from there.
	Heard map[string]uint8 `json:"heard,omitempty"`
	// Taken has, by call, the numbers of some stays that have shown their places.
	Taken map[string][]uint64 `json:"taken,omitempty"`

	// Recovered are events of an earlier history, from the store or from a disk that was away.
	Recovered []Event  `json:"recovered,omitempty"`
	Handed    *Handed  `json:"handed,omitempty"`
	Settled   *Settled `json:"settled,omitempty"`

	Copied    *Copied    `json:"copied,omitempty"`
	Delivered *Delivered `json:"delivered,omitempty"`
}

// A Join asks for a place.
type Join struct {
	Call   string           `json:"call"`
	Badge  meet.Certificate `json:"badge"` // snapshots store the name of this field
	Number uint64           `json:"number"`
	// Prefer is where the search for a slot begins.
	Prefer wire.Slot `json:"prefer,omitempty"`
	// NoPicture asks for an extra place. KnowsExtra is as in a Member.
	NoPicture  bool `json:"no_picture,omitempty"`
	KnowsExtra bool `json:"knows_extra,omitempty"`
	// Returns is what the place will have. A Join that comes late has too few, and so revives nobody.
	Returns int `json:"returns,omitempty"`
	// Shown is the place that the party has, if any.
	Shown *Place `json:"shown,omitempty"`
	// Offer says that the party owes no report until the log says that it has Taken the place.
	Offer bool `json:"offer,omitempty"`
	// Replaces is the version of the place of an earlier stay on the same device. The party must have named it, which one that has crashed cannot do.
	Replaces time.Duration `json:"replaces,omitempty"`
	// TakesOver lets that stay be on another device.
	TakesOver bool `json:"takes_over,omitempty"`
	// Unclaimed says that that stay never showed its place to the registrar that proposes this.
	Unclaimed bool `json:"unclaimed,omitempty"`
	// Idle says that no relay heard the call as this history began.
	Idle bool `json:"idle,omitempty"`
}

// Stay names who asks.
func (j *Join) Stay() Stay { return Stay{j.Badge.Holder, j.Number} }

// A Leave ends a stay, or turns down one that has asked for a place.
type Leave struct {
	Call string `json:"call"`
	Stay Stay   `json:"stay"`
	Why  Reason `json:"why"`
	// Version, unless it is 0, is the only place that is lost. The stay may then come back.
	Version time.Duration `json:"version,omitempty"`
	Claim   Claim         `json:"claim,omitempty"`
	// Lost is set if its place is from an earlier history. The backend may have been told of a join that this one lacks.
	Lost *Lost `json:"lost,omitempty"`
}

// Lost is the rest of what the event of such a leave needs.
type Lost struct {
	Party   string `json:"party"`
	Issued  int64  `json:"issued"`
	Returns int    `json:"returns,omitempty"`
}

// A Claim is what is known of whether a stay took the place that it was granted. The answer may have been lost.
type Claim uint8

const (
	// Claimed: it did, and so owes a report. Once the log has that, no other claim counts.
	Claimed Claim = iota
	// Unclaimed: it never said that it had.
	Unclaimed
	// Withdrawn: it said that it had not.
	Withdrawn
)

// A Sweep forgets what is old. Number is how many there have been, and Earliest the earliest that the date may be.
type Sweep struct {
	Number   uint64        `json:"number"`
	Earliest time.Duration `json:"earliest"`
	// Release is the oldest that any coordinator runs.
	Release int `json:"release,omitempty"`
	// Forget, unless it is 0, is a second up to which removals are dropped though they are not due.
	Forget int64 `json:"forget,omitempty"`
}

// A format begins each record. One that an earlier release would apply differently has a higher one.
const plainFormat, extraFormat = 1, 2

// Encode returns some entries as one record of the log, which is committed whole or not at all.
func Encode(entries ...Entry) []byte {
	text, _ := json.Marshal(entries)
	if slices.ContainsFunc(entries, Entry.needsExtra) {
		return append([]byte{extraFormat}, text...)
	}
	return append([]byte{plainFormat}, text...)
}

// Decode reads what Encode wrote.
func Decode(b []byte) (entries []Entry, err error) {
	if len(b) == 0 || b[0] != plainFormat && b[0] != extraFormat {
		return nil, fmt.Errorf("the roster has an entry that is not of format %d or %d: upgrade this coordinator", plainFormat, extraFormat)
	}
	err = json.Unmarshal(b[1:], &entries)
	return entries, err
}

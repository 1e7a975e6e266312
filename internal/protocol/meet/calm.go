package meet

import "time"

const (
	// LongestCalm is the most that a party with fresh digests goes without a Hello. Its note is then kept, and a slow clock costs it under 0.4 s.
	LongestCalm = time.Hour
	// Such a party shows its sign of life to a relay each SignEvery, from FirstSign into its stay. The leader looks for one after ten minutes.
	FirstSign, SignEvery = 4 * time.Minute, 2 * time.Minute
)

// A Calm lets a party that offers feature.Calm do without watches and check-ins, for as long as relays bring it fresh digests.
type Calm struct {
	// Cell names the digests that speak of its call. DateUs and Era are as in one that is made now.
	Cell   string `json:"cell,omitempty"`
	DateUs int64  `json:"date_us"`
	Era    uint32 `json:"era"`
	// Knows is the version of the call that the Welcome tells of. A digest that has a greater one asks for a Hello.
	Knows Version `json:"knows"`
	// ForS is for how many seconds it may skip its check-ins.
	ForS int `json:"for_s,omitempty"`
	// Sign is what a relay passes on to say that the stay lives.
	Sign uint64 `json:"sign,string"`
}

// A Lapse is a Note.Version that was made only because the digests had stopped. It is Excused, and needs no answer, once they are back.
type Lapse struct {
	Version uint64
	Excused bool
}

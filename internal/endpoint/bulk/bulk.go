// Package bulk carries files from one party to another: whole, once and checked, or with an error at both ends.
//
// A sender repeats its offer until it is answered, and the receiver answers each with its status. Both are state, so loss, a failover, a sleep
// or new keys need no repair, and neither waits in the channel that messages take. Once the application accepts, chunks ride in Media packets
// when the sender has room, and the media's own acknowledgements say which to send again. Neither end holds more than a window of a file.
//
// Nothing here is safe for concurrent use.
package bulk

import (
	"errors"
	"fmt"
	"time"
)

const (
	// MaxSize takes half an hour at the best rate.
	MaxSize = 1 << 30
	// MaxOpen is how many files one party may have on offer or on their way to another.
	MaxOpen = 16
	// OfferLasts is how long a person has to accept one.
	OfferLasts = 2 * time.Minute

	// window is how far a sender may be ahead of the application that reads. It lasts a satellite's round trip twice over, at the best rate.
	window = 1 << 20
	// A chunk is whole blocks, but for a file's last. So a receiver needs only a mark for each, however they are cut.
	block = 64

	never = time.Duration(1 << 62)
)

// Why a file could not be offered or accepted.
var (
	ErrTooLarge = fmt.Errorf("a file has at most %d bytes", MaxSize)
	ErrTooMany  = fmt.Errorf("at most %d files can be on their way to a party", MaxOpen)
	ErrNoOffer  = errors.New("no such file is on offer")
)

// Why a file did not arrive.
var (
	ErrCancelled = errors.New("the file was cancelled")
	ErrRefused   = errors.New("the file was refused")
	ErrNotTaken  = fmt.Errorf("the file was not accepted within %.0f minutes", OfferLasts.Minutes())
	ErrLeft      = errors.New("a party to the file is not in the call")
	ErrCorrupt   = errors.New("the file does not match its checksum")
)

// An Outcome is how a file ended, or Open. Its values are on the wire.
type Outcome byte

// The outcomes.
const (
	Open Outcome = iota
	Done
	Cancelled
	Refused
	NotTaken
	Left
	Corrupt
)

func (o Outcome) String() string {
	return [...]string{"", "done", "cancelled", "refused", "not_taken", "left", "corrupt"}[o]
}

// Err is nil unless the file has failed.
func (o Outcome) Err() error {
	return [...]error{nil, nil, ErrCancelled, ErrRefused, ErrNotTaken, ErrLeft, ErrCorrupt}[o]
}

// failure reads a peer's word that a file has failed.
func failure(b byte) Outcome {
	if o := Outcome(b); Done < o && o <= Corrupt {
		return o
	}
	return Cancelled
}

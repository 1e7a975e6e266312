package endpoint

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/peers"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// Why a party is not in its call. Err returns one of these.
const (
	ErrFull       = meet.Full
	ErrInUse      = meet.InUse
	ErrReplaced   = meet.Replaced
	ErrRemoved    = meet.Removed
	ErrCallEnded  = meet.CallEnded
	ErrExpired    = meet.Expired
	ErrOutdated   = meet.TooOld
	ErrOlderParty = meet.OlderParty
)

// An Attendee is a stay that is in the call, with all that it may be sending.
type Attendee = peers.Attendee

// Hello returns what to say to the coordinators. Give it to a signalling.Greeter after each Poll.
func (e *Endpoint) Hello() meet.Hello { return e.members.Hello() }

// Welcome takes any coordinator's answer.
func (e *Endpoint) Welcome(now time.Duration, w meet.Welcome) { e.members.Welcome(now, w) }

// Admitted reports whether a coordinator has given this party a slot.
func (e *Endpoint) Admitted() bool { return e.members.Admitted() }

// Err says why the party was refused or put out, if it was. It has then hung up by itself.
func (e *Endpoint) Err() error { return e.members.Err() }

// Met returns the keys that this party's certificate and its peers' name, for a Hello's Met.
func (e *Endpoint) Met() []string { return e.members.Met() }

// Attendance is the Roster for a party that must account for all that it did not get.
func (e *Endpoint) Attendance(now time.Duration) []Attendee { return e.members.Attendance(now) }

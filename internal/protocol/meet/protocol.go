package meet

import (
	"fmt"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Protocol numbers all that parties, relays and coordinators say to each other: packets, sealed bodies and this package.
// A Hello, a Welcome, a Join and a relay's exchange with a coordinator each name theirs. One that names none is of protocol 1.
//
// The packets' own wire.Version must not rise with it: a relay's kernel drops other versions, so nothing could refuse them.
const Protocol = wire.Protocol

// A Mismatch is the protocol that another node named, when that is not Protocol.
type Mismatch int

// CheckProtocol returns a Mismatch unless this build can work with a node that names the given protocol.
func CheckProtocol(named int) error {
	if named == Protocol {
		return nil
	}
	return Mismatch(max(named, 1))
}

// Older reports whether it is the other node that needs an upgrade.
func (m Mismatch) Older() bool { return m < Protocol }

func (m Mismatch) Error() string {
	advice := "upgrade this one"
	if m.Older() {
		advice = "upgrade it"
	}
	return fmt.Sprintf("it speaks protocol %d, and this build speaks %d: %s", int(m), Protocol, advice)
}

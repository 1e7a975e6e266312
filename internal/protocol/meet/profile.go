package meet

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/harborline/harborline/internal/protocol/report"
)

// A Profile is what a party's token tells the others of it. Its limits, in bytes, leave a certificate room in a handshake's packet.
type Profile struct {
	// Name is for showing to people, in any script.
	Name, Role string
	Sends      Rights
	// A Recorder is given no tile, so it may send nothing.
	Recorder bool
	// NoPicture is for a party in an extra place. A certificate shows that by its slot.
	NoPicture bool
	// A Telephone is a gateway, beyond which the call is not sealed end to end.
	Telephone bool
}

const maxDisplayName, maxRole, maxRights = 96, 32, 128

// NewProfile checks a token's claims. Unless sends is nil, it names the only tracks that the party may send.
func NewProfile(name, role string, sends []string, recorder bool) (Profile, error) {
	if recorder && sends == nil {
		sends = []string{}
	}
	p := Profile{Name: name, Role: role, Sends: RightsOf(sends), Recorder: recorder}
	switch {
	case recorder && len(sends) > 0:
		return p, errors.New("may_send: a recorder sends no tracks")
	case len(name) > maxDisplayName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return p, fmt.Errorf("party_name: use at most %d bytes of UTF-8, with no control characters", maxDisplayName)
	case role != "" && (len(role) > maxRole || report.CheckName("role", role) != nil):
		return p, fmt.Errorf("party_role: use at most %d letters, digits and - _ . @, with no dot first", maxRole)
	case len(strings.Join(sends, ",")) > maxRights:
		return p, fmt.Errorf("may_send: its names, with commas between them, are over %d bytes", maxRights)
	}
	var errs []error
	for _, track := range sends {
		errs = append(errs, report.CheckName("may_send: track", track))
	}
	return p, errors.Join(errs...)
}

// CheckParty checks the name that goes in a certificate with the profile. Beyond report.MaxName, it takes room that the profile leaves.
func (p Profile) CheckParty(party string) error {
	const room = report.MaxName + maxDisplayName + maxRole + maxRights
	if err := report.CheckParty("party", party); err != nil {
		return err
	} else if len(party)+len(p.Name)+len(p.Role)+len(strings.Trim(string(p.Sends), ",")) > room {
		return fmt.Errorf("sub, party_name, party_role and may_send are over %d bytes together", room)
	}
	return nil
}

// Rights say which tracks a party may send: each has a comma on either side. The zero value allows all.
type Rights string

// RightsOf allows only the named tracks, or all if they are nil.
func RightsOf(tracks []string) Rights {
	if tracks == nil {
		return ""
	}
	return Rights("," + strings.Join(tracks, ",") + ",")
}

// Allow reports whether a track may be sent.
func (r Rights) Allow(track string) bool {
	return r == "" || strings.Contains(string(r), ","+track+",")
}

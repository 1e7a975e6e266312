package registrar

import (
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A stay takes its name at once from an earlier one on the same device. From another device it needs a token that says so,
// and that was made for this one move: a link that has been copied, or used, or kept, puts nobody out.

// takeoverFor is time enough to carry a link to another device.
const takeoverFor = 5 * time.Minute

// predecessor returns the version of the place that a caller may have at once, though another stay has it, or 0.
func (d *Registrar) predecessor(now time.Duration, who Caller, h meet.Hello) meet.Version {
	m, stay := d.roster.Call(who.Call).Named(who.Party), who.stay(h)
	if m == nil || m.Stay() == stay {
		return 0
	} else if m.Holder == stay.Holder || d.takesOver(now, who, m) {
		return meet.Version(m.Version)
	}
	return 0
}

// takesOver reports whether a caller's token lets it put out a member on another device.
func (d *Registrar) takesOver(now time.Duration, who Caller, m *roster.Member) bool {
	issued := seconds(who.Issued)
	fresh := now < who.Issued+takeoverFor && issued > m.Issued && issued >= seconds(m.Joined)
	return who.TakesOver && fresh && d.roster.TakesExtra(who.Call)
}

// awaitsTakeovers reports that a caller would be turned down only because the leader has yet to open them, as it soon will if it can.
func (d *Registrar) awaitsTakeovers(now time.Duration, who Caller) bool {
	return who.TakesOver && !d.roster.TakesExtra(who.Call) && now < d.wantedExtra+joinHold
}

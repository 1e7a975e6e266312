package endpoint

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/peers"
)

// MaxInvitation is the most bytes that an invitation may have.
const MaxInvitation = 1024

// Invite gives a party what its driver needs to reach ours directly, in place of what it was last given. It is for a driver that cannot
// simply send to an address, as a page's. The party's own comes as an [event.Invitation]. Invite reports whether the party is in the call.
func (e *Endpoint) Invite(party, invitation string) bool {
	for _, p := range e.members.Slots {
		if p.InCall() && p.Party == party && len(invitation) <= MaxInvitation {
			p.Invitation = invitation
			return true
		}
	}
	return false
}

// shareInvitations keeps a peer up to date, and the driver too if it has invited that peer. Only the newest counts.
func (e *Endpoint) shareInvitations(now time.Duration, p *peers.Peer) {
	in := &p.Run.Invitations
	if p.Invitation != in.Told {
		in.Told = p.Invitation
		p.Run.Channel.Send(append([]byte{recordInvitation}, in.Told...))
	}
	if p.Invitation != "" && in.Came != in.Shown {
		in.Shown = in.Came
		e.events(now, event.Invitation{From: p.Party, Text: in.Came})
	}
}

package peers

import (
	"slices"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party tells a recorder whom it has heard. Nothing else shows whether one that the recorder cannot meet is talking, or crashed long ago.

// company is what each end of a channel has said of that.
type company struct{ ours, theirs slots }

// slots has a bit for each in which somebody has been heard since the channel began, if that has been said.
type slots struct {
	heard byte
	said  bool
}

// TellCompany keeps a recorder up to date, by records that begin with the given byte.
func (m *Members) TellCompany(p *Peer, record byte) {
	if !p.Profile.Recorder {
		return
	}
	ours := slots{p.Run.company.ours.heard, true}
	for _, o := range m.Slots {
		if o.Listed() && !o.Lost {
			ours.heard |= 1 << o.Slot
		}
	}
	if ours != p.Run.company.ours {
		p.Run.company.ours = ours
		p.Run.Channel.Send([]byte{record, ours.heard})
	}
}

// hearsay reports whether any peer says that it has heard the party in a slot, and whether all say that they have not.
func (m *Members) hearsay(slot wire.Slot) (heard, unheard bool) {
	all := m.PeersThat((*Peer).InCall)
	heard = slices.ContainsFunc(all, func(p *Peer) bool { return p.Run.company.theirs.heard>>slot&1 != 0 })
	untold := slices.ContainsFunc(all, func(p *Peer) bool { return !p.Run.company.theirs.said })
	for other, a := range m.notes.accounts {
		untold = untold || other != int(slot) && m.strange(a) // those two may be talking
	}
	return heard, len(all) > 0 && !heard && !untold
}

// TakeCompany takes what a run says of whom it has heard.
func (r *Run) TakeCompany(heard byte) { r.company.theirs = slots{heard, true} }

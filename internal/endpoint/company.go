package endpoint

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

func (e *Endpoint) tellCompany(p *peer) {
	if !p.Profile.Recorder {
		return
	}
	ours := slots{p.run.company.ours.heard, true}
	for _, o := range e.peers {
		if o.listed() && !o.lost {
			ours.heard |= 1 << o.slot
		}
	}
	if ours != p.run.company.ours {
		p.run.company.ours = ours
		p.run.channel.Send([]byte{recordCompany, ours.heard})
	}
}

// hearsay reports whether any peer says that it has heard the party in a slot, and whether all say that they have not.
func (e *Endpoint) hearsay(slot wire.Slot) (heard, unheard bool) {
	all := e.peersThat((*peer).inCall)
	heard = slices.ContainsFunc(all, func(p *peer) bool { return p.run.company.theirs.heard>>slot&1 != 0 })
	untold := slices.ContainsFunc(all, func(p *peer) bool { return !p.run.company.theirs.said })
	for other, a := range e.notes.accounts {
		untold = untold || other != int(slot) && e.strange(a) // those two may be talking
	}
	return heard, len(all) > 0 && !heard && !untold
}

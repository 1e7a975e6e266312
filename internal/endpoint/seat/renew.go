package seat

import (
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A new ticket has new keys, and a relay has one key for each party. So wherever the party is seated it goes on with the
// ticket that it joined with, lest its media be dropped, and only shows the new one. Everywhere else it changes over,
// and twice a day there too: a ticket that has expired gets no cookie for another lane. So it does when the fleet key has been rotated.

// takeRenewal takes a later ticket.
func (s *Seats) takeRenewal(r *meet.Renewal) {
	if p, err := ticket.NewPapers(r.Ticket, r.Secret, s.config.Run); err == nil && s.papers != nil && p.Renews(s.papers) {
		s.papers = p
	}
}

// showRenewal brings a relay's links up to date. Unless a Join is due it waits for a round of probes, when no reply is on its way.
func (s *Seats) showRenewal(y *Relay, probe bool, send func(wire.Datagram)) {
	if !probe && !y.Held() {
		return
	}
	for k := range y.Links {
		switch {
		case k.bearer.Behind(s.papers) == 0:
		case !y.seated() || k.bearer.Behind(s.papers) > ticket.Grace/2 || k.bearer.Superseded(s.papers):
			if k.bearer, k.listened = s.papers.Bearer(y.ID()), 0; k.State == Seated {
				k.State, k.last = Joining, 0
			}
		case k.State != Seated || k.shown == s.papers && s.Now < k.listened+listenEvery:
		case s.Now >= k.cookieAt+wire.LaneTimeout/2: // replies to probes were held back
			if probe {
				s.request(y, k, wire.Ping{}, send)
			}
		default:
			// It has no answer, so it is repeated. A Join that only leaves an address does not change a seated party's key.
			seated := k.bearer
			k.bearer = s.papers.Bearer(y.ID())
			s.request(y, k, wire.Join{Listen: true, Cookie: k.cookie, Features: s.config.Features}, send)
			k.bearer, k.shown, k.listened = seated, s.papers, s.Now
		}
	}
}

// bearer returns what a new link to a relay signs with, which is the same for all its links.
func (s *Seats) bearer(y *Relay) ticket.Bearer {
	for k := range y.Links {
		return k.bearer
	}
	return s.papers.Bearer(y.ID())
}

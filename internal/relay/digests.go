package relay

import (
	"github.com/harborline/harborline/internal/protocol/digest"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party in a calm call talks to no coordinator. The relay brings it their signed word that its call has no removal, and brings them its signs of life.

// Digests is where the driver puts the coordinators' digests, and finds those signs.
func (r *Relay) Digests() *digest.Shelf { return &r.digests }

// sendDigest answers with more than it was sent, so it needs a good cookie.
func (r *Relay) sendDigest(q request, m wire.DigestAsk) Drop {
	if !r.config.Features.Has(feature.Calm) {
		return Malformed
	}
	key, why := r.pass(q, m.Pass)
	if why != Kept {
		return why
	} else if !r.proven(q, m.Cookie) {
		return Unproven
	}
	r.passOn(q, m.Cookie) // first, since a proof tells the party more
	q.reply(key, wire.Digest{Slice: r.digests.Slice(m.Cell, q.header.Seat, m.Sign)})
	return Kept
}

package relay

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/protocol/digest"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party in a calm call talks to no coordinator. The relay brings it their signed word that its call has no removal, and brings them its signs of life.

const (
	// A digest that is dated earlier takes the place of one that has been held for digestLife, since a cell's clock may go back as it restarts.
	digestLife = time.Second
	// mostSigns are kept for each cell: half a minute of a full relay's. One that is lost costs its call a roll.
	mostSigns = 4096
)

// digests has a *cellWord for each cell's name.
type digests struct{ sync.Map }

type cellWord struct {
	mu sync.Mutex
	// tree is the newest digest, which has that date and came at that time.
	tree       *digest.Tree
	date, came time.Duration
	// signs is a ring of the last few of all that it has had.
	signs [mostSigns]uint64
	had   uint64
}

func (d *digests) of(cell string) *cellWord {
	w, _ := d.Load(cell)
	word, _ := w.(*cellWord)
	return word
}

// TakeDigest keeps the bytes of a coordinator's, unless it has a newer one of that cell.
func (r *Relay) TakeDigest(now time.Duration, cell string, b []byte) {
	head, ok := digest.Peek(b)
	if !ok {
		return
	} else if r.digests.of(cell) == nil {
		r.digests.LoadOrStore(cell, new(cellWord))
	}
	w, tree := r.digests.of(cell), digest.Parse(b)
	w.mu.Lock()
	defer w.mu.Unlock()
	if tree != nil && (head.Date > w.date || (now-w.came).Abs() > digestLife) {
		w.tree, w.date, w.came = tree, head.Date, now
	}
}

// Signs returns the signs of life that a cell's parties have left since an earlier call returned after, of 8 bytes each.
func (r *Relay) Signs(cell string, after uint64) (signs []byte, next uint64) {
	w := r.digests.of(cell)
	if w == nil {
		return nil, 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for n := max(after, w.had-min(w.had, mostSigns)); n < w.had; n++ {
		signs = binary.BigEndian.AppendUint64(signs, w.signs[n%mostSigns])
	}
	return signs, w.had
}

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
	var reply wire.Digest
	if w := r.digests.of(m.Cell); w != nil {
		w.mu.Lock()
		tree := w.tree
		if m.Sign != 0 {
			w.signs[w.had%mostSigns] = m.Sign
			w.had++
		}
		w.mu.Unlock()
		if tree != nil {
			reply.Slice = tree.AppendSlice(make([]byte, 0, 384), q.header.Seat)
		}
	}
	r.passOn(q, m.Cookie) // first, since a proof may spare the party a Hello to every coordinator
	q.reply(key, reply)
	return Kept
}

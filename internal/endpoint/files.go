package endpoint

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/bulk"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/peers"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// files are those of each stay that has sent us one, or been sent one.
type files struct {
	bulk.Shared
	pairs []filePair
}

type filePair struct {
	*bulk.Pair
	// account names the stay, through its changes of slot.
	account *ledger.Account
}

func (e *Endpoint) filesOf(p *peers.Peer) *bulk.Pair {
	i := slices.IndexFunc(e.files.pairs, func(f filePair) bool { return f.account == p.Account })
	if i < 0 {
		i = len(e.files.pairs)
		e.files.pairs = append(e.files.pairs, filePair{&bulk.Pair{Shared: &e.files.Shared, Party: p.Party, Events: e.events}, p.Account})
	}
	if !p.Listed() || e.ending.hungUp {
		e.files.pairs[i].Close(e.port.now)
	}
	return e.files.pairs[i].Pair
}

// endFiles fails a peer's. If it comes back, it learns so by asking after them.
func (e *Endpoint) endFiles(now time.Duration, p *peers.Peer) {
	e.filesOf(p).Close(now)
	e.files.pairs = slices.DeleteFunc(e.files.pairs, func(f filePair) bool { return f.account == p.Account })
}

// OfferFile begins to send a file to a party. Poll after each call of the result's methods too.
func (e *Endpoint) OfferFile(now time.Duration, to string, f event.File) (*bulk.Outgoing, error) {
	for _, p := range slices.Concat(e.members.Slots[:], e.members.Former) {
		if p.Listed() && p.Party == to && !e.ending.hungUp {
			return e.filesOf(p).Offer(now-e.dialled, f)
		}
	}
	return nil, fmt.Errorf("%w: %.70q", bulk.ErrLeft, to)
}

// OfferedFile returns the file of a FileOffer, to Accept or Cancel.
func (e *Endpoint) OfferedFile(id int) (*bulk.Incoming, error) {
	for _, f := range e.files.pairs {
		if in := f.Offered(id); in != nil {
			return in, nil
		}
	}
	return nil, bulk.ErrNoOffer
}

// FilesMoved reports whether any file may have more room, more bytes or an outcome since it last did.
func (e *Endpoint) FilesMoved() (moved bool) {
	moved, e.files.Moved = e.files.Moved, false
	return moved
}

// tellFiles sends the offers and statuses that are due, gives the sender its files, and returns when to do so again.
func (e *Endpoint) tellFiles(now time.Duration) time.Duration {
	next := never
	e.sender.Files = [wire.Places]*bulk.Pair{}
	e.files.pairs = slices.DeleteFunc(e.files.pairs, func(f filePair) bool {
		p := e.members.PeerOf(f.account)
		if p.Listed() && !p.Unseated {
			e.sender.Files[p.Slot] = f.Pair
			next = min(next, f.Poll(now, func(b []byte) {
				e.feedback.ways = e.sender.WaysBack(p.Slot, p.HeardBy, e.feedback.ways[:0])
				e.port.feedback(now, e.feedback.ways, b)
			}))
		}
		return !p.Listed()
	})
	return next
}

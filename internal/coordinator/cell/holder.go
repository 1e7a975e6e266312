package cell

import (
	"hash/maphash"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
)

// Each join is two webhooks and a stay in the store. So a token has as many at once as it may file reports through one coordinator, and then a page's reloads.
const JoinsAtOnce, JoinEvery = 100, 10 * time.Second

// A Holder is whom a token was made for, and when, so that an earlier one cannot use up a later one's share.
// A token's own bytes would not do: a signature has several spellings.
type Holder uint64

var holderSeed = maphash.MakeSeed()

// HolderOf returns a token's.
func HolderOf(c auth.Claims) Holder {
	h := maphash.Comparable(holderSeed, [...]string{string(c.Scope), c.Call, c.Party})
	if c.Scope == backend.Join {
		h = maphash.Comparable(holderSeed, [...]uint64{h, uint64(c.Issued.Unix())})
	}
	return Holder(h)
}

func joiner(call, party string, issued int64) Holder {
	return HolderOf(auth.Claims{Scope: backend.Join, Call: call, Party: party, Issued: time.Unix(issued, 0)})
}

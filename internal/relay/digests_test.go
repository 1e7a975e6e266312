package relay

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/digest"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestTheNewestDigestOfACellGoesOnlyToAProvenAddress(t *testing.T) {
	r, key := newRig(t, Config{Capacity: 100, Features: feature.Calm}), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, date := range []time.Duration{2, 3, 1} {
		r.Digests().Put(0, "eu", digest.Sign(key, "eu", digest.Head{Date: date}, nil))
	}
	r.Digests().Put(0, "us", digest.Sign(key, "us", digest.Head{Date: 9}, nil))
	c := r.caller(1, 0)
	ask := wire.DigestAsk{Cookie: c.ping().Cookie, Cell: "eu", Sign: 77}
	c.take()
	c.deliver(c.peer, c.request(ask))
	_, reply, err := c.bearer.Reply(c.take()[0])
	if head, _ := digest.Peek(reply.(wire.Digest).Slice); err != nil || head.Date != 3 {
		t.Errorf("it got the one dated %d (%v)", head.Date, err)
	}
	if why := c.deliver(r.newPeer(), c.request(ask)); why != Unproven {
		t.Errorf("one from another address: %v", why)
	}
	signs, next := r.Digests().Signs("eu", 0)
	if again, _ := r.Digests().Signs("eu", next); len(signs) != 8 || binary.BigEndian.Uint64(signs) != 77 || again != nil {
		t.Errorf("the signs of life are %v, and then %v", signs, again)
	}
}

package gateway

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/sys/wait"
)

// lostWithin is a little over the time in which a session is found to have lost its tool.
const lostWithin = 7 * time.Second

// A deviceKey has, in a dial's context, the device to be in place of the gateway's own.
type deviceKey struct{}

// deviceFor returns the device as which to dial under a name, or nothing for the gateway's own. It leaves the decision to the coordinators,
// who check the token: the device of a party whose tools have gone takes over from that, and any other is refused. Its caller holds mu.
func (g *Gateway) deviceFor(name string) (device string) {
	var deserted *party
	for _, p := range g.parties {
		switch {
		case p.name != name:
		case p.inUse():
			return rand.Text()
		case !p.admitted.Load():
			device = rand.Text()
		case deserted == nil || p.dialled.After(deserted.dialled):
			deserted = p
		}
	}
	if deserted != nil {
		return deserted.device
	}
	return device
}

func (p *party) inUse() bool {
	return p.leaving.Err() == nil && slices.ContainsFunc(p.all(), (*session).alive)
}

// nameIn returns the call and party that a token claims, or the token if it has none.
func nameIn(token string) string {
	claims, err := auth.Peek(token)
	if err != nil {
		return token
	}
	return claims.Call + "/" + claims.Party
}

// giveWay waits a little for the parties of a token's name to go: a tool may just have been killed, and started again.
func (g *Gateway) giveWay(ctx context.Context, token string) {
	g.mu.Lock()
	all := maps.Clone(g.parties)
	g.mu.Unlock()
	if own := all[token]; own != nil && own.leaving.Err() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lostWithin)
	defer cancel()
	name := nameIn(token)
	for _, p := range all {
		if p.name != name {
			continue
		}
		for p.inUse() && wait.For(ctx, remindEvery) {
		}
		if p == all[token] {
			select {
			case <-p.gone:
			case <-time.After(partingWait):
			}
		}
	}
}

package gateway

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/auth"
	outboxes "github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Each token is a device of its own, so the coordinators refuse a second under a name that is in use, and it puts nobody out.

// lostWithin is a little over the time in which a session is found to have lost its tool.
const lostWithin = 7 * time.Second

// machineOf returns the gateway's own secret. Without one that lasts, a tool must wait 5 s after the gateway has crashed.
func machineOf(o harborline.Options) []byte {
	if dir, err := outboxes.OutboxDir(o.Outbox); len(o.Device) == 0 && err == nil {
		o.Device, _ = outboxes.Outbox{Dir: dir}.Device()
	}
	if len(o.Device) == 0 {
		return []byte(rand.Text())
	}
	return o.Device
}

func deviceOf(machine []byte, token string) []byte {
	sum := sha256.Sum256(slices.Concat(machine, []byte(token)))
	return sum[:]
}

// nameIn returns the call and party that a token claims, or the token if it has none.
func nameIn(token string) string {
	claims, err := auth.Peek(token)
	if err != nil {
		return token
	}
	return claims.Call + "/" + claims.Party
}

// giveWay lets the parties of a token's name hang up whose tools have gone: one may just have been started again, with a new token.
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
		for p.admitted.Load() && p.leaving.Err() == nil && wait.For(ctx, remindEvery) {
			if !slices.ContainsFunc(p.all(), (*session).alive) {
				p.leave()
			}
		}
		if p.leaving.Err() != nil {
			select {
			case <-p.gone:
			case <-time.After(partingWait):
			}
		}
	}
}

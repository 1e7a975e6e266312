package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/sys/wait"
)

// The roster trusts the backends' keys that a majority of the coordinators have in backends.pem. One that a majority
// lack is revoked: the parties that joined by it are put out. So one coordinator's file may be old, or new.

// emptyFor is how long a file with no key is taken to be one that is being written, as by a slow or failed copy.
const emptyFor = 10 * time.Second

// listKeys tells the desk what this coordinator's files say. It takes and returns when they last had any key.
func (s *server) listKeys(filled time.Time) time.Time {
	files := roster.Listed{Trusted: s.keys.Backends(), Signers: s.keys.Signers()}
	if len(files.Trusted) > 0 {
		filled = time.Now()
	} else if time.Since(filled) < emptyFor {
		return filled
	}
	s.lobby.with(func(d *desk.Desk, _ time.Duration) { d.List(files) })
	return filled
}

// forgotten returns those of a party's keys that were revoked, though the roster has no record of it: its disks may all be new.
// That party has met a badge with each, so it was trusted once. It may lie, so only it is told.
func (s *server) forgotten(ctx context.Context, met []string) []string {
	unknown := func(all *roster.State) []string {
		return slices.DeleteFunc(slices.Clone(met), func(key string) bool { return !all.Lacks(key) || all.Keys().Revoked[key] != 0 })
	}
	if len(met) == 0 || len(read(s.lobby, unknown)) == 0 {
		return nil
	}
	// The key may be a new one. An election is waited out, since the party may not ask again for a whole hold.
	ctx, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	for s.catchUp(ctx) != nil {
		if !wait.For(ctx, roster.TellEvery) {
			return nil
		}
	}
	return read(s.lobby, unknown)
}

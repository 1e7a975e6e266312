package cell

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// The roster trusts the backends' keys that a majority of the coordinators have in backends.pem. One that a majority
// lack is revoked: the parties that joined by it are put out. So one coordinator's file may be old, or new.

// emptyFor is how long a file with no key is taken to be one that is being written, as by a slow or failed copy.
const emptyFor = 10 * time.Second

// listKeys tells the registrar what this coordinator's files say. It takes and returns when they last had any key.
func (c *Cell) listKeys(filled time.Time) time.Time {
	files := roster.Listed{Trusted: c.keys.Backends(), Signers: c.keys.Signers()}
	if len(files.Trusted) > 0 {
		filled = time.Now()
	} else if time.Since(filled) < emptyFor {
		return filled
	}
	c.With(func(d *registrar.Registrar, _ time.Duration) { d.List(files) })
	return filled
}

// Unrecorded returns those of a party's keys that this copy of the roster neither trusts nor lists as revoked.
func (c *Cell) Unrecorded(met []string) (keys []string) {
	if len(met) == 0 {
		return nil
	}
	c.forParty(func() {
		all := c.registrar.Roster()
		keys = slices.DeleteFunc(slices.Clone(met), func(key string) bool { return !all.Lacks(key) || all.Keys().Revoked[key] != 0 })
	})
	return keys
}

// TellForgotten adds to a Welcome those of a party's keys that were revoked, though the roster has no record of it: its disks may all be new.
// That party has met a certificate with each, so it was trusted once. It may lie, so only it is told.
func (c *Cell) TellForgotten(ctx context.Context, w *meet.Welcome, met []string) error {
	if w.Refused != "" || len(c.Unrecorded(met)) == 0 {
		return nil
	}
	// The key may be a new one. A party that is refused asks again, where one that was told nothing might not for five minutes.
	if err := c.CatchUp(ctx); err != nil {
		return err
	}
	w.Revoked = Read(c, func(all *roster.State) []string {
		gone := slices.DeleteFunc(slices.Clone(met), func(key string) bool { return !all.Lacks(key) || slices.Contains(w.Revoked, key) })
		return slices.Concat(w.Revoked, gone)
	})
	return nil
}

// OfFormerKeys reports whether a party with an untrusted token joined before all the keys were replaced. Nothing is left to check its place with.
// The SDK speaks only to its own cluster. A page may have been given another's address, so its keys must be known to have been ours.
func (c *Cell) OfFormerKeys(who registrar.Caller, h meet.Hello, page bool) bool {
	if h.Place == nil || len(h.Met) == 0 {
		return false
	} else if _, ours := c.Removals(who, h); ours {
		return false
	}
	return Read(c, func(all *roster.State) bool {
		return !slices.ContainsFunc(h.Met, func(key string) bool { return !all.Lacks(key) || page && all.Keys().Revoked[key] == 0 })
	})
}

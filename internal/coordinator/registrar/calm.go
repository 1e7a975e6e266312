package registrar

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/digest"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A party in a calm call says nothing to the coordinators. Relays bring it a digest of the calls that have news, and bring back its signs of life.

const (
	// digestLife lets the relays that report at about one time share a signature.
	digestLife = 50 * time.Millisecond
	// A registrar signs nothing once it has been behind the leader for mostLag.
	mostLag = 500 * time.Millisecond
	// Signs of life are kept for at least signLife, after which the leader calls the roll. mostSigns in that time take 70 MB, and are twice a fleet's.
	signLife, mostSigns = 2 * meet.CheckInEvery, 1 << 21
)

type calm struct {
	// ahead is how far the cell's clock is ahead of this registrar's. Each takes it from the leader, so it does not step when another leads.
	ahead time.Duration
	// asked is when it last testified. At awaitedAt the leader had the entry dated awaited. caughtUp says that it has once had all that the leader had.
	asked, awaited, awaitedAt time.Duration
	caughtUp                  bool
	// robbed are the calls that had the parties of a key which was taken out. They are listed until robbedUntil.
	robbed      []digest.Entry
	robbedUntil time.Duration
	// revoked are the ids of the relays that are.
	revoked map[string]bool
	// digest was made at made.
	digest []byte
	made   time.Duration
	// signs has when each was last brought, since turned. older has those of the signLife before.
	signs, older map[uint64]time.Duration
	turned       time.Duration
}

// keepUp takes the leader's answer to a testimony.
func (d *Registrar) keepUp(now time.Duration, r roster.Receipt) {
	k := &d.calm
	if r.Clock == 0 { // it is of an earlier release
		k.caughtUp = false
		return
	}
	// The answer was given between the question and now, and only a clock outside that is wrong.
	k.ahead = min(max(k.ahead, r.Clock-now), r.Clock-k.asked)
	if had := d.roster.Date(); had >= k.awaited || had >= r.Applied {
		k.caughtUp = k.caughtUp || k.awaitedAt != 0 || had >= r.Applied
		k.awaited, k.awaitedAt = r.Applied, now
	}
}

// lags reports whether the leader may have removals that this registrar lacks, as far as its last answers show.
func (d *Registrar) lags(now time.Duration) bool {
	k := &d.calm
	return !k.caughtUp || d.roster.Date() < k.awaited && now > k.awaitedAt+mostLag
}

// era changes with whatever a party learns only by checking in.
func (d *Registrar) era() uint32 {
	keys := d.roster.Keys()
	all := fmt.Append(nil, int64(d.roster.Founded), keys.Signers, slices.Sorted(maps.Keys(keys.Revoked)), slices.Sorted(maps.Keys(d.calm.revoked)), d.config.Fleet.Rotations)
	return crc32.ChecksumIEEE(all)
}

// knows returns the version of all that this registrar could tell of a call.
func (d *Registrar) knows(call string) time.Duration {
	version := d.roster.Call(call).Version
	if all := d.roster.Removals(call); len(all) > 0 {
		return max(version, all[len(all)-1].Version)
	}
	return version
}

// Digest returns what relays are to pass on, or nil if this registrar cannot speak for the cell. It must not be changed.
// electing says that no other member can have a leader either. Without digests then, every party would call at once.
func (d *Registrar) Digest(now time.Duration, electing bool) []byte {
	k := &d.calm
	if d.Unled(now) && !electing || d.lags(now) {
		return nil
	} else if now < k.made+digestLife {
		return k.digest
	}
	if now > k.robbedUntil {
		k.robbed = nil
	}
	entries := slices.Clone(k.robbed[:min(len(k.robbed), digest.MostEntries+1)])
	for _, s := range d.notifications.all {
		if s.version != 0 && now <= s.until {
			for _, seat := range s.seats {
				entries = append(entries, digest.Entry{Seat: seat, Version: int64(s.version)})
			}
		}
	}
	k.digest, k.made = digest.Sign(d.signer, d.config.Cell, digest.Head{Date: now + k.ahead, Era: d.era()}, entries), now
	return k.digest
}

// calmFor returns the terms for a party that offers feature.Calm, unless this registrar may be behind.
func (d *Registrar) calmFor(now time.Duration, who Caller, h meet.Hello) meet.Calm {
	if d.Unled(now) || d.lags(now) {
		return meet.Calm{}
	}
	lasts := min(d.currentUntil(who, h)-renewWithin-now, meet.LongestCalm)
	return meet.Calm{
		Cell: d.config.Cell, DateUs: (now + d.calm.ahead).Microseconds(), Era: d.era(),
		Knows: meet.Version(d.knows(who.Call)), ForS: int(seconds(max(lasts, 0))), Sign: d.signOf(who.Call, who.stay(h)),
	}
}

// settlesRemovals reports whether a Hello shows that its party needs no more notice of its call's removals. Any other party asks
// until it has the Welcome. A calm one may stop at a digest that does not list its call, so it must say that it has them.
func (d *Registrar) settlesRemovals(who Caller, h meet.Hello) bool {
	if !h.Features.Has(feature.Calm) || h.Leaving || h.Left {
		return true
	}
	lacks, _ := d.lacking(who.Call, who.stay(h), h.Removals)
	return len(lacks) == 0
}

// announceMissed is for a roster that has come whole, with no entries that would have announced its last removals.
func (d *Registrar) announceMissed(now time.Duration) {
	if !d.config.ProvesRemovals { // it would redraw the simulators' records
		return
	}
	for name, c := range d.roster.Calls() {
		all := d.roster.Removals(name)
		if len(all) == 0 || all[len(all)-1].Version < now-removalNotificationFor {
			continue
		}
		if !c.Empty() || len(d.roster.Unaware(name)) > 0 {
			d.announceRemoval(now, all[len(all)-1])
		}
	}
	if keys := d.roster.Keys(); len(keys.Revoked) > 0 && slices.Max(slices.Collect(maps.Values(keys.Revoked))) >= seconds(now-removalNotificationFor) {
		d.notifyAll(now)
	}
}

func (d *Registrar) signOf(call string, stay roster.Stay) uint64 {
	own := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(stay.Holder)), stay.Number)
	return binary.BigEndian.Uint64(derive(d.config.Secret, "sign of life", string(own)+call))
}

// Signs takes those that a relay has brought, of 8 bytes each. It does not ask whose they are until a stay would be suspected.
func (d *Registrar) Signs(now time.Duration, signs []byte) {
	k := &d.calm
	if k.signs == nil || now > k.turned+signLife {
		k.signs, k.older, k.turned = map[uint64]time.Duration{}, k.signs, now
	}
	for ; len(signs) >= 8 && len(k.signs) < mostSigns; signs = signs[8:] {
		k.signs[binary.BigEndian.Uint64(signs)] = now
	}
}

// lastSign is the judge's.
func (d *Registrar) lastSign(call string, stay roster.Stay) time.Duration {
	sign := d.signOf(call, stay)
	return max(d.calm.signs[sign], d.calm.older[sign])
}

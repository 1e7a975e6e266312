package registrar

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// mostSums is more than an honest Hello has. Each is compared with each of its call's removals.
const mostSums = 16

// lacking returns those of a call's removals that a stay may need and not have, and the sum that stands for them all.
// A room can gather hundreds. Those from before it joined it does not need, since it meets only the earlier places that it is told of.
func (d *Registrar) lacking(call string, stay roster.Stay, sums []uint64) (lacks []roster.Removal, sum uint64) {
	all := d.roster.Removals(call)
	lacks, sums = all, sums[:min(len(sums), mostSums)]
	for i, r := range all {
		hash := sha256.Sum256(fmt.Appendf(nil, "%d %s", r.At, r.Party))
		if sum += binary.BigEndian.Uint64(hash[:]); slices.Contains(sums, sum) {
			lacks = all[i+1:]
		}
	}
	if m := d.roster.Call(call).Member(stay); m != nil && m.Returns == 0 && m.Version > d.roster.Founded {
		lacks = slices.DeleteFunc(slices.Clone(lacks), func(r roster.Removal) bool { return r.Version < m.Version })
	}
	return lacks, sum
}

// Untold reports whether a stay has yet to tell this registrar that it knows of a removal.
func (d *Registrar) Untold(name string, stay roster.Stay) bool {
	var sums []uint64
	c := cmp.Or(d.board.get(name), new(call))
	if m := c.member(stay); m != nil {
		sums = append(sums, m.sum)
	}
	for _, f := range c.former {
		if f.stay == stay {
			sums = append(sums, f.sum)
		}
	}
	lacks, _ := d.lacking(name, stay, sums)
	for _, z := range d.roster.Unplaced(name) {
		if z.Stay() == stay {
			return slices.ContainsFunc(lacks, func(r roster.Removal) bool { return r.MayFollow(z) })
		}
	}
	return len(lacks) > 0
}

// farewell returns the entry by which every registrar learns that a stay whose token is void has stopped, if it says so and that is news.
func (d *Registrar) farewell(who Caller, h meet.Hello) []roster.Entry {
	stay := who.stay(h)
	if h.Trial || !h.Left || !slices.ContainsFunc(d.roster.Unaware(who.Call), func(m *roster.Member) bool { return m.Stay() == stay }) {
		return nil
	}
	return []roster.Entry{{Leave: &roster.Leave{Call: who.Call, Stay: stay, Why: roster.HungUp}}}
}

// veiled returns the removals that a party lacks, as it is told them, and the sum. It leaves out those that a later one covers.
func (d *Registrar) veiled(who Caller, h meet.Hello) (told []meet.Removal, sum uint64) {
	lacks, sum := d.lacking(who.Call, who.stay(h), h.Removals)
	latest := map[string]int64{}
	for _, r := range lacks {
		latest[r.Party] = max(latest[r.Party], r.At)
	}
	for _, r := range lacks {
		if r.At < max(latest[r.Party], latest[""]) {
			continue
		}
		if r.Party != "" {
			r.Alias = d.token(r.Call, r.Party, r.At).Party
		}
		r.Call = ""
		told = append(told, r.Veiled())
	}
	return told, sum
}

// tellVoid says in a Welcome whom its party must not talk to.
func (d *Registrar) tellVoid(w *meet.Welcome, who Caller, h meet.Hello) {
	w.Removals, w.RemovalsSum = d.veiled(who, h)
	keys := d.roster.Keys()
	w.Signers, w.Revoked, w.Doubts = keys.Signers, slices.Sorted(maps.Keys(keys.Revoked)), d.roster.DoubtsBefore()
	if keys.Known != 0 && len(w.Signers) == 0 {
		w.Signers = []string{"none"} // a Welcome with no list says nothing
	}
}

// Removals is for a caller whose token is no longer good. If it shows a place, it is told whom not to talk to, and nothing else.
func (d *Registrar) Removals(who Caller, h meet.Hello) (meet.Welcome, bool) {
	w := meet.Welcome{Answers: h.Note.Version, InTouch: h.InTouch, NoUDP: h.NoUDP, Refused: d.putOut(who, h)}
	if w.Bare = w.Refused == ""; w.Bare {
		d.tellVoid(&w, who, h)
	}
	return w, claimed(d.config.Secret, who, h) != nil
}

// putOut is Removed for one stay. A key that is put back makes its tokens good again, but not the stays that it ended.
func (d *Registrar) putOut(who Caller, h meet.Hello) meet.Refusal {
	if end, _ := d.roster.Ended(who.Call, who.stay(h)); end.Why == roster.Revoked {
		return meet.Removed
	}
	return d.Removed(who)
}

// Removed returns why a caller's token is void, if it is.
func (d *Registrar) Removed(who Caller) meet.Refusal {
	switch d.roster.Void(who.Call, meet.Certificate{Party: who.Party, Issued: seconds(who.Issued), Signer: who.Signer}) {
	case "":
		return ""
	case roster.CallEnded:
		return meet.CallEnded
	}
	return meet.Removed
}

// Void returns the tokens that relays must turn away, given some removals. In a call that has ended, the parties have yet to settle.
func (d *Registrar) Void(removals []meet.Removal) (all []meet.Notification) {
	for _, r := range removals {
		if r.Party != "" {
			all = append(all, meet.Notification{Seat: d.Seat(r.Call), Void: []ticket.Token{d.token(r.Call, r.Party, r.At)}})
		}
	}
	return all
}

func (d *Registrar) token(call, party string, issued int64) ticket.Token {
	return ticket.Token{Party: binary.BigEndian.Uint32(derive(d.config.Secret, "party", call+"/"+party)), Issued: uint32(issued)}
}

// WatchSecret is the key that each Welcome's WatchKey derives from.
func WatchSecret(secret []byte) wire.Key { return wire.KeyFrom(derive(secret, "watches", "")) }

// WatchKey is for one token at one seat.
func (d *Registrar) WatchKey(who Caller, seat uint32) []byte {
	t := d.token(who.Call, who.Party, seconds(who.Issued))
	return meet.Watch{Seat: seat, Token: uint64(t.Party)<<32 | uint64(t.Issued)}.Key(WatchSecret(d.config.Secret))
}

// removalKey is for one stay on one device, so that another with the same token cannot put it out.
func (d *Registrar) removalKey(call string, stay roster.Stay) []byte {
	own := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(stay.Holder)), stay.Number)
	return derive(d.config.Secret, "removal key", string(own)+call)[:meet.RemovalKeySize]
}

// prove adds a removal to its notification's proof. That is for the last stay in each slot, which may be one that it has just put out.
func (d *Registrar) prove(s *notified, r roster.Removal) {
	proved := meet.Proved{At: uint32(r.At)}
	if r.Party != "" {
		if proved.Alias = d.token(r.Call, r.Party, r.At).Party; proved.Alias == 0 {
			return // it would pass for an ending
		}
	}
	var keys [][]byte
	for _, m := range d.roster.Call(r.Call).Slots {
		if m != nil && m.Left != roster.HungUp && m.Left != roster.Filed {
			keys = append(keys, d.removalKey(r.Call, m.Stay()))
		}
	}
	if s.proved = append(s.proved[max(len(s.proved)+1-meet.MostProved, 0):], proved); len(keys) > 0 {
		s.proof = meet.Prove(s.proved, keys)
	}
}

// Package registrar is a coordinator's part in setting up a call, with no I/O: it gives certificates and
// tickets for the places in its copy of the roster, and passes notes between a call's parties. It decides nothing about
// who is in a call. It proposes entries for the roster's log, and answers once they have been applied.
package registrar

import (
	"cmp"
	"container/list"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/relays"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// cutOffAfter is two of the leader's answers, from across an ocean.
	cutOffAfter = time.Second
	// defaultNoteBytes holds about 650,000 calls under way. One whose notes have been dropped is notified when they are needed.
	defaultNoteBytes = 1 << 30
	// MaxNote bounds the bytes in one note.
	MaxNote   = 8 << 10
	maxRegion = 64
	maxKey    = 32
)

var (
	// ErrBadHello is returned for a Hello that no honest party sends.
	ErrBadHello = errors.New("a hello needs a region of at most 64 bytes, a device and a key of at most 32, and a note of at most 8 KiB")
	// ErrExpired is returned for an expired token, unless its party joined in time. That one must still hear of removals.
	ErrExpired = errors.New("the token has expired")
	// ErrStayReused is returned for a stay whose webhooks would have the ids of another's.
	ErrStayReused = errors.New("this party has used that stay from another device: draw a new one at random each time that it dials")
	// ErrCrowded is returned for a new call that there is no room for.
	ErrCrowded = errors.New("the coordinators have no room for another call")
)

// Config describes one coordinator's registrar.
type Config struct {
	// Cell is the name that its tickets show to relays. Cell 0 has none.
	Cell string
	// ID is which of how many Coordinators it is.
	ID, Coordinators int
	// Roster, if set, is the copy to start from.
	Roster *roster.State
	// Secret is held by coordinators alone. Seats, places and the key that signs certificates derive from it.
	Secret []byte
	// Fleet is the key that relays check tickets with.
	Fleet ticket.FleetKey
	// Relays may be shared with other registrars. If it is nil, this one has a table of its own.
	Relays *relays.Table
	// Started is when the coordinator did, since the Unix epoch.
	Started time.Duration
	// TokenLife, unless it is 0, is how long after it was made a token can join. Removals are then kept for little longer.
	TokenLife time.Duration
	// NoteBytes bounds the memory for notes, if it is not 0.
	NoteBytes int
	// ProvesRemovals has them reach the parties with no Hello. Every real coordinator sets it. Without it, not a byte differs from 2af154d0.
	ProvesRemovals bool
	// Queued, if set, is told that Share has something for a coordinator. It must not call back.
	Queued func(to int)
}

// A Caller is what a verified token says. Its times are since the Unix epoch.
type Caller struct {
	Call, Party     string
	Issued, Expires time.Duration
	// Since is 0 if the token has none.
	Since time.Duration
	// Signer is the fingerprint of the backend's key that signed it.
	Signer  string
	Profile meet.Profile
	Regions table.Regions
	// TakesOver lets it have its name from another device.
	TakesOver bool
}

func (c Caller) certificate(h meet.Hello) meet.Certificate {
	at := func(t time.Duration) int64 { return seconds(min(t, ticket.LastExpiry)) }
	return meet.Certificate{Party: c.Party, Holder: c.stay(h).Holder, Issued: at(c.Issued), Expires: at(c.Expires), Since: at(c.Since), Signer: c.Signer}
}

func (c Caller) stay(h meet.Hello) roster.Stay {
	return roster.Stay{Holder: meet.HolderOf(c.Party, h.Device), Number: h.Stay}
}

// An Answer says what to do about a Hello.
type Answer struct {
	// Hold is how long to delay the Welcome, unless a later Answer wakes this party.
	Hold time.Duration
	// Wake names the parties of the same call whose Welcome should be held no longer.
	Wake []string
	// Propose is for the log. If one is lost, Tick proposes it again.
	Propose []roster.Entry
}

// A Registrar is one coordinator's memory. It is not safe for concurrent use.
type Registrar struct {
	config Config
	board  board

	signer        ed25519.PrivateKey
	roster        *roster.State
	witness       roster.Witness
	notifications notifications
	relays        relayWord
	calm          calm
	// asking are those who wait for the log, oldest first.
	asking []*asker
	// judge is set while this coordinator leads, in term.
	judge *roster.Judge
	term  uint64
	// led is when the leader last answered.
	led time.Duration
	// wantedExtra is when a party first had a use for the roster's second release.
	wantedExtra time.Duration
	// unshared are the calls that each other registrar has yet to be sent, oldest first.
	unshared [][]string
}

// New returns a Registrar that has no notes.
func New(c Config) *Registrar {
	c.Coordinators = max(c.Coordinators, 1)
	if c.Relays == nil {
		c.Relays = relays.New(table.Distances{})
	}
	return &Registrar{
		config:        c,
		unshared:      make([][]string, c.Coordinators),
		board:         board{byID: map[string]*list.Element{}, budget: cmp.Or(c.NoteBytes, defaultNoteBytes)},
		signer:        ed25519.NewKeyFromSeed(derive(c.Secret, "badges", "")),
		roster:        cmp.Or(c.Roster, roster.New()),
		witness:       roster.Witness{ID: c.ID},
		notifications: notifications{all: map[notification]*notified{}},
		calm:          calm{revoked: map[string]bool{}},
		relays:        relayWord{reported: map[string]time.Duration{}, hushes: map[uint32]*hush{}, census: newCensus(c.Started)},
	}
}

// Restart forgets all but the roster.
func (d *Registrar) Restart(now time.Duration) {
	d.config.Started, d.config.Roster = now, d.roster
	d.config.Relays.Clear()
	*d = *New(d.config)
	d.announceMissed(now)
}

// Relay takes the state of a relay, which must have proved that it is e.ID.
func (d *Registrar) Relay(now time.Duration, e table.Entry) error { return d.config.Relays.Put(now, e) }

// Unlist stops offering a relay.
func (d *Registrar) Unlist(id string) { d.config.Relays.Remove(id) }

// Revoke is Unlist for a relay that calls must also leave.
func (d *Registrar) Revoke(now time.Duration, id string) {
	if slices.ContainsFunc(d.config.Relays.Entries(now), func(e table.Entry) bool { return e.ID == id }) {
		d.notifications.revoked = append(d.notifications.revoked, revocation{id, now + removalNotificationFor})
	}
	d.calm.revoked[id] = true
	d.Unlist(id)
}

// Table lists the relays by ID.
func (d *Registrar) Table(now time.Duration) []table.Entry { return d.config.Relays.Entries(now) }

// Calls is how many calls have notes here.
func (d *Registrar) Calls() int { return len(d.board.byID) }

// Hello keeps the caller's note, and asks the log for a place if it has none. Follow it with Welcome, at once or after holding.
func (d *Registrar) Hello(now time.Duration, who Caller, h meet.Hello) (a Answer, _ error) {
	if !wellFormed(who, h) {
		return a, ErrBadHello
	} else if h.Trial && now >= who.Expires {
		return a, ErrExpired
	} else if !h.Trial && d.reusesStay(who, h) {
		return a, ErrStayReused
	}
	d.wantExtra(now, who, h)
	shown := claimed(d.config.Secret, who, h)
	if d.settlesRemovals(who, h) {
		d.notifications.answered(now, who.Call, who.stay(h))
	}
	if !h.Left && now >= who.Expires && d.lapsed(now, who, h, shown) {
		return a, ErrExpired
	} else if shown == nil && now >= who.Expires+ticket.Grace { // or its withdrawals could be written to the log for ever
		return a, ErrExpired
	} else if !h.Left && d.revived(now, who, h) {
		if life := seconds(who.Expires - who.Issued); life > d.roster.LongestLife() { // so that the next of its kind is taken
			a.Propose = []roster.Entry{{TokenLife: life}}
		}
		return a, ErrExpired
	} else if h.Trial || d.Removed(who) != "" {
		return Answer{Propose: d.farewell(who, h)}, nil
	} else if shown == nil && (!d.roster.HasRoom(who.Call) || len(d.asking) >= mostAsking) {
		return a, ErrCrowded
	}
	c := d.board.touch(now, who.Call)
	defer d.board.settle(now, c)
	d.follow(now, c)
	if shown != nil {
		r := roster.Member{Badge: who.certificate(h), Number: h.Stay, Place: *shown, Joined: min(now, shown.Version)}
		if m := d.believe(now, c, r); m != nil {
			m.believed, m.arrived = true, r.Joined
		}
	}
	m := c.member(who.stay(h))
	if m != nil {
		d.take(now, c, m, h, shown)
	}
	if a.Propose, a.Hold = d.ask(now, c, who, h, shown); m != nil {
		a.Propose = append(a.Propose, d.relist(now, c, m, h)...)
	}
	if a.Wake = c.takeWoken(); m == nil || !h.Wait {
		return a, nil
	}
	// A party that has no place yet, or another than this one, must be told at once.
	placed := shown != nil && *shown == m.Place
	lacks, _ := d.lacking(who.Call, m.Stay(), h.Removals)
	if a.Hold = 0; placed && !c.hasNews(m, h.Seen) && len(lacks) == 0 {
		a.Hold, m.waiting = meet.MaxWait, true
		if c.settling(m) {
			a.Hold = settlingHold
		}
	}
	return a, nil
}

func wellFormed(who Caller, h meet.Hello) bool {
	sized := len(h.Region) <= maxRegion && max(len(h.Device), len(h.Key)) <= maxKey && len(h.Note.Where)+len(h.Note.Sealed) <= MaxNote
	return sized && who.Call != "" && h.Prefer < wire.Places
}

// reusesStay reports whether a newcomer has the number of its name's last stay.
func (d *Registrar) reusesStay(who Caller, h meet.Hello) bool {
	slots := d.roster.Call(who.Call).Slots
	i := slices.IndexFunc(slots[:], func(m *roster.Member) bool { return m != nil && m.Party == who.Party && m.Number == h.Stay })
	return i >= 0 && !slots[i].Present() && slots[i].Holder != who.stay(h).Holder
}

// revived reports whether a token is good only because the life of tokens has been made longer, and may have been removed before then.
func (d *Registrar) revived(now time.Duration, who Caller, h meet.Hello) bool {
	return now < who.Expires && d.roster.Forgets(now, who.Issued) && d.roster.Call(who.Call).Member(who.stay(h)) == nil
}

// lapsed reports whether a stay whose token has expired has nothing else to go on.
func (d *Registrar) lapsed(now time.Duration, who Caller, h meet.Hello, shown *roster.Place) bool {
	grace := ticket.Grace
	old := d.config.TokenLife != 0 && now >= who.Issued+d.config.TokenLife || d.roster.Forgets(now, who.Issued)
	c := d.roster.Call(who.Call)
	known := c.Member(who.stay(h)) != nil || c.Named(who.Party) == nil && d.roster.Sleeps(who.Call, who.stay(h))
	if old && !known { // it may have been removed, and that forgotten
		grace = 0
	}
	end, _ := d.roster.Ended(who.Call, who.stay(h))
	return shown == nil || now >= d.currentUntil(who, h)+grace || end.Why == roster.HungUp
}

// Displaced is for a stay whose Hello got ErrExpired, and so can be given no new place. It says why it must stop, if a later stay has its old one.
func (d *Registrar) Displaced(who Caller, h meet.Hello) meet.Refusal {
	c, shown := d.roster.Call(who.Call), claimed(d.config.Secret, who, h)
	later := func(m *roster.Member) bool {
		return m.Present() && m.Version > shown.Version && m.Stay() != who.stay(h)
	}
	switch {
	case shown == nil || h.Leaving || h.Left:
	case later(c.Named(who.Party)):
		return meet.Replaced
	case later(c.Slots[shown.Slot]):
		return meet.Expired
	}
	return ""
}

// take keeps what a member says.
func (d *Registrar) take(now time.Duration, c *call, m *member, h meet.Hello, shown *roster.Place) {
	m.heard, m.heardIn, m.came = now, d.roster.Founded, m.came || shown != nil
	d.witness.Note(now, roster.Word{Call: c.id, Stay: m.Stay(), Own: true, Shown: m.came, Leaving: h.Leaving})
	if h.Note.Version >= m.said {
		m.said, m.region, m.inTouch = h.Note.Version, h.Region, h.InTouch
		if h.Left || m.left != 0 {
			h.Note.Where = nil
		} else {
			d.vouch(now, c, m.Holder, h.Peers[:])
		}
		h.Note.Key = h.Key
		c.keep(now, m, h.Note)
	}
	if h.Left {
		c.leave(m, max(now, m.Version))
	}
	if _, sum := d.lacking(c.id, m.Stay(), nil); slices.Contains(h.Removals, sum) {
		m.sum = sum
	}
	d.seek(now, c, m)
	d.share(c)
}

// vouch takes a peer's word on when it last heard some members, or with 0 a relay's.
func (d *Registrar) vouch(now time.Duration, c *call, by meet.Holder, all []meet.Silence) {
	for _, s := range all {
		m := c.find(func(m *member) bool { return m.Holder == s.Holder && m.Holder != by && m.left == 0 })
		if m == nil {
			continue
		}
		silent := time.Duration(min(max(s.Ms, 0), noteLife.Milliseconds())) * time.Millisecond
		if m.seen = max(m.seen, now-silent); by != 0 {
			m.witnessed = now
		}
		d.witness.Note(now, roster.Word{Call: c.id, Stay: m.Stay(), Age: silent, Own: by == 0})
	}
}

// Welcome answers a Hello that was taken. The bytes of its notes and removals must not be changed.
func (d *Registrar) Welcome(now time.Duration, who Caller, h meet.Hello) meet.Welcome {
	w := meet.Welcome{Answers: h.Note.Version, InTouch: h.InTouch, NoUDP: h.NoUDP, Refused: d.putOut(who, h)}
	if w.Refused != "" {
		return w
	}
	w.Partial = d.Unled(now)
	if h.Timed {
		w.Clock = meet.Clock{StartedUs: d.config.Started.Microseconds(), UpMs: (now - d.config.Started).Milliseconds()}
	}
	if h.Trial {
		return d.trial(now, who, h)
	}
	c := cmp.Or(d.board.get(who.Call), &call{id: who.Call}) // it may have been forgotten while the Hello was held
	m := c.member(who.stay(h))
	if m != nil || h.Place != nil {
		d.tellVoid(&w, who, h)
	}
	if w.Refused = d.refusal(c, who, h); m == nil || w.Refused != "" {
		if w.Pending = w.Refused == ""; w.Pending && h.Place == nil {
			w.Replaces = d.predecessor(now, who, h)
		}
		return w
	}
	w.Seat = visit{who.Call, m.Visit}.seat(d.config.Secret)
	shown := claimed(d.config.Secret, who, h)
	if shown == nil || *shown != m.Place {
		w.Grant = d.grant(now, who, h, m.Place)
	} else if m.left == 0 && d.renewalDue(now, who, h) {
		w.Renewal = d.renew(now, who, h, m.Place)
	}
	w.Notes, w.Relays = c.notesFor(now, m), d.outlookOf(now, who, c).ShortList(w.Seat)
	w.OnlyRelays = d.onlyRelays(now, who, c.region())
	w.Partial = w.Partial || !slices.ContainsFunc(w.Relays, func(e table.Entry) bool { return e.Health > 0 })
	if len(d.roster.Removals(who.Call))+len(w.Revoked) == 0 { // greetings need no proofs yet
		for i := range w.Notes {
			w.Notes[i].Key = nil
		}
	}
	w.Apart, w.Unheard = c.apart(now, m), c.unheard(m)
	w.Earlier, w.Over = d.others(c, m)
	w.Returned = d.returned(c, m)
	if h.Features.Has(feature.Calm) && m.left == 0 {
		w.Calm = d.calmFor(now, who, h)
	}
	if !d.Unled(now) { // or they may have come back long ago
		w.Placeless, w.Forgotten = d.placeless(who.Call, h)
	}
	return w
}

func (d *Registrar) trial(now time.Duration, who Caller, h meet.Hello) meet.Welcome {
	seat, region := d.Seat(who.Call), h.Region
	if c := d.board.get(who.Call); c != nil && h.Scout {
		region = cmp.Or(c.region(), region)
	}
	who.Call += "/trial" // which no token can name
	w := meet.Welcome{Trial: true, Seat: d.Seat(who.Call), Relays: d.Outlook(now, region, who.Regions).ShortList(seat)}
	w.Ticket, w.Secret = d.ticket(who, meet.Hello{}, roster.Place{}, who.Expires)
	if h.Scout {
		w.Relays = table.Rank(seat, w.Relays, table.NewCall)
		w.Relays = w.Relays[:min(len(w.Relays), meet.Scouted)]
	}
	return w
}

func (d *Registrar) grant(now time.Duration, who Caller, h meet.Hello, p roster.Place) meet.Grant {
	secret := d.config.Secret
	g := meet.Grant{Slot: p.Slot, Version: meet.Version(p.Version), Place: encodePlace(secret, p, who, h)}
	if g.Ticket, g.Secret = d.ticket(who, h, p, d.currentUntil(who, h)); len(h.Key) > 0 {
		g.Time, g.Key, g.Signer = seconds(now), visit{who.Call, p.Visit}.derive(secret, "call key"), d.signer.Public().(ed25519.PublicKey)
		certificate, wearer := who.certificate(h), meet.Wearer{CallKey: g.Key, Slot: p.Slot, Key: h.Key}
		certificate.Alias, certificate.Granted, certificate.Profile = d.token(who.Call, who.Party, 0).Party, g.Version, who.Profile
		g.Certificate, g.Nameless = certificate.Sign(d.signer, wearer), certificate.Nameless().Sign(d.signer, wearer)
		if d.config.ProvesRemovals {
			g.RemovalKey = d.removalKey(who.Call, who.stay(h))
		}
	}
	return g
}

// Alias is what relays know a call by. Only a coordinator can tell which call that is.
func (d *Registrar) Alias(call string) string {
	return ticket.InCell(Alias(d.config.Secret, call), d.config.Cell)
}

// Alias is Registrar.Alias in cell 0, for whoever has the coordinators' secret.
func Alias(secret []byte, call string) string {
	return hex.EncodeToString(derive(secret, "alias", call)[:6])
}

// Outlook returns the fleet as seen from a region, or the part of it that is in some.
func (d *Registrar) Outlook(now time.Duration, region string, only table.Regions) *table.Outlook {
	return d.config.Relays.Outlook(now, region, only)
}

func derive(secret []byte, purpose, call string) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("harborline " + purpose + "\x00" + call))
	return mac.Sum(nil)
}

func seconds(t time.Duration) int64 { return int64(t / time.Second) }

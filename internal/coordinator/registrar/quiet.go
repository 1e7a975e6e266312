package registrar

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A roll counts silence from when it begins, unless the relays know that the silence is older. That takes all of them.

// deadFor is how long a relay still counts after its last report. It may have been the only one to hear a party, until just before the next was due.
const deadFor = meet.FreeAfter + table.ReportEvery

// relayWord is what the relays say of who is there.
type relayWord struct {
	// reported has when each last did.
	reported map[string]time.Duration
	// hushes are by seat.
	hushes map[uint32]*hush
	census census
	// expected are the relays that the coordinator's disk listed as it started. If that was blank, there may be any.
	expected       []string
	expects, blank bool
}

// A hush is what the relays have lately said of a call whose roll is being called.
type hush struct {
	call    string
	until   time.Duration
	byRelay map[string]quiet
}

type quiet struct {
	lanes wire.Mask
	at    time.Duration
}

// callRoll has a call's parties say Hello each second, and the relays say whom they hear. It reports false if there are too many.
func (d *Registrar) callRoll(now time.Duration, call string) bool {
	s := d.notify(now, call, uint32(now/time.Second), rollCallFor)
	if s == nil {
		return false
	}
	for _, seat := range s.seats {
		if d.relays.hushes[seat] == nil {
			d.relays.hushes[seat] = &hush{call: call, byRelay: map[string]quiet{}}
		}
		d.relays.hushes[seat].until = s.until
	}
	return true
}

// ask marks the notifications of the calls whose rolls are being called. They are in order of seat.
func (r *relayWord) ask(now time.Duration, all []meet.Notification) {
	maps.DeleteFunc(r.hushes, func(_ uint32, h *hush) bool { return h.until < now })
	for i, s := range all {
		all[i].Roll = r.hushes[s.Seat] != nil && (i == 0 || all[i-1].Seat != s.Seat)
	}
}

// Quiet takes a relay's answers to the notifications for a roll, with each of its reports.
func (d *Registrar) Quiet(now time.Duration, relay string, all []meet.Quiet) {
	d.relays.reported[relay] = now
	judges := d.judge != nil && len(all) > 0 && d.judge.HearsAll(now, d.relays.sum(now))
	for _, q := range all {
		h := d.relays.hushes[q.Seat]
		if h == nil {
			continue
		}
		if len(q.Heard) > 0 {
			c := d.board.touch(now, h.call)
			d.follow(now, c)
			d.vouch(now, c, 0, q.Heard[:min(len(q.Heard), wire.Places)])
			d.board.settle(now, c)
		}
		if h.byRelay[relay] = (quiet{q.Lanes, now}); judges && q.Seat == d.Seat(h.call) {
			d.judge.Quiet(now, h.call, d.relays.agreed(now, d.config.Started, h))
		}
	}
}

// sum stands for the relays that still count.
func (r *relayWord) sum(now time.Duration) (sum uint32) {
	for id, at := range r.reported {
		if now-at <= deadFor {
			sum += crc32.ChecksumIEEE([]byte(id))
		}
	}
	return sum
}

// agreed returns the lanes that every relay says have long been silent.
func (r *relayWord) agreed(now, started time.Duration, h *hush) wire.Mask {
	unheard := func(id string) bool { return r.reported[id] == 0 }
	if now-started <= deadFor && (r.blank || slices.ContainsFunc(r.expected, unheard)) { // one may have died as the coordinator started
		return 0
	}
	lanes := ^wire.Mask(0)
	for id, at := range r.reported {
		switch said := h.byRelay[id]; {
		case now-at > deadFor:
			delete(r.reported, id)
		case now-said.at > 2*table.ReportEvery:
			lanes = 0
		default:
			lanes &= said.lanes
		}
	}
	return lanes
}

// A roster that has just been founded may lack calls that are under way. So each relay is asked once which seats it hears,
// and only a newcomer to one of those waits for a roll.
const (
	// censusTakes is for a relay's next report, and the one that it then sends at once.
	censusTakes = 2 * table.ReportEvery
	// censusLife is how long before a founding a census may have begun. One begins as a registrar does, to save that time.
	censusLife = 5 * time.Second
	// relayPatience is how long a relay may be silent and still be waited for. Parties that are unheard for longer may lose their places.
	relayPatience = 10 * time.Second
	// recallAtOnce of a relay's calls are notified together: 4,700 Hellos a second from 80 relays, which takes 150 s at 300,000 calls.
	recallAtOnce = 64
)

type census struct {
	began, founded time.Duration
	relays         map[string]*recall
	seats          map[uint32]bool
	// most is how many relays have answered the coordinator that has heard most.
	most int
	// complete says that some coordinator waits for no more.
	complete bool
}

// A recall is the seats that a relay heard and that have yet to be notified. The first few are, until a time.
type recall struct {
	seats []uint32
	until time.Duration
}

// idle reports whether no relay hears any of some seats. A registrar that has missed a relay cannot say.
func (c *census) idle(seats []uint32) bool {
	return len(c.relays) >= c.most && !c.hears(seats)
}

func (c *census) hears(seats []uint32) bool {
	return slices.ContainsFunc(seats, func(seat uint32) bool { return c.seats[seat] })
}

func newCensus(now time.Duration) census {
	return census{began: now, relays: map[string]*recall{}, seats: map[uint32]bool{}}
}

// WantsSeats reports whether a relay should be asked for all the seats that it hears.
func (d *Registrar) WantsSeats(now time.Duration, relay string) bool {
	c := &d.relays.census
	if d.roster.Recovering() || now < c.began+censusLife {
		return c.relays[relay] == nil
	} else if len(c.seats) > 0 {
		c.seats = map[uint32]bool{}
	}
	return false
}

// Seats takes its answer.
func (d *Registrar) Seats(now time.Duration, relay string, seats []uint32) {
	if c := &d.relays.census; d.WantsSeats(now, relay) {
		c.relays[relay] = &recall{seats: seats}
		for _, seat := range seats {
			c.seats[seat] = true
		}
	}
}

var errCounting = errors.New("the roster is new, and the relays have yet to say which calls are under way")

// Counting returns an error while new calls must wait for that.
func (d *Registrar) Counting(now time.Duration) error {
	if d.roster.Recovering() && now < d.relays.census.began+censusTakes {
		return errCounting
	} else if d.roster.MayLackParties() && now < d.roster.Founded+relayPatience && d.relays.awaits(now, d.config.Started) {
		return errCounting
	}
	return nil
}

// Expect takes the relays that the coordinator's disk listed as it started, and whether that was blank.
func (d *Registrar) Expect(relays []string, blank bool) {
	d.relays.expected, d.relays.expects, d.relays.blank = relays, true, blank
}

// awaits reports whether the census lacks a relay that may be alive.
func (r *relayWord) awaits(now, started time.Duration) bool {
	if !r.expects || now >= r.census.began+relayPatience {
		return false
	}
	uncounted := func(id string) bool { return r.census.relays[id] == nil }
	for id, at := range r.reported {
		if uncounted(id) && now < at+relayPatience {
			return true
		}
	}
	unknown := r.blank && !r.census.complete
	return now < started+relayPatience && (unknown || slices.ContainsFunc(r.expected, uncounted))
}

// Recall returns the notifications for a relay's next few calls, whose parties then show a new roster their places.
func (d *Registrar) Recall(now time.Duration, relay string) (all []meet.Notification) {
	r := d.relays.census.relays[relay]
	if r == nil || !d.roster.MayLackParties() || d.roster.Unseeded {
		return nil
	}
	if r.until != 0 && now >= r.until {
		r.seats = r.seats[min(recallAtOnce, len(r.seats)):]
	}
	if now >= r.until {
		r.until = now + rollCallFor
	}
	id := binary.BigEndian.Uint32(derive(d.config.Secret, "recall", d.roster.Founded.String()))
	for _, seat := range r.seats[:min(recallAtOnce, len(r.seats))] {
		all = append(all, meet.Notification{Seat: seat, ID: id})
	}
	return all
}

// MayLack reports whether a call may have parties that the roster does not list.
func (d *Registrar) MayLack(now time.Duration, call string) bool {
	if !d.roster.MayLackParties() || !d.roster.Doubts(call) {
		return false
	}
	return d.Counting(now) != nil || !d.roster.Call(call).Empty() || !d.relays.census.idle(d.seats(call))
}

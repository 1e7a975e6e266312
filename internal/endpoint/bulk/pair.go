package bulk

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

const (
	// After MaxOpen at once, a party's offers are heard only one in each offerEvery. An honest one repeats them.
	offerEvery = 100 * time.Millisecond
	// mostEnded is how many outcomes are kept for a sender that has yet to hear of them.
	mostEnded = 256
)

// Shared is what all of one party's pairs have in common.
type Shared struct {
	// Moved is set whenever a file ends, or has more room or more bytes. The driver clears it.
	Moved bool
	// lastID names the newest file, in either direction. That of one which we send is also its number on the wire.
	lastID int
}

// A Pair is the files between us and one stay of another party.
type Pair struct {
	*Shared
	Party  string
	Events event.Sink

	out []*Outgoing
	in  []*Incoming
	// ended are the last words on its latest files, and forgotten the highest number that has made room there.
	ended     []body.FileStatus
	forgotten uint32
	// offersUntil is how far its allowance of offers is spent.
	offersUntil time.Duration
	// answers are owed about files that are not open.
	answers []word
	closed  bool
	turn    int
	scratch []byte
}

// A word is an offer or a status.
type word interface{ Append([]byte) []byte }

// A transfer is what the two ends of a file have alike.
type transfer struct {
	ID int
	event.File
	Outcome Outcome
	// arrived counts the bytes that the receiver has with no gap, and read those that its application has taken.
	arrived, read int64
	accepted      bool
	// hurried is as its last offer said.
	hurried   bool
	offeredAt time.Duration
	shared    *Shared
}

// Progress counts the bytes that have arrived.
func (t *transfer) Progress() int64 { return t.arrived }

// Accepted reports whether its receiver has asked for it.
func (t *transfer) Accepted() bool { return t.accepted }

func (t *transfer) expired(now time.Duration) bool {
	return t.Outcome == Open && !t.accepted && now >= t.offeredAt+OfferLasts
}

func (p *Pair) newTransfer(now time.Duration, f event.File) transfer {
	p.lastID++
	return transfer{ID: p.lastID, File: f, offeredAt: now, shared: p.Shared}
}

// Offer begins to send a file.
func (p *Pair) Offer(now time.Duration, f event.File) (*Outgoing, error) {
	f.Name = fitName(f.Name)
	if err := check(f); err != nil {
		return nil, err
	}
	if len(p.out) == MaxOpen {
		return nil, ErrTooMany
	}
	o := &Outgoing{transfer: p.newTransfer(now, f), hash: sha256.New()}
	p.out = append(p.out, o)
	return o, nil
}

// Offered returns the file of an id if it waits to be accepted, and otherwise nil.
func (p *Pair) Offered(id int) *Incoming {
	for _, in := range p.in {
		if in.ID == id && !in.accepted && in.Outcome == Open {
			return in
		}
	}
	return nil
}

func (p *Pair) incoming(number uint32) *Incoming {
	if i := slices.IndexFunc(p.in, func(in *Incoming) bool { return in.number == number }); i >= 0 {
		return p.in[i]
	}
	return nil
}

// TakeOffer takes a sender's word.
func (p *Pair) TakeOffer(now time.Duration, b []byte) error {
	o, err := body.ParseFileOffer(b)
	if err != nil {
		return err
	}
	if in := p.incoming(o.Number); in != nil {
		if in.takeSum(o.Sum); o.Ended != 0 {
			p.withdraw(now, in, failure(o.Ended))
		}
		p.Moved, in.hurried = true, o.Hurry
		return nil
	}
	status := body.FileStatus{Number: o.Number}
	switch i := slices.IndexFunc(p.ended, func(s body.FileStatus) bool { return s.Number == o.Number }); {
	case i >= 0:
		status = p.ended[i]
	case o.Ended != 0:
		status.Ended = byte(failure(o.Ended))
		p.remember(status) // the offer itself may only have been overtaken
	case o.Accepted, o.Number <= p.forgotten, p.closed:
		status.Ended = byte(Left)
	case check(o.File) != nil:
		status.Ended, err = byte(Refused), check(o.File)
	default:
		p.hear(now, o)
		return nil
	}
	p.answer(status)
	return err
}

func (p *Pair) answer(w word) {
	if len(p.answers) < MaxOpen {
		p.answers = append(p.answers, w)
	}
}

// hear tells the application of a new offer, if there is room for it now.
func (p *Pair) hear(now time.Duration, o body.FileOffer) {
	if len(p.in) == MaxOpen || p.offersUntil > now+MaxOpen*offerEvery {
		return
	}
	p.offersUntil, o.Name = max(p.offersUntil, now)+offerEvery, safeName(o.Name)
	in := &Incoming{transfer: p.newTransfer(now, o.File), number: o.Number, owed: 1}
	p.in, in.hurried = append(p.in, in), o.Hurry
	p.Events(now, event.FileOffer{ID: in.ID, From: p.Party, File: in.File})
}

func (p *Pair) withdraw(now time.Duration, in *Incoming, why Outcome) {
	if why == Left && in.whole {
		return
	}
	if in.Outcome == Open && !in.accepted {
		p.Events(now, event.FileWithdrawn{ID: in.ID, From: p.Party, Why: why.String()})
	}
	in.end(why)
}

func (p *Pair) remember(s body.FileStatus) {
	if len(p.ended) == mostEnded {
		p.forgotten, p.ended = max(p.forgotten, p.ended[0].Number), p.ended[1:]
	}
	p.ended = append(p.ended, s)
}

// TakeStatus takes a receiver's word.
func (p *Pair) TakeStatus(b []byte) error {
	s, err := body.ParseFileStatus(b)
	if i := slices.IndexFunc(p.out, func(o *Outgoing) bool { return uint32(o.ID) == s.Number }); i >= 0 && err == nil {
		if p.out[i].take(s); s.Ended != 0 {
			p.out = slices.Delete(p.out, i, i+1)
		}
		p.Moved = true
	} else if err == nil && s.Ended == 0 {
		p.answer(body.FileOffer{Number: s.Number, Ended: byte(Left), Accepted: true})
	}
	return err
}

// TakeChunk takes part of a file.
func (p *Pair) TakeChunk(b []byte) error {
	c, err := body.ParseChunk(b)
	if in := p.incoming(c.Number); in != nil && err == nil {
		p.Moved, err = true, in.take(c)
	}
	return err
}

// Poll passes the offers and statuses that are due to send, and returns when to poll again. Each is valid only during that call.
func (p *Pair) Poll(now time.Duration, send func([]byte)) (next time.Duration) {
	say := func(what word) {
		p.scratch = what.Append(p.scratch[:0])
		send(p.scratch)
	}
	for _, s := range p.answers {
		say(s)
	}
	p.answers, next = p.answers[:0], never
	// A receiver hears only so many offers a second. The oldest goes ahead of any other, or it could wait until its number is forgotten.
	if slices.ContainsFunc(p.out, func(o *Outgoing) bool { return !o.heard && now >= o.askAt }) {
		p.out[slices.IndexFunc(p.out, func(o *Outgoing) bool { return !o.heard })].askAt = now
	}
	for _, o := range p.out {
		if o.expired(now) {
			o.end(NotTaken)
		}
		if now >= o.askAt || o.Hurry != o.hurried {
			say(o.ask(now))
		}
		next = min(next, o.askAt)
	}
	p.in = slices.DeleteFunc(p.in, func(in *Incoming) bool {
		if in.expired(now) {
			p.withdraw(now, in, NotTaken)
		}
		if now >= in.due() {
			in.owed, in.toldAt = max(in.owed-1, 0), now
			say(in.status())
		}
		over := in.Outcome != Open && in.owed == 0
		if next = min(next, in.due()); over {
			p.remember(in.status())
		}
		return over
	})
	return next
}

// Close fails every file, since one of the two has left. One that has all arrived can still be read.
func (p *Pair) Close(now time.Duration) {
	if p.closed {
		return
	}
	p.closed = true
	for _, o := range p.out {
		o.end(Left)
	}
	for _, in := range p.in {
		p.withdraw(now, in, Left)
	}
}

// Sending reports whether any file has been accepted and has yet to arrive, and whether any of those is in a hurry that the receiver keeps up with.
func (p *Pair) Sending() (some, hurried bool) {
	for _, o := range p.out {
		if o.underWay() {
			some, hurried = true, hurried || o.Hurry && o.arrived < o.sendable()
		}
	}
	return some, hurried
}

// Receiving reports whether any file that we have accepted has yet to arrive.
func (p *Pair) Receiving() bool {
	return slices.ContainsFunc(p.in, func(in *Incoming) bool { return in.underWay() })
}

// Hurried reports whether any of those is in a hurry.
func (p *Pair) Hurried() bool {
	return slices.ContainsFunc(p.in, func(in *Incoming) bool { return in.underWay() && in.hurried })
}

func (t *transfer) underWay() bool { return t.accepted && t.Outcome == Open && t.arrived < t.Size }

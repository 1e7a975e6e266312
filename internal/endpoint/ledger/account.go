package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/receive"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
)

// Who names another party's stay. Only the device that Holder stands for speaks for it.
type Who struct {
	Party  string
	Holder meet.Holder
	Tag    uint32
}

// A Player gives each frame of one sender's a verdict.
type Player interface {
	// Stop ends playing. The Counts are then final, once it Awaits no word from the application, or DropUnconfirmed is called.
	Stop(now time.Duration)
	Awaits() bool
	DropUnconfirmed(now time.Duration)
	Counts() (first, played, lost body.Counts)
	PlayedAssumed() body.Counts
	// The Summary scores the time between ScoreFrom and StopScoring, and is unsure of that after Vanished.
	ScoreFrom(at time.Duration)
	StopScoring(at time.Duration)
	Vanished(at time.Duration)
	Summary() report.Stream
	// Tracks are those that the sender has told of. Only those that were wanted have TrackSummaries.
	Tracks() *body.Tracks
	TrackSummaries() []report.Stream
}

// An Account is our side of the ledgers with one other stay, whatever slots, keys or paths the two have had, or if they never met.
type Account struct {
	Who
	book    *Book
	overlap overlap
	// listedAfter is our time awake when a coordinator last listed the call without it.
	listedAfter time.Duration

	// met says that it has had a player. Those that it no longer has left their verdicts and streams.
	met, receiveOnly bool
	player           Player
	verdicts         body.Verdicts
	streams, tracks  []report.Stream
	names            body.Names
	scoredTo         time.Duration
	// settled are the ledgers of what we received, once the stay has said what it owed.
	settled map[event.Stream]report.Ledger
	// index is the Stay in its events.
	index int
	// replaced says that a namesake has its place, since replacedAt.
	replaced   bool
	replacedAt body.Reading
	// Out says that it was met, and has gone for good, whatever a coordinator that lags may say.
	Out bool

	exchange
}

// Answered reports whether the stay itself has been heard from, by any means.
func (a *Account) Answered() bool { return a.met || a.heard }

// Meet takes the player that newPlayer makes for the stay, from the first frame that its introduction says may play.
// A stay that comes back goes on from its last verdict.
func (a *Account) Meet(now time.Duration, who *body.Introduction, newPlayer func(first body.Counts, index int) Player) {
	a.retire(now)
	first, v := who.Captured, &a.verdicts
	for s := range first {
		if ruled := v.Played[s] + v.Lost[s]; ruled > 0 {
			first[s] = v.First[s] + ruled
		}
	}
	if !a.closed {
		a.index = a.book.nextIndex(a.Party)
	}
	a.met, a.replaced, a.receiveOnly, a.player = true, false, who.ReceiveOnly, newPlayer(first, a.index)
	if a.player.ScoreFrom(a.scoredTo); a.stopped {
		a.player.Stop(now)
	}
	a.endScore(now)
}

// Replace says that a namesake has taken the stay's place. It is owed no later frames, unless it comes back.
func (a *Account) Replace(now time.Duration) {
	a.retire(now)
	a.replaced, a.replacedAt = true, a.end(now)
}

// Unlist says that a coordinator no longer has the stay in the call. For one that was never heard from, that is all we shall
// know of when it left, and Unlist reports true. The account may be nil.
func (a *Account) Unlist(now time.Duration) bool {
	if a == nil || a.Answered() {
		return false
	}
	a.Replace(now)
	return true
}

// retire ends the player, and keeps what it ruled.
func (a *Account) retire(now time.Duration) {
	if a.player == nil {
		return
	}
	a.player.DropUnconfirmed(now)
	if a.player.Stop(now); !a.heard {
		a.player.Vanished(a.book.leaps.at(a.overlap.left.least))
	}
	a.scoredTo = now
	first, played, lost := a.player.Counts()
	v, assumed := &a.verdicts, a.player.PlayedAssumed()
	for s := range first {
		if v.Played[s]+v.Lost[s] == 0 {
			v.First[s] = first[s]
		}
		v.Played[s], v.Lost[s], v.Assumed[s] = v.Played[s]+played[s], v.Lost[s]+lost[s], v.Assumed[s]+assumed[s]
	}
	a.learnNames(a.player.Tracks().Names())
	for _, s := range a.player.TrackSummaries() {
		a.addTrack(s)
	}
	a.streams, a.player = append(a.streams[max(len(a.streams)+1-mostReturns, 0):], a.player.Summary()), nil
}

// endScore tells the player when the stay hung up, once that is known.
func (a *Account) endScore(now time.Duration) {
	if a.player == nil || !a.overlap.hungUp {
		return
	}
	l := a.book.leaps
	if left := a.overlap.left.within(l.read(now).Awake()); left.doubt() <= tolerance {
		a.player.StopScoring(l.at(left.least))
	} else {
		a.player.StopScoring(l.at(left.most))
		a.player.Vanished(l.at(left.least))
	}
}

// mostReturns bounds the streams that one stay can put in a report, by losing its place again and again.
const mostReturns = 8

// Arrived takes a packet that the stay sent at a reading of its clock, and whether it had hung up by then.
func (a *Account) Arrived(now time.Duration, sent body.Reading, leaving bool) {
	ours := a.book.leaps
	if a.overlap.came(ours, body.Crossing{Sent: sent, Arrived: ours.read(now)}); !leaving {
		a.overlap.stayed(ours, sent, false)
	}
}

// Echoed takes the stay's word that at a reading of its clock ours had reached a time, which is since its last leap.
func (a *Account) Echoed(theirs body.Reading, ours time.Duration) {
	a.overlap.went(a.book.leaps, body.Crossing{Sent: a.book.leaps.read(ours), Arrived: theirs})
}

// compare places a goodbye by true time, which both parties know to within their offsets.
func (a *Account) compare(now time.Duration, g body.Goodbye, ours clock.Offset) {
	from, by := g.Sent.At+g.Offset.Least-ours.Most, g.Sent.At+g.Offset.Most-ours.Least
	drift, l := (now-from)/driftDivisor, a.book.leaps
	if from <= now && l.awake(from).least == l.read(from).Awake() { // it was written since our last leap
		a.overlap.went(l, body.Crossing{Sent: l.read(from - drift), Arrived: g.Sent})
		a.overlap.came(l, body.Crossing{Sent: g.Sent, Arrived: l.read(min(by+drift, now))})
	}
}

// entries returns what a report has of the account. Each ledger is confirmed if the other end's word on it has come.
func (a *Account) entries(now time.Duration, owed *body.Owed) (r report.Report) {
	b := a.book
	filed := a.Answered() && !(a.theirs.Unfiled && a.verdicts.Played == body.Counts{})
	for s := range event.Streams {
		name := a.name(b.Party, a.Party, s, &owed.Names)
		l := sent(name, s, owed)
		if !filed {
			if exists(s, &owed.Names) {
				r.Unmet = append(r.Unmet, l)
			}
			continue
		}
		if v := a.theirs.Verdicts; v != nil {
			if settled, ok := report.Settle(l, received(name, s, v)); ok {
				l = settled
			}
		}
		if !b.ReceiveOnly && exists(s, &owed.Names) {
			r.Ledgers = append(r.Ledgers, l)
		}
		if !a.receiveOnly && exists(s, &a.names) {
			r.Ledgers = append(r.Ledgers, cmp.Or(a.settled[s], a.received(now, s)))
		}
	}
	if !filed || a.receiveOnly {
		return r
	}
	if r.Streams = a.streams; !a.met { // nothing played in all the time that was shared
		joined, left := a.shared(now)
		r.Streams = []report.Stream{receive.Unmet(a.Party, b.leaps.at(joined.most), b.leaps.at(left.least))}
	}
	r.Streams = slices.Concat(r.Streams, a.tracks)
	for i, s := range r.Streams {
		if a.met && len(s.Spells) > 0 {
			r.Streams[i].Meeting = b.Tag ^ a.Tag
		}
	}
	return r
}

func (a *Account) name(from, to string, s event.Stream, names *body.Names) report.Ledger {
	return report.Ledger{From: from, To: to, Kind: s.Kind().String(), Track: names[s], Meeting: a.book.Tag ^ a.Tag}
}

// received is what we know by ourselves of one of the stay's streams.
func (a *Account) received(now time.Duration, s event.Stream) report.Ledger {
	l := received(a.name(a.Party, a.book.Party, s, &a.names), s, &a.verdicts)
	l.UntilMs = a.overlap.theirClock(a.end(now)).Milliseconds()
	return l
}

// maxRate, in frames a second, bounds the verdicts that a lying sender can make us write.
const maxRate = 400

// rule settles what we received, once we know what we were owed, and tells the application of the frames that no player ruled on.
// Only then does the sender get our verdicts, so that it confirms no loss which we have not told of.
func (a *Account) rule(now time.Duration) {
	if a.mine.Verdicts != nil || a.theirs.Owed == nil || a.closed {
		return
	}
	if a.retire(now); !a.met {
		a.index = a.book.nextIndex(a.Party)
	}
	a.mine.Verdicts, a.settled = new(a.verdicts), map[event.Stream]report.Ledger{}
	a.learnNames(a.theirs.Owed.Names)
	for s := range event.Streams {
		ours := a.received(now, s)
		l, ok := report.Settle(sent(a.name(ours.From, ours.To, s, &a.names), s, a.theirs.Owed), ours)
		if !ok || a.receiveOnly || float64(l.Lost-ours.Lost) > maxRate*(now.Seconds()+10) {
			continue
		}
		a.settled[s], a.mine.Verdicts.First[s], a.mine.Verdicts.Lost[s] = l, uint32(l.First), uint32(l.Lost)
		for n := l.First; n < l.First+l.Captured && a.wanted(s); n++ {
			if n < ours.First || n >= ours.First+ours.Played+ours.Lost {
				a.book.Events(now, event.Lost{From: a.Party, Stay: a.index, Kind: s.Kind(), Track: a.names[s], Frame: uint32(n), Why: event.Incomplete})
			}
		}
	}
}

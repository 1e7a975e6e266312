package ledger

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
)

// A party is a book, with one player at most.
type party struct {
	*Book
	player *player
	parts  []report.Report
	lost   int
}

func newParty(name string, tag uint32) *party {
	p := new(party)
	p.Book = New(Config{
		Party: name, Tag: tag,
		Events: func(_ time.Duration, e event.Event) {
			if _, ok := e.(event.Lost); ok {
				p.lost++
			}
		},
		Part:     func(r report.Report) { p.parts = append(p.parts, p.sign(r)) },
		TrueTime: func(time.Duration) (clock.Offset, bool) { return clock.Offset{}, false },
		Contact:  func(_ time.Duration, a *Account) Contact { return Contact{Awaited: !a.replaced} },
	})
	return p
}

func (p *party) who() Who { return Who{Party: p.Party, Tag: p.Tag} }

func (p *party) sign(r report.Report) report.Report {
	r.Call, r.Party, r.Stay, r.Format, r.Started = "c", p.Party, report.StayName(uint64(p.Tag)<<32), report.Format, time.Unix(1, 0)
	return r
}

func (p *party) file(now time.Duration) report.Report { return p.sign(p.File(now)) }

func (p *party) meet(now time.Duration, a *Account, captured body.Counts) {
	a.Meet(now, &body.Introduction{Captured: captured}, func(first body.Counts, _ int) Player {
		p.player = &player{from: a.Party, first: first}
		return p.player
	})
}

// A player plays sound.
type player struct {
	from                         string
	first, played, lost, assumed body.Counts
}

// play plays the last of so many frames, and loses those before it.
func (p *player) play(count uint32) {
	if next := p.first[0] + p.played[0] + p.lost[0]; count > next {
		p.lost[0] += count - 1 - next
		p.played[0]++
	}
}

func (p *player) Stop(time.Duration)                        {}
func (p *player) ScoreFrom(time.Duration)                   {}
func (p *player) StopScoring(time.Duration)                 {}
func (p *player) Vanished(time.Duration)                    {}
func (p *player) Awaits() bool                              { return false }
func (p *player) DropUnconfirmed(time.Duration)             {}
func (p *player) Counts() (first, played, lost body.Counts) { return p.first, p.played, p.lost }
func (p *player) PlayedAssumed() body.Counts                { return p.assumed }
func (p *player) Tracks() *body.Tracks                      { return new(body.Tracks) }
func (p *player) TrackSummaries() []report.Stream           { return nil }
func (p *player) Summary() report.Stream                    { return report.Stream{From: p.from} }

func overTheWire(g body.Goodbye) body.Goodbye {
	read, _, err := body.ParseGoodbye(g.Append(nil))
	if err != nil {
		panic(fmt.Sprintf("%v: %+v", err, g))
	}
	return read
}

// talked returns two parties that dialled together and have hung up at 2 s. Of a's 100 frames, b played 90 from the sixth on.
func talked() (a, b *party, ofB, ofA *Account) {
	a, b = newParty("a", 1), newParty("b", 2)
	ofB, ofA = a.Open(0, b.who()), b.Open(0, a.who())
	a.meet(0, ofB, body.Counts{})
	b.meet(0, ofA, body.Counts{5})
	b.player.played[0], b.player.assumed[0] = 90, 7
	for n := range 100 {
		a.Capture(event.Microphone, time.Duration(n)*20*ms)
	}
	for _, p := range []*party{a, b} {
		p.Hangup(2 * time.Second)
		p.Poll(2400 * ms)
	}
	return a, b, ofB, ofA
}

func TestBothEndsWriteTheSameLedgerWhateverIsRepeated(t *testing.T) {
	a, b, ofB, ofA := talked()
	early := overTheWire(ofB.goodbye(2400 * ms))
	for now := 2500 * ms; now < 3*time.Second; now += 100 * ms {
		ofA.Hear(now, overTheWire(ofB.goodbye(now)), false)
		ofA.Hear(now, early, false)
		ofB.Hear(now, overTheWire(ofA.goodbye(now)), false)
		a.Poll(now)
		b.Poll(now)
	}
	want := report.Ledger{From: "a", To: "b", Kind: "audio", Meeting: 3, Captured: 100, Played: 90, Lost: 10, PlayedAssumed: 7, Confirmed: true}
	for _, p := range []*party{a, b} {
		if r := p.file(3 * time.Second); !slices.Contains(r.Ledgers, want) || p.Needed(3*time.Second) {
			t.Errorf("%s wrote %+v", p.Party, r.Ledgers)
		}
	}
	if b.lost != 10 {
		t.Errorf("b was told of %d lost frames, want the 5 at each end", b.lost)
	}
}

// Run it with GOARCH=386 too. There, a count of 2³²−1 is −1, and the coordinators refuse a report that has one.
func TestNoLieIsConfirmedOrGetsAPartysReportRefused(t *testing.T) {
	most, many := body.Counts{math.MaxUint32, math.MaxUint32}, body.Counts{math.MaxInt32 / 3, math.MaxInt32 / 3}
	for name, lie := range map[string]body.Goodbye{
		"no word on its verdicts":   {},
		"more played than captured": {Verdicts: &body.Verdicts{Played: body.Counts{101, 1}}},
		"counts that wrap":          {Verdicts: &body.Verdicts{Played: most, Lost: body.Counts{101, 101}}},
		"a start that wraps":        {Verdicts: &body.Verdicts{First: most, Played: body.Counts{101, 101}}},
		"counts that add up to 2³¹": {Verdicts: &body.Verdicts{First: many, Played: many, Lost: many}},
		"months of frames owed":     {Owed: &body.Owed{End: many, MayEnd: many, Total: many}},
		"an end before the start":   {Owed: &body.Owed{First: many}},
	} {
		a, _, ofB, _ := talked()
		if g, _, err := body.ParseGoodbye(lie.Append(nil)); err == nil {
			ofB.Hear(2500*ms, g, false)
		}
		a.GiveUp()
		a.Poll(2500 * ms)
		r := a.file(2500 * ms)
		if err := r.Check(); err != nil || a.lost > 0 || len(r.Ledgers) != 4 {
			t.Errorf("%s: %v, with %d lost and %d ledgers", name, err, a.lost, len(r.Ledgers))
		}
		for _, l := range r.Ledgers {
			if l.Confirmed || l.Played+l.Lost != 0 {
				t.Errorf("%s: %+v", name, l)
			}
		}
	}
}

func TestNothingIsConfirmedWithAPeerWhoseReportIsWrittenAlready(t *testing.T) {
	a, _, ofB, _ := talked()
	ofB.Hear(2500*ms, body.Goodbye{Unfiled: true, Content: true}, false)
	if a.Poll(2500 * ms); !a.Closed() || len(a.file(2500*ms).Ledgers) > 0 {
		t.Errorf("closed: %v, with %+v", a.Closed(), a.file(2500*ms).Ledgers)
	}
}

// Half of the visitors crash, and their accounts stay open in case they come back.
func TestALongReportIsFiledInPartsThatFitAndLeaveNothingOut(t *testing.T) {
	const visits = 700
	name := func(n int) string { return fmt.Sprintf("%s%04d", strings.Repeat("x", report.MaxParty-4), n) }
	p, now := newParty(name(visits), visits+1), 1000*time.Hour
	for n := range visits {
		a := p.Open(now, Who{Party: name(n), Tag: uint32(n)})
		p.meet(now, a, body.Counts{1e8, 1e8})
		p.player.played, p.player.lost, p.player.assumed = body.Counts{1e8, 1e8}, body.Counts{1e8, 1e8}, body.Counts{1e8, 1e8}
		if p.Name(report.StayName(uint64(n) << 32)); n%2 == 0 {
			a.Close(now)
		} else {
			a.Replace(now)
		}
		p.Poll(now)
		if draft, _ := json.Marshal(p.sign(p.Draft(now))); len(draft) > report.MaxSize || len(p.accounts) > mostOpen+mostClosed+1 {
			t.Fatalf("after %d visits a draft has %d bytes, and the book %d accounts", n, len(draft), len(p.accounts))
		}
	}
	p.Hangup(now)
	p.Poll(now + time.Second)
	last, ledgers, streams, ids := p.file(now+time.Second), 0, 0, map[string]bool{}
	for _, r := range append(p.parts, last) {
		if b, _ := json.Marshal(r); len(b) > report.MaxSize || r.Check() != nil {
			t.Errorf("part %d has %d bytes: %v", r.Part, len(b), r.Check())
		}
		ledgers, streams, ids[r.ID()] = ledgers+len(r.Ledgers), streams+len(r.Streams), true
	}
	if ledgers != 4*visits || streams != visits || last.Part != 0 || last.Parts != len(p.parts) || len(ids) != len(p.parts)+1 {
		t.Errorf("%d ledgers and %d streams under %d ids, and the last says that %d of %d came before", ledgers, streams, len(ids), last.Parts, len(p.parts))
	}
}

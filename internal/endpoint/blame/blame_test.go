package blame

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const tick = 20 * time.Millisecond

// relayed sends a packet each tick for three minutes, so that every clock and count wraps. fate may change each, or lose it on the downlink.
func relayed(fate func(sent time.Duration, p *Packet) (up, down time.Duration, lost bool)) *Stream {
	s := &Stream{Receiver: new(Party)}
	for n := uint32(1); n < 9000; n++ {
		sent := time.Duration(n) * tick
		p := Packet{Media: &body.Media{Sent: uint16(sent.Milliseconds()), Tail: body.Source}, By: route.Path{Relay: "a"}, Counter: n}
		if up, down, lost := fate(sent, &p); !lost {
			p.Stamp = wire.Stamp{Clock: wire.StampClock(sent+up) % (1 << wire.StampClockBits), Count: uint16(n % (1 << wire.StampCountBits))}
			s.Take(sent+up+down, p)
		}
	}
	return s
}

func want(t *testing.T, s *Stream, usual Usual, causes map[int64]report.Cause) {
	t.Helper()
	for second, want := range causes {
		if got, _, _ := s.Cause(second, usual); got != want {
			t.Errorf("second %d: got %s, want %s", second, got, want)
		}
	}
}

func TestCleanLinksExplainNothingThoughClocksDriftAndWrap(t *testing.T) {
	s := relayed(func(sent time.Duration, _ *Packet) (_, _ time.Duration, _ bool) {
		return sent / 2000, sent / 2000, false
	})
	for second := range int64(179) {
		want(t, s, 0, map[int64]report.Cause{second: report.Unknown})
	}
}

func TestAnOutageIsTheDownlinksThoughPaddingIsFirstThroughIt(t *testing.T) {
	s := relayed(func(sent time.Duration, p *Packet) (_, _ time.Duration, lost bool) {
		if sent == 153*time.Second {
			p.Tail = body.Padding
		}
		return 0, 0, 150*time.Second < sent && sent < 153*time.Second
	})
	want(t, s, 0, map[int64]report.Cause{150: report.Downlink, 151: report.Downlink, 152: report.Downlink})
}

func TestCopiesToOtherRelaysAreNoLossButMissingPiecesAre(t *testing.T) {
	s := relayed(func(sent time.Duration, p *Packet) (_, _ time.Duration, _ bool) {
		if p.Seq = p.Counter; sent > 170*time.Second {
			p.Seq += p.Counter / 5
		}
		p.Counter *= 3
		return
	})
	want(t, s, 0, map[int64]report.Cause{160: report.Unknown, 175: report.Uplink})
}

func TestJitterThatGoodSecondsHaveTooExplainsNothing(t *testing.T) {
	s := relayed(func(sent time.Duration, p *Packet) (up, _ time.Duration, _ bool) {
		if up = time.Duration(p.Counter%3) * 15 * time.Millisecond; sent > 175*time.Second {
			up += 100 * time.Millisecond
		}
		return up, 0, false
	})
	var usual Usual
	for second := range int64(170) {
		usual.Learn(s, second)
	}
	want(t, s, usual, map[int64]report.Cause{170: report.Unknown, 176: report.Uplink})
}

func TestFramesThatCameInTimeAndWereDroppedAreTheProcessors(t *testing.T) {
	s := relayed(func(time.Duration, *Packet) (_, _ time.Duration, _ bool) { return })
	for now := 160 * time.Second; now < 170*time.Second; now += tick {
		s.Confirmed(now-tick, now, map[bool]string{false: event.Late}[now < 168*time.Second])
	}
	want(t, s, 0, map[int64]report.Cause{162: report.Unknown, 169: report.Processor})
}

func TestPacketsThatWaitedForTheReceiverAreNotItsDownlinks(t *testing.T) {
	s := &Stream{Receiver: new(Party)}
	for n := uint32(1); n < 500; n++ {
		sent := time.Duration(n) * tick
		now := sent
		if 250 < n && n < 350 {
			now = 350 * tick
		}
		s.Take(now, Packet{Media: &body.Media{Sent: uint16(sent.Milliseconds()), Tail: body.Source}, By: route.Path{Relay: "a"}, Counter: n, Stamp: wire.Stamp{Clock: wire.StampClock(sent), Count: uint16(n)}})
		s.Receiver.Ran(now, now+tick, true)
	}
	if w := s.weigh(0, 500*tick); w[ourDownlink] > slight || w[weStalled] < 1.9 {
		t.Errorf("got %v", w)
	}
}

func TestASleepOfYearsIsJudgedAtOnce(t *testing.T) {
	const years = 100_000_000
	s := &Stream{Receiver: new(Party)}
	s.Receiver.Slept(0, years*time.Second)
	if cause, _, until := s.Cause(10, 0); cause != report.Device || until < years-2 || until > years {
		t.Errorf("got %s until %d", cause, until)
	}
	if got := s.Receiver.Troubles(2 * years * time.Second); !slices.Equal(got, report.Spells{{Seconds: years, Cause: report.Device}}) {
		t.Errorf("got %+v", got)
	}
}

func TestASenderKeepsItsLongestTroubles(t *testing.T) {
	var p Party
	for frame := 1; frame < 30*200; frame++ {
		now, second := time.Duration(frame)*time.Second/30, frame/30
		p.Ran(now, now+time.Second/30, true)
		slowCamera, noRoom, dropsFrames := second/10 == 1 || second >= 70 && second%5 == 0, second/10 == 3, second/10 == 5
		if slowCamera && frame%3 != 0 {
			continue
		}
		if p.Asked(now, !noRoom); !noRoom && (!dropsFrames || frame%4 == 0) {
			p.Encoded(now, now)
		}
	}
	got, longest := p.Troubles(200*time.Second), report.Spells{{At: 10, Seconds: 10, Cause: report.Device}, {At: 50, Seconds: 10, Cause: report.Processor}}
	if len(got) != report.MostSpells || !slices.Equal(got[:2], longest) || got.Seconds() != 20+report.MostSpells-2 {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyFramesThatWereLateAreBlamedOnTheReceiversProcessor(t *testing.T) {
	for lost, want := range map[string]report.Cause{event.Late: report.Processor, event.Undecodable: report.Unknown} {
		s := Stream{Receiver: new(Party)}
		for now := time.Duration(0); now < 10*time.Second; now += tick {
			s.Confirmed(now, now+tick, lost)
		}
		if got, _, _ := s.Cause(5, 0); got != want {
			t.Errorf("frames that were %s are put down to %s", lost, got)
		}
	}
}

package report

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestJoinedSpellsKeepEachCausesSecondsAndCoverThem(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var all, each Spells
	want, got := map[Cause]int{}, map[Cause]int{}
	for at := 0; at < 5000; at += 1 + r.IntN(4) {
		s := Spell{At: at, Seconds: 1, Cause: Causes[r.IntN(len(Causes))], Leg: fmt.Sprint("relay:", r.IntN(5))}
		all, each = all.With(s), append(each, s)
		want[s.Cause]++
	}
	for _, s := range all {
		got[s.Cause] += s.Seconds
	}
	if err := all.check(); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
	for _, s := range each {
		covers := func(o Spell) bool { return o.Cause == s.Cause && o.At <= s.At && s.At < o.End() }
		if !slices.ContainsFunc(all, func(o Spell) bool { return covers(o) && (o.Leg == "" || o.Leg == s.Leg) }) {
			t.Fatalf("%+v is in none of %+v", s, all)
		}
	}
}

func TestSpellsThatNoPartyWritesAreRefused(t *testing.T) {
	one := Spell{At: 3, Seconds: 2, Cause: Uplink}
	for want, spells := range map[string]Spells{
		"":                nil, // as from an older release
		"spells of 4":     {one, one},
		"over 12 spells":  slices.Repeat(Spells{one}, 13),
		`cause "weather"`: {{Seconds: 2, Cause: "weather"}},
		"negative":        {{At: -1, Seconds: 2, Cause: Relay}},
		"leg of over":     {{Seconds: 2, Cause: Relay, Leg: strings.Repeat("x", MaxText+1)}},
	} {
		err := Report{Call: "c", Party: "p", Started: time.Unix(1, 0), Streams: []Stream{{BadSeconds: 2, Spells: spells}}}.Check()
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAReportWithManySpellsIsMadeToFit(t *testing.T) {
	s := Stream{From: "tech", BadSeconds: MostSpells}
	for i := range MostSpells {
		s.Spells = s.Spells.With(Spell{At: 2 * i, Seconds: 1, Cause: Downlink, Leg: Receiver})
	}
	r := Report{Call: "c", Party: "p", Started: time.Unix(1, 0), Streams: slices.Repeat([]Stream{s}, 100)}.Fitted()
	if text, _ := r.Canonical(); len(text) > MaxSize || r.Check() != nil || len(s.Spells) != MostSpells {
		t.Errorf("%d bytes, %v, and the original has %d spells", len(text), r.Check(), len(s.Spells))
	}
}

func TestASendersTroubleLeavesTheRestOfASpellItsCause(t *testing.T) {
	got := Spell{Seconds: 30, Cause: Downlink, Leg: Receiver}.explainedBy(Spells{{At: 20, Seconds: 1, Cause: Processor}}, 5)
	if want := (Spells{{0, 24, 0, Downlink, Receiver}, {24, 3, 0, Processor, Sender}, {27, 3, 0, Downlink, Receiver}}); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}

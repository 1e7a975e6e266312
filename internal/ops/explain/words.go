package explain

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/harborline/harborline/internal/protocol/report"
)

const unknownCause = "an unknown cause"

// describe names what a spell is put down to, and says what that did.
func describe(s report.Spell, from, to string) (culprit, what string) {
	const poor = "it was too thin, or lost or delayed packets"
	type at struct {
		cause report.Cause
		leg   string
	}
	switch (at{s.Cause, s.Leg}) {
	case at{report.Uplink, report.Sender}:
		return from + "'s uplink", poor
	case at{report.Uplink, report.Receiver}:
		return to + "'s uplink", "it held up the feedback that the sender needs"
	case at{report.Downlink, report.Receiver}:
		return to + "'s downlink", poor
	case at{report.Processor, report.Sender}:
		return from + "'s processor", "the program was held up, or its encoder fell behind"
	case at{report.Processor, report.Receiver}:
		return to + "'s processor", "the program was held up, or did not play frames that had come in time"
	case at{report.Device, report.Sender}:
		return from + "'s device", "its camera gave too few pictures, or it slept"
	case at{report.Device, report.Receiver}:
		return to + "'s device", "it slept, or its clock jumped"
	case at{report.Unknown, report.Sender}:
		return unknownCause, from + " stopped sending, and no report says why"
	}
	if s.Cause == report.Relay {
		return cmp.Or(strings.Replace(s.Leg, ":", " ", 1), "relays"), "it failed, or did so badly that the call left it"
	} else if s.Cause != report.Unknown {
		return "either party's " + string(s.Cause), "the report had no room to say whose"
	}
	return unknownCause, "nothing that was measured shows where"
}

// hedged is there because every cause is an inference, and some in a hundred are wrong.
func hedged(culprit string) string {
	if culprit == unknownCause {
		return culprit
	}
	return "probably " + culprit
}

func when(s report.Spell) string {
	if s.Over != 0 {
		return fmt.Sprintf("%s to %s, %d s on and off", clock(s.At), clock(s.End()), s.Seconds)
	}
	return fmt.Sprintf("%s for %d s", clock(s.At), s.Seconds)
}

func clock(seconds int) string { return fmt.Sprintf("%d:%02d", seconds/60, seconds%60) }

func share(bad, seconds int) string {
	return fmt.Sprintf("%d of %d (%.1f%%)", bad, seconds, 100*float64(bad)/float64(max(seconds, 1)))
}

func list(items []string) string {
	if last := len(items) - 1; last > 0 {
		return strings.Join(items[:last], ", ") + " and " + items[last]
	}
	return strings.Join(items, "")
}

func sumUp(s report.Stream) string {
	text := "From " + s.From
	if s.From == "" {
		text = "While it waited for a place"
	} else if s.Track != "" {
		text += "'s " + s.Track
	}
	if s.BadSeconds == 0 {
		return fmt.Sprintf("%s: none of %d s was bad.", text, s.Seconds)
	}
	var signs []string
	for i, n := range []int{s.FrozenSeconds, s.MushSeconds, s.BrokenAudioSeconds} {
		if n > 0 {
			signs = append(signs, fmt.Sprint(n, [...]string{" frozen", " blurred", " with broken sound"}[i]))
		}
	}
	text = strings.TrimSuffix(fmt.Sprintf("%s: bad for %d of %d s, %s", text, s.BadSeconds, s.Seconds, list(signs)), ", ") + "."
	if s.UnsureSeconds > 0 {
		text += fmt.Sprintf(" The sender may not have been there for %d of those.", s.UnsureSeconds)
	}
	if len(s.Spells) == 0 {
		text += " Its client does not say when or why."
	}
	return text
}

// dark tells of the seconds whose picture was not judged. A receiver cannot tell why none was sent.
func dark(s report.Stream) string {
	if s.CameraOffSeconds == 0 {
		return ""
	}
	return fmt.Sprintf(" For %d s there was no picture to judge: the camera was off or not wanted, or it or its encoder had failed.", s.CameraOffSeconds)
}

func about(r report.Report) string {
	var paths, facts []string
	for _, m := range r.Moves {
		if !slices.Contains(paths, m.Path) {
			paths = append(paths, m.Path)
		}
	}
	for _, fact := range [][2]string{{"Client", r.Client}, {"Network", r.Network}, {"Region", r.Region}, {"Sent by", strings.Join(paths, ", ")}} {
		if fact[1] != "" {
			facts = append(facts, fact[0]+": "+fact[1]+".")
		}
	}
	return strings.Join(facts, " ")
}

// Print writes it for a terminal, where nothing that a party wrote may act as a control.
func (c Call) Print(w io.Writer) {
	line := func(format string, args ...any) {
		fmt.Fprintln(w, strings.Map(printable, fmt.Sprintf(format, args...)))
	}
	for _, sentence := range c.Summary {
		line("%s", sentence)
	}
	for _, stay := range c.Stays {
		line("")
		line("%s dialled at %s UTC by its own clock, and stayed for %s.", stay.Party, stay.Started.UTC().Format(time.DateTime), clock(stay.Seconds))
		if stay.About != "" {
			line("  %s", stay.About)
		}
		for _, s := range stay.Streams {
			line("  %s", s.Summary)
			for _, spell := range s.Spells {
				line("    %-14s  %s", spell.When, spell.Why)
			}
		}
	}
}

func printable(r rune) rune {
	if !unicode.IsPrint(r) {
		return unicode.ReplacementChar
	}
	return r
}

package live

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/harborline/harborline/internal/protocol/report"
)

// The bar spans a little more than the highest bitrate with its repair.
const (
	barCells    = 22
	kbpsPerCell = 150
)

// A style is a terminal's code for one.
type style string

const (
	plain  style = "0"
	bold   style = "1"
	dim    style = "2"
	red    style = "31"
	green  style = "32"
	yellow style = "33"
	cyan   style = "36"
)

// A Screen only ever adds lines, so it reads as well in a file as in a terminal.
type Screen struct {
	w      io.Writer
	colour bool
}

// NewScreen uses colour if w is a terminal and NO_COLOR is not set.
func NewScreen(w io.Writer) Screen {
	s := Screen{w: w}
	if f, ok := w.(*os.File); ok && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb" {
		info, err := f.Stat()
		s.colour = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return s
}

// Through returns the screen, written to by way of w.
func (s Screen) Through(w io.Writer) Screen {
	s.w = w
	return s
}

// paint also strips control characters, since names come from other machines.
func (s Screen) paint(how style, format string, a ...any) string {
	text := printable(fmt.Sprintf(format, a...))
	if !s.colour || how == plain {
		return text
	}
	return "\x1b[" + string(how) + "m" + text + "\x1b[0m"
}

func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return -1
		}
		return r
	}, text)
}

// Say adds a line of text.
func (s Screen) Say(format string, a ...any) { fmt.Fprintln(s.w, s.paint(plain, format, a...)) }

// Title starts a section.
func (s Screen) Title(format string, a ...any) {
	fmt.Fprintf(s.w, "\n%s\n", s.paint(bold, format, a...))
}

// Announce puts something that happened between two seconds.
func (s Screen) Announce(format string, a ...any) {
	fmt.Fprintln(s.w, s.paint(cyan, "   ▸ "+format, a...))
}

// Head explains the columns. Played names the last of them.
func (s Screen) Head(played string, withLink bool) {
	legend := fmt.Sprintf("%s video  %s repair  %s foreseen room", s.paint(green, "█"), s.paint(yellow, "▒"), s.paint(dim, "░"))
	if withLink {
		legend += "  " + s.paint(cyan, "┃") + " the link's true rate, which the sender is not told"
	}
	fmt.Fprintf(s.w, "\n     %s\n\n", legend)
	const columns = "%4s %-*s  %-19s  %-22s  %s"
	fmt.Fprintln(s.w, s.paint(bold, columns, "", barCells, "", "FORESEEN", "CHOSEN", strings.ToUpper(played)))
	fmt.Fprintln(s.w, s.paint(dim, columns, "time", barCells, fmt.Sprintf("0 to %.1f Mbit/s", barCells*kbpsPerCell/1000.0),
		"kbit/s  loss  delay", "kbit/s repair  path", "kbit/s fps audio"))
}

// Show adds a second.
func (s Screen) Show(x Second) {
	f, d := x.Forecast, x.Decision
	foreseen, chosen := fmt.Sprintf("%19s", ""), fmt.Sprintf("%-22s", "")
	if f.Path != "" {
		foreseen = fmt.Sprintf("%6.0f %4.0f%% %3.0f ms", f.Kbps, f.LossPct, f.DelayMs)
	}
	if d.Path != "" {
		chosen = s.paint(plain, "%6.0f %5.0f%%  %-7s", d.VideoKbps, d.FECRatio*100, d.Path)
	}
	line := fmt.Sprintf("%s %s  %s  %s  %s", s.paint(dim, "%d:%02d", x.At/time.Minute, x.At%time.Minute/time.Second),
		s.bar(x), foreseen, chosen, s.played(x))
	if x.Label != "" {
		line += "  " + s.paint(bold, "%s", x.Label)
	}
	if x.LongestGap > frozenAfter {
		line += "  " + s.paint(red, "froze %d ms", x.LongestGap.Milliseconds())
	}
	if x.NewReason && d.Why != "" {
		line += "  " + s.paint(dim, "%s", d.Why)
	}
	fmt.Fprintln(s.w, line)
}

func (s Screen) played(x Second) string {
	const leastPictures, sounds = 15, 50 // in a good second, by the score
	how := green
	if x.LongestGap > frozenAfter || x.Pictures < leastPictures {
		how = red
	}
	return s.paint(how, "%6.0f %3d %4d%%", x.PlayedKbps, x.Pictures, min(x.Sounds, sounds)*100/sounds)
}

func (s Screen) bar(x Second) string {
	cells := func(kbps float64) int { return int(math.Round(kbps / kbpsPerCell)) }
	video := x.Decision.VideoKbps
	var b strings.Builder
	for i := range barCells {
		switch {
		case x.LinkKbps > 0 && i == cells(x.LinkKbps):
			b.WriteString(s.paint(cyan, "┃"))
		case i < cells(video):
			b.WriteString(s.paint(green, "█"))
		case i < cells(video*(1+x.Decision.FECRatio)):
			b.WriteString(s.paint(yellow, "▒"))
		case i < cells(x.Forecast.Kbps):
			b.WriteString(s.paint(dim, "░"))
		default:
			b.WriteByte(' ')
		}
	}
	return b.String()
}

// Ledgers shows what each report says of each stream, so that the two ends' lines sit together.
func (s Screen) Ledgers(reports ...report.Report) {
	type line struct {
		report.Ledger
		by string
	}
	var lines []line
	for _, r := range reports {
		for _, l := range r.Ledgers {
			lines = append(lines, line{l, r.Party})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(b.Kind, a.Kind))
	})
	table := tabwriter.NewWriter(s.w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "stream\tkind\tcaptured\tplayed\tlost\tcounted by\t")
	for _, l := range lines {
		state := s.paint(green, "confirmed")
		if !l.Confirmed {
			state = s.paint(red, "unconfirmed")
		}
		fmt.Fprintf(table, "%s → %s\t%s\t%d\t%d\t%d\t%s\t  %s\n",
			printable(l.From), printable(l.To), printable(l.Kind), l.Captured, l.Played, l.Lost, printable(l.by), state)
	}
	table.Flush()
}

// Report sums up what a report says besides its ledgers.
func (s Screen) Report(r report.Report) {
	for _, x := range r.Streams {
		s.Say("  %s: %d s; saw %s at %d kbit/s, with %d bad seconds: %d frozen, %d of broken sound",
			r.ID(), r.Seconds, cmp.Or(x.From, "whoever else had dialled"), x.Kbps, x.BadSeconds, x.FrozenSeconds, x.BrokenAudioSeconds)
	}
	for _, m := range r.Moves {
		fmt.Fprintln(s.w, s.paint(dim, "    at %4.1f s took %s: %s", float64(m.AtMs)/1000, m.Path, m.Why))
	}
}

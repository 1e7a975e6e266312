//go:build browsers

package lab

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/browser"
	"github.com/harborline/harborline/internal/proving/need"
)

// A screen is what one party in a browser saw, by the lines that only its records have.
type screen struct {
	// painted counts the pictures from each sender, and last is the newest one's number.
	painted, last map[string]int
	layers        map[int]bool // that it sent
	received      struct{ RTP, WebSocket int }
}

// inBrowsers runs a scenario, whose verdict must be good, and returns a way to read each party's screen.
func inBrowsers(t *testing.T, name, browsers string) func(party string) screen {
	for _, b := range []string{browser.Chromium, browser.Firefox} {
		need.That(t, browser.Find(b) == nil, b+", and pulseaudio for Firefox")
	}
	cmd, out := command(t, name)
	cmd.Args = append(cmd.Args, "--browsers", browsers)
	text, err := cmd.CombinedOutput()
	if t.Logf("%s", text); err != nil {
		t.Fatalf("%v; -artifacts keeps the records", err)
	}
	return func(party string) screen {
		s := screen{painted: map[string]int{}, last: map[string]int{}, layers: map[int]bool{}}
		records, _ := os.ReadFile(filepath.Join(out, party+".jsonl"))
		for text := range bytes.Lines(records) {
			line := struct {
				Ev, From     string
				Frame, Layer int
				Received     any
			}{Received: &s.received}
			json.Unmarshal(text, &line)
			if line.Ev == "paint" {
				s.painted[line.From]++
				s.last[line.From] = line.Frame
			} else if line.Ev == "capture" {
				s.layers[line.Layer] = true
			}
		}
		return s
	}
}

// showedToTheEnd asks for half of a sender's pictures, and for one of its last.
func (s screen) showedToTheEnd(t *testing.T, from string, seconds int) {
	t.Helper()
	if sent := 30 * seconds; s.painted[from] < sent/2 || s.last[from] < sent-45 {
		t.Errorf("%d of %s's %d pictures were painted, the last being %d", s.painted[from], from, sent, s.last[from])
	}
}

func TestBrowsersCallThroughACliffAndAKilledRelay(t *testing.T) {
	screenOf := inBrowsers(t, "browsers", "chromium,firefox")
	for party, other := range map[string]string{"tech": "clinic", "clinic": "tech"} {
		s := screenOf(party)
		s.showedToTheEnd(t, other, 30)
		// This is what fails on the day that a browser stops allowing envelopes.
		if s.received.RTP < 10*s.received.WebSocket {
			t.Errorf("%s's packets came by %+v, want RTP", party, s.received)
		}
	}
}

func TestBrowsersAndANativePartyMakeAGroupWithLayers(t *testing.T) {
	screenOf := inBrowsers(t, "browser-group", "chromium,firefox,chromium,native")
	inBrowser := strings.Fields("tech clinic hotel")
	for _, party := range inBrowser {
		for _, other := range inBrowser {
			if other != party {
				screenOf(party).showedToTheEnd(t, other, 16)
			}
		}
	}
	if got := screenOf("hotel").received; got.RTP != 0 || got.WebSocket == 0 {
		t.Errorf("with UDP blocked, packets came by %+v", got)
	}
	if layers := screenOf("tech").layers; len(layers) < 2 {
		t.Errorf("tech sent the layers %v to receivers whose links differ tenfold", layers)
	}
}

// The verdict has the promise: media resumes within 1.5 s.
func TestBrowsersResumeWhenTheirOnlyRelayRestarts(t *testing.T) {
	screenOf := inBrowsers(t, "browser-relay-restarts", "chromium,firefox")
	screenOf("tech").showedToTheEnd(t, "clinic", 20)
	screenOf("clinic").showedToTheEnd(t, "tech", 20)
}

func TestBrowsersGoOnAtNewAddresses(t *testing.T) {
	screenOf := inBrowsers(t, "browser-moves", "chromium,firefox")
	screenOf("tech").showedToTheEnd(t, "clinic", 16)
	screenOf("clinic").showedToTheEnd(t, "tech", 16)
}

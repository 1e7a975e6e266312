package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/hindsight"
	"github.com/harborline/harborline/internal/endpoint/send"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// scoreWith returns how the clinic's picture fares on a steady link.
func scoreWith(t *testing.T, link string, encoder scenario.Encoder, net *hindsight.Net) check.Score {
	s := thin(t, link)
	s.Duration, s.Parties[0].Encoder, s.Parties[1].Send = 10*time.Second, encoder, false
	run, err := Run(s, Options{Seed: 1, Controller: send.Controller{Net: net}})
	if err != nil {
		t.Fatal(err)
	}
	v, err := check.Run(s, run)
	if err != nil || v.Err() != nil {
		t.Fatal(err, v)
	}
	return v.Streams[0]
}

func TestANetHasASayOnlyWhereItWasTaught(t *testing.T) {
	timid := &hindsight.Net{B3: [1]float32{-0.5}}
	for name, c := range map[string]struct {
		link    string
		encoder scenario.Encoder
		says    bool
	}{
		"a clean link":    {"kbps: 2000", scenario.Encoder{}, true},
		"TCP":             {"kbps: 2000, udp: blocked", scenario.Encoder{}, false},
		"a plain encoder": {"kbps: 2000", scenario.Encoder{KeyFramesOnly: true}, false},
	} {
		without, with := scoreWith(t, c.link, c.encoder, nil), scoreWith(t, c.link, c.encoder, timid)
		if c.says && with.Kbps > without.Kbps*3/4 || !c.says && !reflect.DeepEqual(with, without) {
			t.Errorf("%s: %d kbit/s with a net that asks for far less, and %d without", name, with.Kbps, without.Kbps)
		}
	}
}

func TestTheBuiltInNetKeepsACleanLinksPicture(t *testing.T) {
	if s := scoreWith(t, "kbps: 5000", scenario.Encoder{}, hindsight.Taught()); s.BadPct > 0 || s.Kbps < 2000 {
		t.Errorf("%v%% bad seconds, at %d kbit/s", s.BadPct, s.Kbps)
	}
}

package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/need"
)

// The recorder's endpoint does not know what its token says, so it has no part in the telling.
func TestEachPartyIsToldOfARecorderBeforeThatGetsAnyOfItsMedia(t *testing.T) {
	need.TimeOrCI(t)
	for seed := range uint64(10) {
		w := newWorld(t, seed)
		parties := map[string]*device{"early": w.gather("early")[0]}
		w.loss = 0.1
		recorder := w.dial("recorder", "recorder's")
		recorder.who.Profile.Recorder = true
		recorded := map[string]bool{}
		recorder.read = func(f frame.Played) {
			if !recorded[f.From] && !slices.Contains(eventsOf[event.Peer](parties[f.From]), event.Peer{Party: "recorder", Recorder: true}) {
				t.Fatalf("seed %d: %s was recorded before it was told", seed, f.From)
			}
			recorded[f.From] = true
		}
		w.run(3 * time.Second)
		parties["late"] = w.dial("late", "late's")
		if w.run(10 * time.Second); len(recorded) != 2 {
			t.Errorf("seed %d: recorded %v", seed, recorded)
		}
	}
}

func TestARecorderDoesNotCostACallItsBestCodec(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	in[1].SetDecoders(endpoint.AV1)
	w.dial("recorder", "recorder's").who.Profile.Recorder = true
	if w.run(3 * time.Second); len(in[0].Roster()) != 2 || in[0].Decodable() != endpoint.AV1 {
		t.Errorf("%v decode %03b", in[0].Roster(), in[0].Decodable())
	}
}

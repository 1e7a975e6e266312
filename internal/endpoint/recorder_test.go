package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/wire"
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

// The handshake that proves a recorder's certificate also makes the pair's key, so that one it has first. It must be of no use until the party is told.
func TestNoMediaIsSealedForARecorderBeforeThePartyIsTold(t *testing.T) {
	for _, others := range [][]string{{"a"}, {"a", "b"}, {"a", "b", "c"}} {
		w := newWorld(t, 1)
		in := w.gather(others...)
		w.loss = 0.1
		recorder := w.dial("recorder", "recorder's")
		recorder.who.Profile.Recorder = true
		told := func(d *device) bool {
			return slices.Contains(eventsOf[event.Peer](d), event.Peer{Party: "recorder", Recorder: true})
		}
		sealed := map[*device]bool{}
		w.tap = func(from *device, d wire.Datagram) {
			if from == recorder {
				return
			}
			if recorder.HasGroupKeysOf(from.who.Party) && !told(from) {
				t.Fatalf("it has the keys of %s, which has not been told", from.who.Party)
			}
			h, err := wire.ParseHeader(d.Data)
			if err != nil || h.Type != wire.Media || h.To&wire.Slot(len(in)).Lanes() == 0 {
				return
			}
			if sealed[from] = true; !told(from) {
				t.Fatalf("%s sealed media for it before it was told", from.who.Party)
			}
		}
		if w.run(5 * time.Second); len(sealed) != len(in) || !recorder.HasGroupKeysOf("a") {
			t.Errorf("%d of %v sealed media for it", len(sealed), others)
		}
	}
}

func TestARecordersTokenSaysNothingOfWhatItDecodes(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	const all = endpoint.H264 | endpoint.VP8 | endpoint.AV1
	in[1].SetDecoders(all)
	recorder := w.dial("recorder", "recorder's")
	recorder.who.Profile.Recorder = true
	if w.run(3 * time.Second); in[0].Decodable() != all&^endpoint.AV1 {
		t.Errorf("%v decode %03b", in[0].Roster(), in[0].Decodable())
	}
	recorder.SetDecoders(all)
	if w.run(time.Second); in[0].Decodable() != all {
		t.Errorf("once the recorder has spoken, they decode %03b", in[0].Decodable())
	}
}

func TestAttendanceSaysSinceWhenEachSourceHasBeenOnOrOff(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "recorder")
	in[0].SetState(in[0].now(), event.State{Muted: true})
	w.run(2 * time.Second)
	in[0].off = true
	w.run(3 * time.Second)
	a := in[1].Attendance(in[1].now())[0]
	microphone, camera := a.Sources[event.Microphone], a.Sources[event.Camera]
	if a.Silent.Round(time.Second) != 3*time.Second || microphone.On || microphone.For.Round(time.Second) != 5*time.Second || !camera.On {
		t.Errorf("got %+v", a)
	}
}

func TestAttendanceHasAFailedCameraAsOffUntilItIsReplaced(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "recorder")
	for _, failed := range []bool{true, false} {
		in[0].SetCameraFailed(in[0].now(), failed)
		in[0].SetState(in[0].now(), event.State{CameraOff: failed})
		w.run(3 * time.Second)
		if camera := in[1].Attendance(in[1].now())[0].Sources[event.Camera]; camera.On == failed || camera.For.Round(time.Second) != 3*time.Second {
			t.Errorf("failed: %v; it is %+v", failed, camera)
		}
	}
}

func TestAttendanceSaysWhenATrackBeganThoughThatIsHeardLate(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "recorder")
	in[1].off = true
	screen, err := in[0].Publish(in[0].now(), event.Track{Name: "screen", Content: event.Detail}, 0)
	if err != nil {
		t.Fatal(err)
	}
	in[0].poll()
	w.run(3 * time.Second)
	screen.Close(in[0].now())
	in[1].off = false
	w.run(3 * time.Second)
	a := in[1].Attendance(in[1].now())[0]
	if s := a.Sources[len(a.Sources)-1]; s.Track != "screen" || s.On || (a.Stayed-s.OnAt).Round(time.Second) != 6*time.Second {
		t.Errorf("got %+v", a)
	}
}

func TestAttendanceSaysWhenAPartyHungUpThoughThatIsHeardLate(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "recorder")
	in[1].off = true
	w.run(2 * time.Second)
	in[0].Hangup(in[0].now())
	w.run(time.Second)
	in[1].off = false
	w.run(3 * time.Second)
	if all := in[1].Attendance(in[1].now()); len(all) != 1 || !all[0].HungUp || all[0].Silent.Round(time.Second) != 4*time.Second {
		t.Errorf("got %+v", all)
	}
}

func TestAttendanceMissesAnUnmetPartyOnlyIfThatMaySend(t *testing.T) {
	for _, receiveOnly := range []bool{false, true} {
		w := newWorld(t, 1)
		w.gather("a")
		w.listening = receiveOnly
		crashed := w.dial("crashed", "its own")
		w.listening = false
		w.run(3 * time.Second)
		crashed.off = true
		recorder := w.dial("recorder", "recorder's")
		w.run(8 * time.Second)
		if all := recorder.Attendance(recorder.now()); (len(all) == 1) != receiveOnly {
			t.Errorf("receive only: %v; it lists %+v", receiveOnly, all)
		}
	}
}

func TestARecorderIsToldWhetherTheOthersHaveHeardAPartyThatItCannotMeet(t *testing.T) {
	for silent, heard := range map[time.Duration]bool{0: true, 3 * time.Second: false} {
		w := newWorld(t, 1)
		w.gather("a", "crashed")[1].off = true
		w.run(silent)
		recorder := w.dial("recorder", "recorder's")
		recorder.who.Profile.Recorder = true
		w.run(8 * time.Second)
		if all := recorder.Attendance(recorder.now()); len(all) != 2 || all[1].Heard != heard || all[1].Unheard == heard {
			t.Errorf("after a silence of %v, it lists %+v", silent, all)
		}
	}
}

func TestTwoPartiesThatARecorderCannotMeetMayHearEachOther(t *testing.T) {
	w := newWorld(t, 1)
	for _, d := range w.gather("a", "b", "c")[1:] {
		d.off = true
	}
	w.run(3 * time.Second)
	recorder := w.dial("recorder", "recorder's")
	recorder.who.Profile.Recorder = true
	w.run(4 * time.Second)
	if all := recorder.Attendance(recorder.now()); len(all) != 3 || all[1].Unheard || all[2].Unheard {
		t.Errorf("it lists %+v", all)
	}
}

package driver

import (
	"context"
	"testing"

	"github.com/harborline/harborline/internal/endpoint/event"
)

func TestEventsThatNobodyHearsDoNotPileUp(t *testing.T) {
	var q Events
	const total = 3 * unheardBacklog
	for i := range uint32(total) {
		q.Add(event.Lost{Frame: i})
	}
	q.Close()
	want := uint32(total - unheardBacklog)
	if _, e, _ := q.Next(); e != (event.Overflow{Events: int(want), Verdicts: int(want)}) {
		t.Fatalf("got %+v in place of the first %d", e, want)
	}
	for _, e, ok := q.Next(); ok; _, e, ok = q.Next() {
		if e != (event.Lost{Frame: want}) {
			t.Fatalf("got %+v, want frame %d", e, want)
		}
		want++
	}
	if want != total {
		t.Errorf("the events ended at %d of %d", want, total)
	}
}

func TestAListenerHearsABurstInFull(t *testing.T) {
	var q Events
	q.Add(event.Peer{})
	q.Next()
	for range heardBacklog {
		q.Add(event.Lost{})
	}
	q.Close()
	heard := 0
	for _, _, ok := q.Next(); ok; _, _, ok = q.Next() {
		heard++
	}
	if heard != heardBacklog {
		t.Errorf("heard %d of %d", heard, heardBacklog)
	}
}

func TestAListenerThatIsFarBehindMissesNoMessageAndIsToldOfTheRest(t *testing.T) {
	var q Events
	q.Add(event.Peer{})
	q.Next()
	const rounds = 2 * heardBacklog
	q.Add(event.Peer{Party: "clinic"})
	for i := range uint32(rounds) {
		q.Add(event.Lost{Frame: 3 * i})
		q.Add(event.Lost{Frame: 3*i + 1})
		q.Add(event.Forecast{})
		if i%1024 == 0 {
			q.Add(event.Message{From: "clinic", Data: []byte{byte(i / 1024)}})
		}
	}
	if q.Close(); q.Unheard("clinic") == 0 {
		t.Error("the sender would not be held back")
	}
	var verdicts, others, messages, peers int
	for _, e, ok := q.Next(); ok; _, e, ok = q.Next() {
		switch e := e.(type) {
		case event.Lost:
			verdicts++
		case event.Forecast:
			others++
		case event.Overflow:
			verdicts, others = verdicts+e.Verdicts, others+e.Events-e.Verdicts
		case event.Peer:
			peers++
		case event.Message:
			if messages++; int(e.Data[0]) != messages-1 {
				t.Fatalf("message %d came in place %d", e.Data[0], messages-1)
			}
		}
	}
	if verdicts != 2*rounds || others != rounds || messages != rounds/1024 || peers != 1 || q.Unheard("clinic") != 0 {
		t.Errorf("it knows of %d verdicts, %d forecasts, %d messages and %d joins", verdicts, others, messages, peers)
	}
}

func TestARecorderIsUntoldUntilAListenerHasTakenItsEvent(t *testing.T) {
	var q Events
	q.Add(event.Decision{})
	q.Add(event.Peer{Party: "recorder", Recorder: true})
	if q.Untold() {
		t.Error("an application that does not listen is waited for")
	}
	defer q.Listen()()
	over, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 {
		untold := q.Untold()
		if _, _, err := q.Take(over); err != nil || !untold {
			t.Fatal(untold, err)
		}
	}
	if _, _, err := q.Take(over); err != context.Canceled || q.Untold() {
		t.Error(q.Untold(), err)
	}
}

package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
)

func TestPartiesAgreeOnCodecsAsOthersComeAndGo(t *testing.T) {
	const H264, VP8, AV1 = endpoint.H264, endpoint.VP8, endpoint.AV1
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	a, b := in[0], in[1]
	expect := func(when string, d *device, want endpoint.Codecs) {
		t.Helper()
		if w.run(2 * time.Second); d.Decodable() != want {
			t.Errorf("%s, the others decode %03b, want %03b", when, d.Decodable(), want)
		}
	}
	expect("until they say", a, H264|VP8)
	a.SetDecoders(H264 | VP8 | AV1)
	b.SetDecoders(H264 | VP8 | AV1)
	expect("once they have said", a, H264|VP8|AV1)

	c := w.gather("c")[0]
	expect("with a party that says nothing", a, H264|VP8)
	expect("for a newcomer", c, H264|VP8|AV1)
	b.SetDecoders(VP8 | AV1)
	expect("after a decoder failed", a, VP8)
	if n := len(eventsOf[event.Message](c)) + len(eventsOf[event.StateChange](c)); n > 0 {
		t.Errorf("an application that knows nothing of codecs got %d events", n)
	}
	c.Hangup(c.now())
	expect("once it has left", a, VP8|AV1)
}

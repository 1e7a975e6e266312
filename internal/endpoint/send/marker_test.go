package send

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

func TestAPartyWithNoCameraLoadsALinkOnlyWhileItIsDoubted(t *testing.T) {
	w := newWitness(1, false)
	w.captured[event.Video] = 1 << 20 // so that no tick is due
	doubt := func(_ *rand.Rand, f *body.Report) { f.Doubts = true }
	w.run(t, 2*time.Second, doubt)
	if got, most := w.run(t, time.Second, doubt), enoughLoad/125; got < thinLink/125 || got > most {
		t.Errorf("while doubted it sends %.0f kbit/s, want %.0f to %.0f", got, thinLink/125, most)
	}
	if got := w.run(t, time.Second, honest); got > 150 {
		t.Errorf("once believed it sends %.0f kbit/s, want only its audio", got)
	}
}

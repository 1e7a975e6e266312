package endpoint_test

import (
	"testing"
	"time"
)

func TestAGoodbyeForAPartyThatCopiedAnothersTagPartsNobody(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	since := w.Now()
	w.stay = in[1].Hello().Stay ^ 1
	copier := w.dial("m", "m's")
	copier.mute = true // so that they settle by notes
	w.run(3 * time.Second)
	copier.Hangup(w.now())
	w.run(20 * time.Second)
	w.talk(since, in...)
}

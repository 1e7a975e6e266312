package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
)

func TestASecondDevicePutsOutNoTalkerThatHasNoRelay(t *testing.T) {
	for _, dead := range []bool{false, true} {
		for _, after := range []time.Duration{0, 8 * time.Second, 23 * time.Second} {
			t.Run(fmt.Sprint(dead, after), func(t *testing.T) {
				w := newWorld(t, 1)
				w.direct = true
				in := w.gather("a", "b")
				w.run(4 * time.Second)
				if w.unrelayed = true; dead {
					w.dead = relayAddr
				}
				w.run(after)
				second := w.dial("a", "laptop")
				w.run(8 * time.Second)
				if w.talk(w.Now()-5*time.Second, in...); second.Err() != endpoint.ErrInUse {
					t.Errorf("the second device got %v", second.Err())
				}
			})
		}
	}
}

func TestAStayThatComesBackAfterANamesakeIsNoStrangerToAnExpiredToken(t *testing.T) {
	w := newWorld(t, 1)
	anna := w.dial("anna", "phone")
	w.tokenLife = 10 * time.Second
	bob := w.gather("bob")[0]
	w.tokenLife, anna.off = time.Hour, true
	w.run(8 * time.Second)
	tablet := w.dial("anna", "tablet")
	w.run(5 * time.Second)
	w.talk(w.Now()-time.Second, tablet, bob)
	tablet.Hangup(w.now())
	w.run(20 * time.Second)
	anna.off = false
	w.run(8 * time.Second)
	if w.talk(w.Now()-time.Second, anna, bob); len(eventsOf[event.Apart](anna)) > 0 {
		t.Error("anna is told that there is somebody whom she cannot meet")
	}
}

package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/proving/need"
)

// outlastsRotation has a call go on by its relay after some steps, and a restart of every node.
func outlastsRotation(t *testing.T, steps ...func(string) (auth.Ring, error)) {
	e := newEstate(t)
	listener, err := e.dial(t.Context())
	must(t, err)
	hears := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for since := time.Now(); ; {
			if f, err := listener.Read(ctx); err != nil || f.At.Add(-f.Age).After(since) {
				return err
			}
		}
	}
	must(t, hears())
	for _, step := range steps {
		_, err := step(e.firstKeys())
		must(t, err)
	}
	e.keys, _ = auth.Load(e.firstKeys(), auth.Coordinator)
	for id := range e.configs {
		e.stop(id)
		e.configs[id].Keys, _ = auth.Load(e.firstKeys(), auth.Coordinator)
	}
	e.startAll()
	e.advertise(e.relayAddr)
	if err := hears(); err != nil {
		t.Errorf("the call has lost its relay: %v", err)
	}
}

func TestACallOutlastsThePromotionOfAFleetKey(t *testing.T) {
	need.Time(t)
	outlastsRotation(t, auth.Stage, auth.Promote)
}

func TestACallOutlastsTheRetirementOfItsFleetKey(t *testing.T) {
	need.Time(t)
	outlastsRotation(t, auth.Stage, auth.Promote, auth.Retire)
}

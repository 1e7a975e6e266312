package feature

import (
	"strings"
	"testing"
)

func TestAListOfNamesIsReadAsItIsWritten(t *testing.T) {
	for _, want := range []Set{0, Ceilings, SoundMark | Legs} {
		var got Set
		if err := got.Set(want.String()); err != nil || got != want {
			t.Errorf("%q was read as %q (%v)", want, got, err)
		}
	}
}

func TestAnUnknownNameIsRefusedWithTheKnownOnes(t *testing.T) {
	if err := new(Set).Set("legs, ceiling"); err == nil || !strings.Contains(err.Error(), `"ceiling": there are ceilings`) {
		t.Errorf("got %v", err)
	}
}

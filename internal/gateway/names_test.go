package gateway

import (
	"context"
	"testing"
)

func TestOnlyTheCoordinatorsGiveADesertedPartysNameAway(t *testing.T) {
	p := &party{name: "unchecked", device: "its own"}
	p.leaving, p.leave = context.WithCancel(t.Context())
	p.admitted.Store(true)
	g := &Gateway{parties: map[string]*party{"rightful": p}}
	if g.giveWay(t.Context(), "unchecked"); p.leaving.Err() != nil || g.deviceFor("unchecked") != p.device {
		t.Error("it hung up, or a good token could not take over at once")
	}
}

package coordinator

import (
	"testing"
	"time"
)

func TestOneCoordinatorsKeysPutNobodyOutAndKeepNobodyIn(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	never := backendKeys{}
	has := never.updated([]string{"k"}, now)
	lost := has.updated(nil, now)
	for _, c := range []struct {
		what    string
		heard   []backendKeys
		revoked bool
	}{
		{"only one has been given a new key", []backendKeys{has, never, never}, false},
		{"and that one is down", []backendKeys{never, never}, false},
		{"one has gone back to an old file", []backendKeys{lost, has, has}, false},
		{"and is alone", []backendKeys{lost}, false},
		{"it was put back", []backendKeys{lost.updated([]string{"k"}, now), has, lost}, false},
		{"one still has the stolen key", []backendKeys{lost, lost, has}, true},
		{"one is down, and one has an empty disk", []backendKeys{lost, never}, true},
	} {
		if revoked := len(revokedBy(c.heard, 3)) > 0; revoked != c.revoked {
			t.Errorf("%s: revoked is %v", c.what, revoked)
		}
	}
}

package consensus

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

// A node that wakes from a pause may send a proposal to the right leader before it has heard of anything else.
func TestNoLeaderAnswersAProposalFromAnotherHistory(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	r.refuse(func(from, to int, path string) bool { return to == 2 || from == 2 && path != "propose" })
	r.wipe(0, 1)
	r.start(0, 1)
	r.propose(0, 1)
	r.eventually(func(ctx context.Context) error {
		sleeper := r.node(2).node.Load()
		_, err := sleeper.forward(ctx, r.leader(), encode(batch{From: 2}))
		if err == nil {
			t.Fatal("the sleeper was told an index of the new history")
		} else if !strings.Contains(err.Error(), ErrStranger.Error()) {
			return errors.Join(errors.New("it failed for another reason"), err)
		}
		return nil
	})
}

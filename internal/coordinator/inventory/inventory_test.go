package inventory

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/protocol/table"
)

func TestAMistypedRevocationIsToldFromAnOldOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "relays.json")
	revoked := []string{"older-than-the-disk", "relays/R0"}
	var in *Inventory
	start := func() {
		var err error
		if in, err = Open(path); err != nil {
			t.Fatal(err)
		}
	}
	doubts := func(want ...string) {
		t.Helper()
		in.Revoke(revoked)
		if got := in.Unknown(revoked); !slices.Equal(got, want) {
			t.Errorf("it doubts %q, want %q", got, want)
		}
	}
	start()
	for _, e := range []table.Entry{{ID: "r0"}, {ID: "stolen"}, {ID: "Stolen"}, {ID: "drained", Load: table.Load{Draining: true}}} {
		e.Region = "eu"
		in.Note(e)
	}
	revoked = append(revoked, "stolen", "drained", "ro", "never-started")
	doubts("older-than-the-disk", "relays/R0", "ro", "never-started")
	in.Forget("never-started")

	stopped, stop := context.WithCancel(t.Context())
	stop()
	in.Save(stopped, slog.Default())
	start()
	doubts("older-than-the-disk", "relays/R0", "ro")
}

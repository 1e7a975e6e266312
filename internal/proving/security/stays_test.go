package security

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// The audit's play "keys" is the same, with the other parties under a new key.
func TestAThiefInACallHearsNothingOnceItsKeyIsTakenOut(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.FixOrLuck(t, "U6")
	c, fresh := localtest.Start(t, "r1"), t.TempDir()
	speaker(t, c, c.Token("visit", "clinic"), "private", t.TempDir(), driver.Rig{})
	thief := speaker(t, c, c.Token("visit", "thief"), "hush", t.TempDir(), driver.Rig{})
	listen(t, thief, "private", 50)

	trusted := filepath.Join("coordinator", "backends.pem")
	must(0, auth.Generate(fresh))
	must(0, os.WriteFile(filepath.Join(c.KeysDir(), trusted), must(os.ReadFile(filepath.Join(fresh, trusted))), 0o600))
	heardIn(t, thief, "private", 3*time.Second) // a second for the file to be read, and two as for a removal
	if n := heardIn(t, thief, "private", 2*time.Second); n > 0 {
		t.Errorf("from 3 s after its key was taken out, the thief heard %d frames", n)
	}
}

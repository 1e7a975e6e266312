package security

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// Without renewals, a call cannot fail over from a day after its tokens expire.
func TestAPartyIsStillRenewedOnceItsBackendsKeyIsRetired(t *testing.T) {
	need.Time(t)
	t.Parallel()
	c := localtest.Start(t)
	addr, token := c.Coordinators[0].Addr, must(c.Keys.JoinToken("room", "x", time.Now(), 5*time.Minute))
	h := meet.Hello{Key: make([]byte, 32), InTouch: true}
	h.Place = welcome(t, c.Client, addr, token, h).Place
	if welcome(t, c.Client, addr, token, h).Renewal == nil {
		t.Fatal("no renewal is due")
	}
	retireKeys(t, c, must(os.ReadFile(filepath.Join(c.KeysDir(), "coordinator", "backends.pem"))), token)
	if welcome(t, c.Client, addr, token, h).Renewal == nil {
		t.Error("its ticket is no longer renewed")
	}
}

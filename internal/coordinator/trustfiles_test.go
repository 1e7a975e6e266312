package coordinator

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/overview"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAnEditThatDoesNotCountFailsTheStatusUntilItIsMended(t *testing.T) {
	need.TimeOrCI(t)
	f := start(t, 1)
	file := filepath.Join(f.keysDir, "coordinator", "revoked.txt")
	await := func(named bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			troubles := strings.Join(overview.Gather(t.Context(), f.Client, []string{f.addr}, f.operator).Troubles, "\n")
			if strings.Contains(troubles, "revoked.txt") == named {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("the troubles are %q", troubles)
			}
		}
	}
	must(t, overview.Forget(t.Context(), f.Client, []string{f.addr}, f.operator, []string{"r0"})) // there was such a relay
	must(t, os.WriteFile(file, []byte("r0 stolen\n"), 0o600))
	await(true)
	must(t, os.WriteFile(file, []byte("r0 # stolen\n"), 0o600))
	await(false)
	must(t, os.Remove(file))
	await(true)
}

func TestAnEditThatOnlySomeCoordinatorsHaveFailsTheStatus(t *testing.T) {
	need.TimeOrCI(t)
	s, edited := newSite(t, 3, time.Hour), t.TempDir()
	must(t, os.CopyFS(edited, os.DirFS(filepath.Dir(s.configs[0].Store.Dir))))
	must(t, auth.Revoke(edited, "r0"))
	var err error
	s.configs[2].Keys, err = auth.Load(edited, auth.Coordinator)
	must(t, err)
	s.startAll()
	s.within(20*time.Second, "the status does not say that the files differ", func() bool {
		troubles := overview.Gather(t.Context(), s.Client, s.addrs, s.operator).Troubles
		return strings.Contains(strings.Join(troubles, "\n"), "trust different keys")
	})
}

func TestAMistypedRevocationFailsTheStatusUntilItIsMended(t *testing.T) {
	need.TimeOrCI(t)
	f := start(t, 1)
	relay := client.ForNode(f.relay, nil)
	defer relay.End()
	entry := table.Entry{ID: "a", Region: "eu", Addr: netip.MustParseAddrPort("127.0.0.1:9"), Boot: 1, Load: table.Load{Capacity: 10, Health: 1}}
	_, err := relay.Publish(t.Context(), f.addr, client.Publication{Entry: entry})
	must(t, err)
	for _, id := range []string{"relays/a", "a"} {
		must(t, os.WriteFile(filepath.Join(f.keysDir, "coordinator", "revoked.txt"), []byte(id), 0o600))
		(&site{fixture: f}).within(time.Minute, "the status is wrong about "+id, func() bool {
			time.Sleep(reloadEvery / 2)
			troubles := overview.Gather(t.Context(), f.Client, []string{f.addr}, f.operator).Troubles
			return strings.Contains(strings.Join(troubles, "\n"), "no such relay") == (id != "a")
		})
	}
}

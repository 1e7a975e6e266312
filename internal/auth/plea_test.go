package auth

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAPleaNeedsTheOldKeyOfThisClustersUnrevokedRelay(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := func() (*Keys, Plea) {
		dir := t.TempDir()
		check(Generate(dir))
		k, err := Load(dir, Coordinator)
		check(err)
		old, err := k.Enrol(Grant{ID: "a", Addr: netip.MustParseAddrPort("127.0.0.1:9")}, time.Now().Add(-3*IdentityLife))
		check(err)
		plea, err := old.Plead(publicDER(newKey()))
		check(err)
		return k, plea
	}
	k, own := cluster()
	_, foreign := cluster()
	taken := func(p Plea) bool { _, _, err := k.CheckPlea(p); return err == nil }
	if !taken(own) || taken(foreign) || taken(Plea{own.Certificate, foreign.PublicKey, own.Signature}) {
		t.Error("it must take only the relay's own")
	}
	check(os.WriteFile(filepath.Join(k.Folder(), "revoked.txt"), []byte("a\n"), 0o600))
	for range 2 { // an edit counts once it has been read twice
		_, err := k.Reload()
		check(err)
	}
	if taken(own) {
		t.Error("a revoked relay is heard")
	}
}

package auth

import (
	"net/netip"
	"testing"
	"time"
)

func TestARenewalIsNotSavedOverANewIdentity(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir, grant := t.TempDir(), Grant{ID: "a", Region: "eu", Addr: netip.MustParseAddrPort("127.0.0.1:9"), Capacity: 10}
	must(Generate(dir))
	cluster, err := Load(dir, Coordinator)
	must(err)
	folder, err := EnrolIn(dir, grant)
	must(err)
	running, err := loadRelay(folder)
	must(err)
	renew := func() error {
		running, err = running.Renew(func(key []byte) (Credentials, error) { return cluster.Certify(running.Grant, key, time.Now()) })
		must(err)
		return running.Save()
	}
	must(renew())
	must(renew())
	grant.Capacity = 20
	_, err = EnrolIn(dir, grant)
	must(err)
	unsaved := renew()
	if restarted, err := loadRelay(folder); err != nil || restarted.Grant.Capacity != 20 || unsaved == nil {
		t.Errorf("it restarts as %+v (%v), after a save that gave %v", restarted.Grant, err, unsaved)
	}
}

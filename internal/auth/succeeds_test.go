package auth

import (
	"testing"
	"time"
)

// The coordinator has heard no other, so nothing has put its date right.
func TestARelayWhoseOwnDateIsBehindTakesNoExpiredCertificate(t *testing.T) {
	_, coordinator := newKeys(t)
	now := time.Now()
	relay := must(coordinator.Enrol(grant, now))
	fresh := must(relay.Renew(func(key []byte) (Credentials, error) { return coordinator.Certify(grant, key, now.Add(-25*time.Hour)) }))
	if fresh.Succeeds(relay, now.Add(-20*time.Hour)) == nil {
		t.Error("it gives up a good identity for one that has expired")
	}
}

package sdk_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestATokenThatForbidsDirectPathsLetsInOnlyAPartyThatObeys(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, "a")
	token, err := cluster.Keys.Sign(backend.Claims{Call: callName(t), Direct: new(bool)}, "tech", time.Now(), time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.Client.Hello(limited(t), cluster.Coordinators[0].Addr, token, meet.Hello{Stay: 1}); !client.Final(err) {
		t.Errorf("a party that knows nothing of the claim got %v", err)
	}
	caller{name: "tech", token: token}.join(t, cluster)
	doctor := clinic.join(t, cluster)
	for range 100 {
		if f, err := doctor.Read(limited(t)); err != nil || f.Path == "direct" {
			t.Fatalf("a frame came by %q: %v", f.Path, err)
		}
	}
}

package harborline_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAReportThatWasRefusedForAMissingKeyIsStoredOnceThatIsBack(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, outbox := localtest.Start(t, "a"), t.TempDir()
	call := caller{name: "tech", options: harborline.Options{Outbox: outbox}}.join(t, cluster)
	if err := call.Accepted(limited(t)); err != nil {
		t.Fatal(err)
	}
	// An operator takes the backend's key out too early, and then puts it back.
	trusted := filepath.Join(cluster.KeysDir(), "coordinator", "backends.pem")
	key, _ := os.ReadFile(trusted)
	trust := func(keys []byte) {
		if err := os.WriteFile(trusted, keys, 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second)
	}
	trust(nil)
	if _, err := call.Hangup(limited(t)); !errors.Is(err, harborline.ErrUnacknowledged) {
		t.Fatalf("Hangup gave %v", err)
	}
	if acked, err := harborline.Resubmit(limited(t), outbox); err == nil {
		t.Fatalf("%d reports were acknowledged without the key", len(acked))
	}
	trust(key)

	letters, _ := client.Outbox{Dir: outbox}.Pending()
	if _, err := cluster.Client.Hello(limited(t), cluster.Coordinators[0].Addr, letters[0].Token, meet.Hello{}); !client.Final(err) {
		t.Errorf("what waits in the outbox lets its finder into the call: %v", err)
	}
	if acked, err := harborline.Resubmit(limited(t), outbox); err != nil || len(acked) != 1 {
		t.Errorf("%d reports were acknowledged: %v", len(acked), err)
	}
}

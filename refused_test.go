package harborline_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// docs/reports.md: "Rename such a *.refused file back to *.report to have it sent again."
func TestARefusedReportIsSentAgainOnceItIsRenamed(t *testing.T) {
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
	_, err := call.Hangup(limited(t))
	refused, _ := filepath.Glob(filepath.Join(outbox, "*.refused"))
	if len(refused) != 1 {
		t.Fatalf("Hangup gave %v, and left %v", err, refused)
	}
	trust(key)

	if err := os.Rename(refused[0], strings.TrimSuffix(refused[0], ".refused")); err != nil {
		t.Fatal(err)
	}
	if acked, err := harborline.Resubmit(limited(t), outbox); err != nil || len(acked) != 1 {
		t.Errorf("%d reports were acknowledged: %v", len(acked), err)
	}
}

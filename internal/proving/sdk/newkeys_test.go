package sdk_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestReportsAreFiledAfterAllOfAClustersKeysAreReplaced(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, outbox := localtest.Start(t, "a"), t.TempDir()
	waits := caller{name: "tech", options: harborline.Options{Outbox: outbox}}.join(t, cluster)
	underWay := caller{name: "clinic"}.join(t, cluster)
	check(errors.Join(waits.Accepted(limited(t)), underWay.Accepted(limited(t))))
	stop := func() {
		for _, p := range cluster.Coordinators {
			p.Kill()
		}
	}
	start := func() {
		for _, p := range cluster.Coordinators {
			check(cluster.Restart(p))
		}
	}
	stop()
	hurried, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := waits.Hangup(hurried); !errors.Is(err, harborline.ErrUnacknowledged) {
		t.Fatalf("Hangup gave %v", err)
	}
	start()
	pendingReports, err := client.Outbox{Dir: outbox}.Pending()
	for ctx := limited(t); !client.Final(err); time.Sleep(100 * time.Millisecond) {
		if _, err = cluster.Client.Hello(ctx, cluster.Coordinators[0].Addr, pendingReports[0].Token, meet.Hello{}); err == nil || ctx.Err() != nil {
			t.Fatalf("what waits in the outbox lets its finder into the call: %v", err)
		}
	}

	stop()
	stolen := cluster.KeysDir() + ".stolen"
	check(os.Rename(cluster.KeysDir(), stolen))
	check(exec.Command(localtest.Binary(t), "keys", "new", "--keys", cluster.KeysDir()).Run())
	check(exec.Command(localtest.Binary(t), "keys", "inherit", stolen, "--keys", cluster.KeysDir()).Run())
	start()
	if _, err := underWay.Read(limited(t)); !errors.Is(err, harborline.ErrRemoved) {
		t.Errorf("a party of the old keys is told %v", err)
	}
	settled, cancel := context.WithTimeout(t.Context(), 2*time.Minute) // it may wait for the one that hurried
	defer cancel()
	_, err = underWay.Hangup(settled)
	check(err)
	if acked, err := harborline.Resubmit(limited(t), outbox); err != nil || len(acked) != 1 {
		t.Errorf("%d reports were acknowledged: %v", len(acked), err)
	}
}

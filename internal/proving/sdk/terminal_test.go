//go:build unix

package sdk_test

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestTheCommandsPrintNoControlsOfAPartysAndNoUselessToken(t *testing.T) {
	need.Time(t)
	t.Parallel()
	cluster := localtest.Start(t)
	harborline := func(args ...string) string {
		return run(t, []string{"HARBORLINE_URL=" + cluster.URL(), "HARBORLINE_KEYS=" + cluster.KeysDir()}, localtest.Binary(t), args...)
	}
	r := report.Report{Call: "c1", Party: "a", Started: time.Now(), Region: "é\u009b\u202e\U000e0001"}
	if err := cluster.Client.Deliver(limited(t), []string{cluster.Coordinators[0].Addr}, cluster.Token("c1", "a"), r); err != nil {
		t.Fatal(err)
	}
	for _, command := range []string{"reports get c1", "reports get c1/a", "reports export"} {
		eventually(t, `"é\u009b\u202e\udb40\udc01"`, func() string { return harborline(strings.Fields(command)...) })
	}
	wantAll(t, harborline("token", "--keys", cluster.KeysDir()+"/operator", "c1", "a"), "needs the backend's", "exit status 2")
}

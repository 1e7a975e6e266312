package sdk_test

import (
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// The relay of a cluster on one machine vouches for its clock. Another is told an error that is too large to be of use.
func TestStatusAndDoctorNameARelayThatVouchesForNoTime(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster := localtest.Start(t, "timed")
	if _, err := cluster.Run("relay", "relay", "--id", "untimed", "--region", "test", "--listen", "127.0.0.1:0", "--url", cluster.URL(), "--keys", cluster.KeysDir(), "--clock-within", "1s"); err != nil {
		t.Fatal(err)
	}
	const want = `relay "untimed" vouches for no time`
	for _, args := range [][]string{{"status", "--keys", cluster.KeysDir()}, {"doctor", "--token", cluster.Token("c1", "tech")}} {
		eventually(t, want, func() string {
			said := run(t, nil, localtest.Binary(t), append(args, "--url", cluster.URL())...)
			if strings.Contains(said, want) && !strings.Contains(said, "chrony") {
				t.Errorf("%s does not say what to install: %s", args[0], said)
			}
			return said
		})
	}
}

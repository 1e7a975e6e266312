package sdk_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAWaitingReportFollowsItsCoordinatorsToNewAddresses(t *testing.T) {
	t.Parallel()
	cluster, outbox := localtest.Start(t), client.Outbox{Dir: t.TempDir()}
	old := []string{"127.0.0.1:0"} // where nothing can listen
	pendingReport, err := outbox.Put(old, cluster.Token("earlier", "tech"), harborline.Report{Call: "earlier", Party: "tech", Started: time.Now()})
	if err != nil {
		t.Fatal(err)
	}
	caller{name: "tech", options: harborline.Options{Outbox: outbox.Dir, ReceiveOnly: true}}.join(t, cluster).Close()

	// Whether that call was too short to send it or not, Resubmit now knows where to.
	if _, err := harborline.Resubmit(limited(t), outbox.Dir); err != nil {
		t.Fatal(err)
	}
	operator, _ := cluster.Keys.OperatorToken("test", time.Now(), time.Hour)
	if _, err := cluster.Client.Get(limited(t), cluster.Coordinators[0].Addr, operator, pendingReport.Report.ID()); err != nil {
		t.Errorf("it is not stored: %v", err)
	}
}

// After new keys, the cluster is dialled under another pin, and still shows the old one's certificate to those who ask for it.
func TestAWaitingReportFindsCoordinatorsThatHaveMovedAndHaveAnotherPin(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, outbox := localtest.Start(t), client.Outbox{Dir: t.TempDir()}
	_, err := outbox.Put([]string{"127.0.0.1:0"}, cluster.Token("earlier", "tech"), harborline.Report{Call: "earlier", Party: "tech", Started: time.Now()})
	if err := errors.Join(err, outbox.Dialled([]byte("a later pin"), []string{cluster.Coordinators[0].Addr})); err != nil {
		t.Fatal(err)
	}
	if acked, err := harborline.Resubmit(limited(t), outbox.Dir); len(acked) != 1 {
		t.Error(err)
	}
}

// A page cannot ask for a former certificate, so it must be told.
func TestAPageIsToldWhichPinsAClusterHasInherited(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, old := localtest.StartForBrowsers(t), filepath.Join(t.TempDir(), "keys")
	for _, args := range [][]string{{"keys", "new", "--keys", old}, {"keys", "inherit", old, "--keys", cluster.KeysDir()}} {
		if said, err := exec.Command(localtest.Binary(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
	}
	was, err := auth.Load(old, auth.Coordinator)
	cluster.Coordinators[0].Kill()
	if err := errors.Join(err, cluster.Restart(cluster.Coordinators[0])); err != nil {
		t.Fatal(err)
	}
	ask, _ := http.NewRequestWithContext(limited(t), http.MethodGet, cluster.WebURLs[0]+"/v1/hello", nil)
	ask.Header.Set("Authorization", "Bearer "+cluster.Token("c1", "tech"))
	var told struct{ Former []string }
	for ; !slices.Contains(told.Former, was.Pin.Protocol()); time.Sleep(50 * time.Millisecond) {
		if answer, err := http.DefaultClient.Do(ask); err == nil {
			json.NewDecoder(answer.Body).Decode(&told)
			answer.Body.Close()
		} else if ask.Context().Err() != nil {
			t.Fatalf("it names %q", told.Former)
		}
	}
}

package sdk_test

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The parties and the relays are given only cell 0's addresses, the call is in cell 1, and the backend asks cell 2.
func TestPartiesTalkAreRemovedAndReportThroughTheWrongCells(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, ctx := localtest.StartCells(t, 3, "a", "b"), limited(t)
	const call = "c1@@1"
	anna := caller{name: "anna", token: cluster.Token(call, "anna")}.join(t, cluster)
	bob := caller{name: "bob", token: cluster.Token(call, "bob")}.join(t, cluster)
	watch(t, anna).video(5)
	watch(t, bob).video(5)

	addr := cluster.Coordinators[2*local.Coordinators].Addr
	operator, _ := cluster.Keys.OperatorToken("test", time.Now(), time.Hour)
	request, _ := http.NewRequestWithContext(ctx, "DELETE", fmt.Sprint("https://", addr, "/v1/live/", call, "/anna?as_of=", time.Now().Unix()), nil)
	request.Header.Set("Authorization", "Bearer "+operator)
	answer, err := cluster.Client.RoundTrip(request)
	if err != nil || answer.Body.Close() != nil || answer.StatusCode >= 300 {
		t.Fatal(answer, err)
	}
	for err == nil {
		_, err = anna.Read(ctx)
	}
	if !errors.Is(err, harborline.ErrRemoved) {
		t.Fatal(err)
	}
	hangUp(t, anna, bob)
	if found, err := cluster.Client.Call(ctx, addr, operator, call); len(found.Reports) != 2 {
		t.Errorf("stored %+v: %v", found, err)
	}

	run := func(args ...string) string {
		out, err := exec.Command(localtest.Build(t, "harborlined", ""), append(args, "--url", addr, "--token", operator)...).CombinedOutput()
		if err != nil {
			t.Errorf("%v: %v: %s", args, err, out)
		}
		return string(out)
	}
	if out := run("status"); strings.Count(out, " in cell ") != len(cluster.Coordinators) {
		t.Errorf("status shows %s", out)
	}
	if out := run("reports", "export"); strings.Count(out, "\n") != 2 {
		t.Errorf("exported %s", out)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	run("reports", "backup", backup)
	if files, _ := filepath.Glob(backup + "*"); len(files) != 3 {
		t.Errorf("backed up to %v", files)
	}
}

func TestATokenThatNamesRegionsGivesOnlyTheirRelaysAndOnlyToAPartyThatObeys(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, ctx := localtest.Start(t, "a"), limited(t)
	addr := cluster.Coordinators[0].Addr
	sign := func(party string, regions ...string) string {
		token, err := cluster.Keys.Sign(backend.Claims{Call: callName(t), RelayRegions: regions}, party, time.Now(), time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	if _, err := cluster.Client.Hello(ctx, addr, sign("old", "test"), meet.Hello{Stay: 1}); !client.Final(err) {
		t.Errorf("a party that knows nothing of the claim got %v", err)
	}
	if w, err := cluster.Client.Hello(ctx, addr, sign("scout", "elsewhere"), meet.Hello{Trial: true}); err != nil || len(w.Relays) > 0 {
		t.Errorf("a trial is given %+v: %v", w.Relays, err)
	}
	var w meet.Welcome
	for token := sign("far", "elsewhere"); w.Place == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		w, _ = cluster.Client.Hello(ctx, addr, token, meet.Hello{Stay: 2, Features: feature.Regions})
	}
	if len(w.Relays) > 0 || w.OnlyRelays == nil || len(w.OnlyRelays) > 0 {
		t.Errorf("a party whose region has none is given %+v, and may use %#v", w.Relays, w.OnlyRelays)
	}
	caller{name: "anna", token: sign("anna", "test")}.join(t, cluster)
	watch(t, caller{name: "bob", token: sign("bob", "elsewhere", "test")}.join(t, cluster)).video(5)
}

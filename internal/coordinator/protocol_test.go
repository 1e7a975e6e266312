package coordinator

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/ops/overview"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAPartyOfAnOlderProtocolIsRefusedAndTakesNoPlace(t *testing.T) {
	need.TimeOrCI(t)
	f := start(t, 1)
	status, body := f.ask("POST /v1/hello", f.token("tech", 0), `{"stay":"7","device":"b2xk","note":{"version":3}}`)
	var w meet.Welcome
	must(t, json.Unmarshal([]byte(body), &w))
	if status != http.StatusOK || w.Refused != "outdated" || w.Answers != 3 {
		t.Fatalf("a Hello that names no protocol got %d %s", status, body)
	}
	if _, live := f.ask("GET /v1/live", f.operator, ""); strings.Contains(live, "tech") {
		t.Errorf("it is listed: %s", live)
	}
	w, err := f.Hello(t.Context(), f.addr, f.token("tech", 0), meet.Hello{Stay: 8, Device: []byte("new"), Key: make([]byte, 32)})
	if err != nil || w.Ticket == nil {
		t.Errorf("its upgraded successor got %+v, %v", w, err)
	}
}

func TestAnOlderPartyHasTimeToFileItsWaitingReportsBeforeItIsRefused(t *testing.T) {
	need.TimeOrCI(t)
	f := start(t, 1)
	began := time.Now()
	_, body := f.ask("POST /v1/hello", f.token("tech", 0), `{"stay":"7","device":"b2xk"}`)
	if took := time.Since(began); took < cell.BareHold || !strings.Contains(body, "outdated") {
		t.Errorf("after %v it got %s", took, body)
	}
}

func TestAPartyOfANewerProtocolIsAskedToTryAgain(t *testing.T) {
	f := start(t, 1)
	_, err := f.Hello(t.Context(), f.addr, f.token("tech", 0), meet.Hello{Protocol: meet.Protocol + 1})
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok || client.Final(err) || !strings.Contains(refusal.Message, "needs an upgrade") {
		t.Errorf("got %v", err)
	}
}

func TestARelayOfAnotherProtocolIsNotListedAndTheStatusSaysWhy(t *testing.T) {
	f := start(t, 1)
	entry := table.Entry{ID: "a", Region: "eu", Addr: netip.MustParseAddrPort("127.0.0.1:9"), Load: table.Load{Capacity: 10, Health: 1}}
	for _, protocol := range []int{meet.Protocol - 1, meet.Protocol + 1} {
		_, err := client.ForNode(f.relay, nil).Publish(t.Context(), f.addr, client.Publication{Entry: entry, Protocol: protocol})
		if !client.Final(err) || !strings.Contains(err.Error(), "protocol") {
			t.Errorf("protocol %d: got %v", protocol, err)
		}
		fleet := overview.Gather(t.Context(), f.Client, []string{f.addr}, f.operator)
		if len(fleet.Regions) > 0 || !strings.Contains(strings.Join(fleet.Troubles, "\n"), `relay "a" is not used`) {
			t.Errorf("protocol %d: the status is %+v", protocol, fleet)
		}
	}
	_, err := client.ForNode(f.relay, nil).Publish(t.Context(), f.addr, client.Publication{Entry: entry, Protocol: meet.Protocol})
	must(t, err)
	if fleet := overview.Gather(t.Context(), f.Client, []string{f.addr}, f.operator); strings.Contains(strings.Join(fleet.Troubles, "\n"), "is not used") {
		t.Errorf("it has been upgraded, and the troubles are %q", fleet.Troubles)
	}
}

package coordinator

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// The operator gives the new cell an old label, and not a new one. The running cells refuse that map, but the new one has seen no other.
func TestANewCellWithAChangedListIsNoSecondHome(t *testing.T) {
	need.Time(t)
	need.Fix(t, "CE1")
	first, eu := twoCells(t)
	token := first.tokenFor("c1@@eu", "tech")
	eu.places(token, meet.Hello{Stay: 1})
	added := first.addCell("new", 1)
	for _, s := range []*site{first, eu, added} {
		s.giveMap(strings.Replace(mapOf(first, eu, added), "eu: [eu]", "eu: [new]", 1))
	}
	added.startAll()
	var status int
	for end := time.Now().Add(time.Minute); status != http.StatusNoContent && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		status, _ = added.ask(deleting("c1@@eu/tech", time.Now().Add(-time.Second)), first.operator, "")
	}
	if w, _ := eu.greet(t.Context(), eu.addr, token, meet.Hello{Stay: 1}); status == http.StatusNoContent && w.Refused != meet.Removed {
		t.Error("a removal got 204, and the party is still in its call")
	}
}

// The device has since been in a call of another region. Nothing is really dialled.
func TestAWaitingReportOfARegionalCallIsOfferedToNoOtherRegion(t *testing.T) {
	need.Fix(t, "CE2")
	const inEurope, elsewhere = "127.0.0.1:1", "127.0.0.1:2"
	s, outbox := newSite(t, 1, time.Hour), client.Outbox{Dir: t.TempDir()}
	_, err := outbox.Put([]string{inEurope}, s.tokenFor("c1@@eu", "tech"), report.Report{Call: "c1@@eu", Party: "tech", Started: time.Now()})
	must(t, errors.Join(err, outbox.Dialled(s.keys.Pin, []string{elsewhere})))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var left atomic.Bool
	outbox.Flush(ctx, func(_ context.Context, _, addr string) (net.Conn, error) {
		if addr == elsewhere {
			left.Store(true)
			cancel()
		}
		return nil, errors.New("down")
	}, nil)
	if left.Load() {
		t.Error("it was offered to another region's coordinator")
	}
}

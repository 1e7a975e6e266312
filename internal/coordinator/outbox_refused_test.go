package coordinator

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/report"
)

func TestRefusedReportsHoldUpNoOthersWhileACoordinatorIsDown(t *testing.T) {
	s, box := newSite(t, 1, time.Hour), client.Outbox{Dir: t.TempDir()}
	s.startAll()
	waiting := 10
	for i := range 3 * waiting { // pending reports are read in no useful order
		token := s.token("tech", time.Duration(i%3)*2*time.Hour)
		_, err := box.Put([]string{s.addr, "down.invalid:7400"}, token, stayOf(token, i+1))
		must(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	box.Flush(ctx, func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr != s.addr {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}, func(report.Report) {
		if waiting--; waiting == 0 {
			cancel()
		}
	})
	if left, _ := box.Pending(); waiting > 0 || len(left) != 20 {
		t.Errorf("%d good reports were not sent, and %d are left in all", waiting, len(left))
	}
}

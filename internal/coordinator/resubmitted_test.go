package coordinator

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// It follows docs/reports.md. The cause of the refusal here is a flag, which is then put right.
func TestARefusedReportIsSentAgainOnceItIsRenamed(t *testing.T) {
	need.TimeOrCI(t)
	s, box := newSite(t, 1, time.Minute), client.Outbox{Dir: t.TempDir()}
	s.startAll()
	letter, err := box.Put(s.addrs, s.token("tech", 2*time.Minute), report.Report{Call: "c1", Party: "tech", Started: time.Now()})
	must(t, err)
	if _, err := box.Send(t.Context(), s.Client, letter); !client.Final(err) {
		t.Fatalf("it was not refused: %v", err)
	}
	s.stopAll()
	s.configs[0].Store.Retention = time.Hour
	s.startAll()

	refused, _ := filepath.Glob(filepath.Join(box.Dir, "*.refused"))
	for _, name := range refused {
		must(t, os.Rename(name, strings.TrimSuffix(name, ".refused")))
	}
	err = box.Flush(t.Context(), nil, nil)
	if ids, _ := s.List(t.Context(), s.addr, s.operator); len(ids) != 1 {
		t.Errorf("renamed %d, and stored %v: %v", len(refused), ids, err)
	}
}

// A deafConn loses all that arrives once lose says so.
type deafConn struct {
	net.Conn
	lose func() bool
}

func (c deafConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.lose() {
		return 0, net.ErrClosed
	}
	return n, err
}

// The retention stands for 30 days, in which the call's name was used for two visits.
func TestAResubmittedReportIsStoredOnceThoughAnEarlierStayHasExpired(t *testing.T) {
	need.TimeOrCI(t)
	const retention = 10 * time.Second
	s, box := newSite(t, 1, retention), client.Outbox{Dir: t.TempDir()}
	s.startAll()
	stored := func(seconds int) (ids []string) {
		call, _ := s.Call(t.Context(), s.addr, s.operator, "c1")
		for _, r := range call.Reports {
			if r.Seconds == seconds {
				ids = append(ids, r.ID())
			}
		}
		return ids
	}
	must(t, s.Deliver(t.Context(), s.addrs, s.token("tech", 0), report.Report{Call: "c1", Party: "tech", Started: time.Now(), Seconds: 1}))
	time.Sleep(retention * 7 / 10)

	// The second visit's report is stored, and the phone loses its network before the answer.
	letter, err := box.Put(s.addrs, s.token("tech", 0), report.Report{Call: "c1", Party: "tech", Started: time.Now(), Seconds: 2})
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	deaf := client.New(s.keys.Pin, func(dialling context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(dialling, network, addr)
		return deafConn{conn, func() bool {
			if len(stored(2)) > 0 {
				cancel()
			}
			return ctx.Err() != nil
		}}, err
	})
	defer deaf.End()
	if _, err := box.Send(ctx, deaf, letter); err == nil {
		t.Fatal("the answer was not lost")
	}

	s.within(retention, "the first visit's report is still kept", func() bool { return len(stored(1)) == 0 })
	must(t, box.Flush(t.Context(), nil, nil))
	if ids := stored(2); len(ids) != 1 {
		t.Errorf("the one report is stored as %v", ids)
	}
}

// docs/backend.md lets a call's name be used again. Four visits a day come to this within the retention.
func TestEveryVisitToACallHasItsReportStored(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "K7c")
	s, box := newSite(t, 3, time.Hour), client.Outbox{Dir: t.TempDir()}
	s.startAll()
	token := s.token("tech", 0)
	for n, r := 1, (report.Report{Call: "c1", Party: "tech", Started: time.Now()}); n <= report.MaxStay; n, r = n+1, r.Next() {
		r.Seconds = n
		must(t, s.Submit(t.Context(), s.addrs[n%3], token, r))
	}
	letter, err := box.Put(s.addrs, s.token("tech", 0), report.Report{Call: "c1", Party: "tech", Started: time.Now()})
	must(t, err)
	if _, err := box.Send(t.Context(), s.Client, letter); err != nil {
		t.Errorf("the report of visit %d: %v", report.MaxStay+1, err)
	}
}

func TestAPartyCannotWriteUnderAnothersID(t *testing.T) {
	f := start(t, 1)
	second := report.Report{Call: "c1", Party: "nurse", Started: time.Now()}.Next()
	must(t, f.Submit(t.Context(), f.addr, f.token("nurse", 0), second))
	if own := (report.Report{Call: "c1", Party: "nurse.2", Started: time.Now()}); report.CheckName("party", own.Party) == nil && own.ID() == second.ID() {
		t.Errorf("nurse has written %s, and nurse.2 gets: %v", own.ID(), f.Submit(t.Context(), f.addr, f.token("nurse.2", 0), own))
	}
}

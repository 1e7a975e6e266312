package webhook

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/need"
)

const secret = "whsec_c2VjcmV0"

// A rig is a receiver, and a store of numbered reports.
type rig struct {
	*testing.T
	config Config
	// receiver is called directly, and not over the network, if direct is set.
	receiver http.Handler
	direct   bool
	// reportRoom, if set, stands in for reportsSpooled.
	reportRoom int64

	mu      sync.Mutex
	refuse  func(backend.Event) bool
	got     map[string]int // by party
	reports int
}

func newRig(t *testing.T, refuse func(backend.Event) bool) *rig {
	t.Parallel()
	r := &rig{T: t, refuse: refuse, got: map[string]int{}}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		e, err := backend.WebhookSecret(secret).Read(req)
		r.mu.Lock()
		defer r.mu.Unlock()
		if err != nil || r.refuse != nil && r.refuse(e) {
			w.WriteHeader(http.StatusInternalServerError)
		} else {
			r.got[e.Data.Party]++
		}
	}))
	t.Cleanup(receiver.Close)
	r.receiver = receiver.Config.Handler
	r.config = Config{URL: receiver.URL, Secret: secret, Dir: t.TempDir(), Date: time.Now, Log: slog.New(slog.DiscardHandler),
		Elsewhere: func(context.Context, []string) []string { return nil }, NoteUntold: func(archive.Position) {}}
	return r
}

func (r *rig) RoundTrip(req *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	r.receiver.ServeHTTP(answer, req)
	return answer.Result(), nil
}

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *rig) page(_ context.Context, after archive.Position) (p archive.Page, _ error) {
	r.locked(func() { p.Last = archive.Position(r.reports) })
	for n := after + 1; n <= p.Last && len(p.Records) < 100; n++ {
		p.Records = append(p.Records, archive.Record{Position: n, Stored: time.Now().UnixMilli(), ID: fmt.Sprint("c/", n), Body: fmt.Appendf(nil, `{"call":"c","party":"reporter-%d"}`, n)})
	}
	return p, nil
}

func (r *rig) start() (_ *Sender, stop func()) {
	s, err := Open(r.config)
	if err != nil {
		r.Fatal(err)
	} else if r.direct {
		s.client.Transport = r
	}
	s.reportRoom = cmp.Or(r.reportRoom, s.reportRoom)
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx, r.page) })
	r.Cleanup(running.Wait)
	return s, func() { cancel(); running.Wait() }
}

func (r *rig) until(what string, done func() bool) {
	r.Helper()
	for deadline, ok := time.Now().Add(time.Minute), false; !ok; time.Sleep(10 * time.Millisecond) {
		if r.locked(func() { ok = done() }); time.Now().After(deadline) {
			r.Fatalf("waited in vain for %s", what)
		}
	}
}

func tell(s *Sender, name string, count int) {
	for n := range count {
		s.Tell(NewEvent(backend.PartyJoined, time.Now(), backend.EventData{Call: "c", Party: fmt.Sprint(name, n)}))
	}
}

func TestEventsOutlastADeadReceiverAndARestart(t *testing.T) {
	r := newRig(t, func(backend.Event) bool { return true })
	r.reports = 250
	s, stop := r.start()
	tell(s, "early", 500)
	r.until("a failure", func() bool { return s.Failed.Load() > 0 })
	tell(s, "late", 500)
	stop()
	r.locked(func() { r.refuse, r.reports = nil, r.reports+2*lookBack })
	s, _ = r.start()
	r.until("every event, and an empty spool", func() bool { return len(r.got) == 1000+r.reports && s.Waiting() == 0 })
}

func TestEventsThatAreAlwaysRefusedHoldUpNoOthers(t *testing.T) {
	need.TimeOrCI(t)
	r := newRig(t, func(e backend.Event) bool { return e.Data.Party[0] == 'b' })
	s, _ := r.start()
	tell(s, "bad", parallel+10)
	tell(s, "good", 200)
	r.until("the good ones", func() bool { return len(r.got) == 200 })
	r.locked(func() { r.refuse = nil })
	r.until("the rest", func() bool { return len(r.got) == 200+parallel+10 })
}

func TestWhatAnotherCoordinatorDeliveredIsNotSentAgain(t *testing.T) {
	r := newRig(t, nil)
	first, _ := r.start()
	tell(first, "p", 10)
	r.until("the first's", func() bool { return len(r.got) == 10 && first.Waiting() == 0 })
	r.config.Dir, r.config.Elsewhere = t.TempDir(), func(_ context.Context, ids []string) []string { return first.Known(ids) }
	second, _ := r.start()
	tell(second, "p", 11)
	r.until("the second's", func() bool { return len(r.got) == 11 && second.Waiting() == 0 })
	if n := second.Delivered.Load(); n != 1 {
		t.Errorf("it sent %d", n)
	}
}

func TestAReturnIsNoRepeatOfTheFirstJoin(t *testing.T) {
	first := backend.EventData{Call: "c", Party: "p", Stay: "1"}
	again := first
	if again.Returns++; NewEvent(backend.PartyJoined, time.Time{}, first).ID == NewEvent(backend.PartyJoined, time.Time{}, again).ID {
		t.Error("they have one id")
	}
}

func TestEventsThatAreAlwaysRefusedHoldUpNoOtherOfTheirType(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "E23")
	r := newRig(t, func(e backend.Event) bool { return e.Data.Call == "refused" })
	s, err := Open(r.config)
	if err != nil {
		t.Fatal(err)
	}
	s.client.Transport = r
	var events []event
	for n := range 4 * parallel {
		events = append(events, event{Event: NewEvent(backend.PartyJoined, time.Now(), backend.EventData{Call: "refused", Party: fmt.Sprint(n)})})
	}
	events = append(events, event{Event: NewEvent(backend.PartyJoined, time.Now(), backend.EventData{Call: "taken", Party: "p"})})
	if err := s.spool.add(events, time.Now(), 0); err != nil {
		t.Fatal(err)
	}
	if taken, _ := s.round(t.Context(), s.spool.due(time.Now(), roundBytes)); taken != 1 {
		t.Error("a join that the receiver would take was put off untried")
	}
}

// A backend whose handler for reports is broken must still hear of joins, however many reports wait.
func TestATypeThatIsAlwaysRefusedHoldsUpNoOther(t *testing.T) {
	need.TimeOrCI(t)
	r := newRig(t, func(e backend.Event) bool { return e.Type == backend.ReportStored })
	s, err := Open(r.config)
	if err != nil {
		t.Fatal(err)
	}
	s.client.Transport = r
	spool := func(kind string, count, tries int) {
		var events []event
		for n := range count {
			events = append(events, event{Event: NewEvent(kind, time.Now(), backend.EventData{Call: "c", Party: fmt.Sprint(n)})})
		}
		if err := s.spool.add(events, time.Now(), tries); err != nil {
			t.Fatal(err)
		}
	}
	spool(backend.ReportStored, 10_000, 1)
	spool(backend.ReportStored, 2*parallel, 0)
	spool(backend.PartyJoined, 10, 0)
	if taken, _ := s.round(t.Context(), s.spool.due(time.Now(), roundBytes)); taken != 10 {
		t.Errorf("the next round delivered %d of 10 joins", taken)
	}
}

package webhooks

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
)

const secret = "whsec_c2VjcmV0"

// A rig is a roster, a store and a receiver, in virtual time.
type rig struct {
	*testing.T
	config Config

	mu sync.Mutex
	// answer gives the receiver's status, and may take its time. Without it, every event is taken.
	answer func(backend.Event, http.Header) int
	// got counts the events that were taken, by party, and tries all requests.
	got   map[string]int
	tries int
	// strayed counts the requests to a wrong receiver.
	strayed int
	// The outbox drops events as the roster's does. term is 0 while nobody leads.
	events     []roster.Event
	last, term uint64
	delivered  roster.Delivered
	store      archive.Summary
	stored     int64
	skew       time.Duration
	// lost are the notices that were taken, and unreadable the reports whose file is missing.
	lost       []backend.EventData
	unreadable span
	// nodes are the coordinators that are up, and leads is the one that does in term.
	nodes [3]*Sender
	leads int
	// cutOff are those that cannot reach the receiver.
	cutOff []int
}

func simulate(t *testing.T, test func(*rig)) {
	t.Parallel()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, got: map[string]int{}, term: 1, store: archive.Summary{Cluster: 7}, stored: time.Now().UnixMilli()}
		r.config = Config{URL: "http://backend.test", Secret: secret, Outbox: r, Reports: r.page, Dir: dir, Log: slog.New(slog.DiscardHandler)}
		r.config.Retention, r.config.Coordinators, r.config.Ask = 30*24*time.Hour, 1, r.ask
		r.config.HasRoom = func() bool { return true }
		r.config.NoteUntold = func(p archive.Position) { r.locked(func() { r.store.Untold = max(r.store.Untold, p) }) }
		r.config.Dates = func() consensus.Dates {
			now := time.Now().Add(r.skew)
			return consensus.Dates{Now: time.Now(), Earliest: now, Latest: now}
		}
		test(r)
	})
}

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *rig) start() (_ *Sender, stop func()) { return r.startWith(r.config) }

// node returns the settings of one of three coordinators, with an empty disk.
func (r *rig) node(id int) Config {
	c := r.config
	c.ID, c.Coordinators, c.Dir, c.Outbox = id, len(r.nodes), r.TempDir(), replica{r, id}
	return c
}

type replica struct {
	*rig
	id int
}

func (r replica) Leading() (term uint64, ok bool) {
	r.locked(func() { term, ok = r.term, r.leads == r.id })
	return term, ok
}

func (r *rig) ask(ctx context.Context, id int, q Question) (Answer, error) {
	var s *Sender
	if r.locked(func() { s = r.nodes[id] }); s == nil {
		return Answer{}, errors.New("it is down")
	}
	return s.Answer(ctx, q)
}

// smallOutbox is as many events as the outbox holds in the tests that have it overflow.
const smallOutbox = 400

// flood adds joins and leaves for some seconds, and has the outbox drop the oldest as the roster's does.
func (r *rig) flood(seconds int) (count int) {
	for range seconds {
		r.tell("in", smallOutbox/8, "")
		r.tell("out", smallOutbox/8, roster.HungUp)
		r.locked(func() { r.events = r.events[max(len(r.events)-smallOutbox, 0):] })
		time.Sleep(time.Second)
	}
	return seconds * smallOutbox / 4
}

// hasLost requires a notice that spans two dates.
func (r *rig) hasLost(from, until time.Time) {
	r.Helper()
	r.locked(func() {
		if !slices.ContainsFunc(r.lost, func(d backend.EventData) bool { return !d.From.After(from) && !d.Until.Before(until) }) {
			r.Errorf("no notice spans %v to %v: %+v", from, until, r.lost)
		}
	})
}

func (r *rig) startWith(c Config) (_ *Sender, stop func()) {
	s, err := Open(c)
	if err != nil {
		r.Fatal(err)
	}
	if s.client.Transport = r; c.Coordinators > 1 {
		s.mostKept = smallOutbox / 4
	}
	if slices.Contains(r.cutOff, c.ID) {
		s.client.Transport = roundTripper(func(*http.Request) (*http.Response, error) { return nil, errors.New("no route to host") })
	}
	r.locked(func() { r.nodes[c.ID] = s })
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	r.Cleanup(running.Wait)
	return s, func() { cancel(); running.Wait(); r.locked(func() { r.nodes[c.ID] = nil }) }
}

// hang is an answer that never comes.
const hang = 0

func (r *rig) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Host == "staging.test" {
		r.locked(func() { r.strayed++ })
		return httptest.NewRecorder().Result(), nil
	} else if req.URL.Host != "backend.test" {
		return nil, errors.New("no route to host")
	}
	e, err := backend.WebhookSecret(secret).Read(req)
	if err != nil {
		r.Error(err)
	}
	w, answer := httptest.NewRecorder(), func(backend.Event, http.Header) int { return http.StatusOK }
	r.locked(func() {
		if r.tries++; r.answer != nil {
			answer = r.answer
		}
	})
	switch w.Code = answer(e, w.Header()); w.Code {
	case hang:
		<-req.Context().Done()
		return nil, req.Context().Err()
	case http.StatusOK:
		r.locked(func() {
			if e.Type == backend.EventsLost {
				r.lost = append(r.lost, e.Data)
			} else {
				r.got[e.Data.Party]++
			}
		})
	}
	return w.Result(), nil
}

// refuse has the receiver give some events a status, and take the rest.
func (r *rig) refuse(status int, which func(backend.Event) bool) {
	r.locked(func() {
		r.answer = func(e backend.Event, _ http.Header) int {
			if which(e) {
				return status
			}
			return http.StatusOK
		}
	})
}

func all(backend.Event) bool { return true }

func (r *rig) recover() { r.locked(func() { r.answer = nil }) }

// tell adds joins, or leaves if there is a reason.
func (r *rig) tell(name string, count int, left roster.Reason) {
	r.locked(func() {
		for range count {
			r.last++
			r.events = append(r.events, roster.Event{Position: r.last, At: time.Duration(time.Now().UnixNano()), Call: name, Party: fmt.Sprint(name, r.last), Left: left})
		}
	})
}

func (r *rig) file(count int) { r.locked(func() { r.store.Last += archive.Position(count) }) }

// hasGot requires that so many different events have been taken after some time.
func (r *rig) hasGot(want int, after time.Duration) {
	r.Helper()
	time.Sleep(after)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.got) != want {
		r.Fatalf("%d events were taken, and not %d", len(r.got), want)
	}
}

// isAtRest requires that nothing is kept or tried any more, and that so many events at most were taken twice.
func (r *rig) isAtRest(repeats int) {
	r.Helper()
	time.Sleep(time.Second)
	var tries int
	r.locked(func() { tries = r.tries })
	time.Sleep(2 * lastRetry)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range r.got {
		repeats -= n - 1
	}
	if repeats < 0 || r.tries > tries {
		r.Errorf("%d repeats too many, and %d more tries", -repeats, r.tries-tries)
	}
	if len(r.events) > 0 || r.store.Untold != r.store.Last+1 {
		r.Errorf("the outbox keeps %d, and report %d of %d is untold", len(r.events), r.store.Untold, r.store.Last)
	}
}

func (r *rig) Events(after uint64, most int) (events []roster.Event) {
	r.locked(func() {
		events = r.events[len(r.events)-min(int(r.last-min(after, r.last)), len(r.events)):]
	})
	return events[:min(most, len(events))]
}

func (r *rig) Webhooks() (upTo uint64, progress []byte) {
	r.locked(func() { upTo, progress = r.delivered.UpTo, r.delivered.Progress })
	return upTo, progress
}

func (r *rig) Leading() (term uint64, ok bool) {
	r.locked(func() { term = r.term })
	return term, term > 0
}

func (r *rig) ProposeInTerm(_ context.Context, term uint64, e roster.Entry) error {
	if now, _ := r.Leading(); now != term {
		return errors.New("deposed")
	} else if len(e.Delivered.Progress) > 64<<10 {
		r.Errorf("an entry of %d bytes", len(e.Delivered.Progress))
	}
	r.locked(func() {
		r.delivered = *e.Delivered
		if rest := r.events; len(rest) > 0 && rest[0].Position <= r.delivered.UpTo {
			r.events = rest[r.delivered.UpTo-rest[0].Position+1:]
		}
	})
	return nil
}

func (r *rig) page(_ context.Context, after archive.Position) (p archive.Page, _ error) {
	var bad span
	if r.locked(func() { p.Summary, bad = r.store, r.unreadable }); (spans{bad}).has(uint64(after) + 1) {
		return archive.Page{}, reports.Unreadable{Cluster: p.Cluster, UpTo: archive.Position(bad[1])}
	}
	for n := max(after, p.Expired) + 1; n <= p.Last && len(p.Records) < 100; n++ {
		p.Records = append(p.Records, archive.Record{Position: n, Stored: r.stored, ID: fmt.Sprint("c/", n), Body: fmt.Appendf(nil, `{"call":"c","party":"reporter-%d-%d"}`, p.Cluster, n)})
	}
	return p, nil
}

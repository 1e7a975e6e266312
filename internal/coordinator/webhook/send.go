package webhook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// parallel requests carry 3,000 events a second to a receiver that takes 20 ms.
	parallel = 64
	// roundBytes is how much is read from the spool at a time.
	roundBytes = 512 << 10
	// answerPatience is how long the receiver has to answer.
	answerPatience = 10 * time.Second
	// What was not taken waits from firstRetry, doubling, up to lastRetry. Newer events go on meanwhile.
	firstRetry, lastRetry = time.Second, time.Minute
	// giveUpAfter outlasts a long weekend.
	giveUpAfter = 7 * 24 * time.Hour
)

func newClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = parallel
	return &http.Client{
		Transport: transport, Timeout: answerPatience,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

func (s *Sender) send(ctx context.Context) {
	var complained time.Time
	for pause := time.Duration(0); wait.For(ctx, pause); {
		batches := s.spool.due(time.Now(), roundBytes)
		if pause = saveEvery / 2; len(batches) == 0 {
			continue
		}
		taken, err := s.round(ctx, batches)
		if s.failing.Store(err != nil); taken > 0 || err == nil {
			pause = 0
		} else {
			pause = firstRetry // a dead receiver gets one round a second, however much waits
		}
		if err != nil && ctx.Err() == nil && time.Since(complained) > lastRetry {
			complained = time.Now()
			s.config.Log.Warn("a webhook was not taken, and will be sent again", "waiting_bytes", s.Waiting(), "err", err)
		}
	}
}

// round tries some batches once, and puts what is left of them at the spool's end.
func (s *Sender) round(ctx context.Context, batches []*batch) (taken int, _ error) {
	var events []event
	tries := batches[0].tries
	for _, b := range batches {
		some, err := s.spool.read(b)
		if err != nil {
			s.Dropped.Add(1)
			s.damaged.Store(true)
			s.config.Log.Error("dropping webhooks that cannot be read, which the other coordinators still have", "file", b.name, "err", err)
		}
		events, tries = append(events, some...), min(tries, b.tries)
	}
	events = s.owed(ctx, events)
	left, err := s.postAll(ctx, events)
	due := time.Now().Add(min(firstRetry<<min(tries, 10), lastRetry) + s.config.Delay)
	if saveErr := s.spool.add(left, due, tries+1); saveErr != nil {
		for _, b := range batches {
			b.due = due
		}
		return 0, saveErr
	}
	s.spool.remove(batches)
	return len(events) - len(left), err
}

// owed leaves out what has been delivered, by any coordinator, and what is too old.
func (s *Sender) owed(ctx context.Context, events []event) []event {
	ids := make([]string, len(events))
	for i, e := range events {
		ids[i] = e.ID
	}
	skip := map[string]bool{}
	for _, id := range slices.Concat(s.Known(ids), s.config.Elsewhere(ctx, ids)) {
		skip[id] = true
	}
	date := s.config.Date()
	return slices.DeleteFunc(events, func(e event) bool {
		if !skip[e.ID] && min(date.Sub(e.Timestamp), date.Sub(time.Unix(e.Told, 0))) > giveUpAfter {
			s.Dropped.Add(1)
		} else if !skip[e.ID] {
			return false
		}
		s.finish(e)
		return true
	})
}

// finish notes that an event need not be sent, so that it is not copied back from another coordinator.
func (s *Sender) finish(e event) {
	s.done.add(e.ID)
	s.held.remove(e)
}

// postAll takes each type by itself, since a receiver has a handler for each, and one of them may be broken.
func (s *Sender) postAll(ctx context.Context, events []event) (left []event, last error) {
	byType := map[string][]event{}
	for _, e := range events {
		byType[e.Type] = append(byType[e.Type], e)
	}
	for _, kind := range slices.Sorted(maps.Keys(byType)) {
		some, err := s.postUntilDead(ctx, byType[kind])
		left, last = append(left, some...), cmp.Or(err, last)
	}
	return left, last
}

// postUntilDead stops early if the receiver seems dead. It returns the events that it
// did not try and then those that failed, so that a few bad ones cannot hide the rest.
func (s *Sender) postUntilDead(ctx context.Context, events []event) (left []event, last error) {
	var mu sync.Mutex
	var workers sync.WaitGroup
	var failed []event
	var next atomic.Int64
	for range min(parallel, len(events)) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(events)); i = next.Add(1) - 1 {
				if err := s.post(ctx, events[i].Event); err != nil {
					s.Failed.Add(1)
					mu.Lock()
					defer mu.Unlock()
					failed, last = append(failed, events[i]), err
					return
				}
				s.Delivered.Add(1)
				s.finish(events[i])
			}
		})
	}
	workers.Wait()
	return slices.Concat(events[min(int(next.Load()), len(events)):], failed), last
}

func (s *Sender) post(ctx context.Context, e backend.Event) error {
	body, err := json.Marshal(e)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, s.config.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	s.config.Secret.Sign(req.Header, e.ID, time.Now(), body) // Open has tried the secret
	resp, err := s.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	io.CopyN(io.Discard, resp.Body, 4<<10) // so that the connection can be used again
	if resp.StatusCode/100 != 2 {
		return errors.New(resp.Status)
	}
	return nil
}

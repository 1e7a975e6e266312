package webhooks

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/redial"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// answerPatience is the most that Standard Webhooks advises.
	answerPatience = 30 * time.Second
	// mostQuiet bounds a Retry-After, so that one mistake does not outlast the outbox.
	mostQuiet = 10 * time.Minute
	// An HTTP/2 connection that is silent for pingAfter is pinged, and closed after as long again. A request's timeout would leave it in use.
	pingAfter = 10 * time.Second
	// Once every request has failed for detourAfter, one refused event in each detourEvery is tried through another coordinator.
	detourAfter, detourEvery = 2 * time.Second, time.Second
)

func newClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, 3*newAtOnce
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
	return &http.Client{
		Transport: &redial.Transport{Model: transport}, Timeout: answerPatience,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// post reports whether the receiver took an event.
func (s *Sender) post(ctx context.Context, e backend.Event) bool {
	for until := s.quietUntil.Load(); until != nil && time.Now().Before(*until); until = s.quietUntil.Load() {
		if !wait.For(ctx, time.Until(*until)) {
			return false
		}
	}
	err := s.byAnyRoute(ctx, inCell(e, s.config.Cell))
	if err == nil {
		s.Delivered.Add(1)
		return true
	} else if ctx.Err() != nil {
		return false
	}
	s.Failed.Add(1)
	s.complain("a webhook was not taken, and will be sent again", err)
	return false
}

func (s *Sender) complain(what string, err error) {
	if last, ok := s.complained.LoadOrStore(what, time.Now()); !ok || time.Since(last.(time.Time)) > lastRetry && s.complained.CompareAndSwap(what, last, time.Now()) {
		s.config.Log.Warn(what, "waiting", s.Waiting(), "err", err)
	}
}

// A route is which coordinator makes the requests. The leader may be cut off from the receiver, or have the wrong settings.
type route struct {
	mu sync.Mutex
	// via made the last request that was taken, at taken. The first to fail since then began at failing.
	via            int
	taken, failing time.Time
	// These are when another coordinator, and this one in place of via, were last tried.
	detoured, returned time.Time
	detours            int
}

// first returns the one to try among those that have a receiver.
func (r *route) first(with []int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(with, r.via) {
		return r.via
	}
	return with[0]
}

// detour returns another to try after a failure, if that is due.
func (r *route) detour(began time.Time, others []int) (int, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failing.IsZero() && !began.Before(r.taken) {
		r.failing = began
	}
	if r.failing.IsZero() {
		return 0, false
	} else if len(others) == 0 || time.Since(r.failing) < detourAfter || time.Since(r.detoured) < detourEvery {
		return 0, false
	}
	r.detoured = time.Now()
	r.detours++
	return others[r.detours%len(others)], true
}

// worked reports whether it is time to try the leader's own way again, which depends on no other coordinator.
func (r *route) worked(via, own int) (tryOwn bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.via, r.taken, r.failing = via, time.Now(), time.Time{}
	if tryOwn = via != own && time.Since(r.returned) > detourAfter; tryOwn {
		r.returned = time.Now()
	}
	return tryOwn
}

// tryOwnRoute sends a copy of an event that has been taken, so that none waits if that way is still dead.
func (s *Sender) tryOwnRoute(ctx context.Context, e backend.Event) {
	if _, err := s.request(ctx, e); err == nil {
		s.route.worked(s.config.ID, s.config.ID)
	}
}

func (s *Sender) byAnyRoute(ctx context.Context, e backend.Event) error {
	with, _ := s.routes()
	if len(with) == 0 {
		return errors.New("no coordinator that has the cluster's --webhook is in reach")
	}
	ownCounts := slices.Contains(with, s.config.ID)
	for via, began := s.route.first(with), time.Now(); ; {
		a, err := s.ask(ctx, via, answerPatience+heardFor, Question{Post: &e})
		if err == nil && a.Refusal == "" {
			if s.route.worked(via, s.config.ID) && ownCounts {
				s.running.Go(func() { s.tryOwnRoute(ctx, e) })
			}
			return nil
		} else if err == nil {
			err = errors.New(a.Refusal)
		}
		if a.Pause > 0 {
			s.quietUntil.Store(new(time.Now().Add(min(a.Pause, mostQuiet))))
			return err
		}
		with = slices.DeleteFunc(with, func(id int) bool { return id == via })
		next, due := s.route.detour(began, with)
		if via = next; !due {
			return err
		}
	}
}

// request also returns how long the receiver has asked to be left alone.
func (s *Sender) request(ctx context.Context, e backend.Event) (time.Duration, error) {
	body, err := json.Marshal(e)
	if err != nil {
		return 0, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, s.config.URL, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	req.Header.Set("Content-Type", "application/json")
	s.config.Secret.Sign(req.Header, e.ID, s.config.Dates().Now, body) // Open has tried the secret
	resp, err := s.client.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	io.CopyN(io.Discard, resp.Body, 4<<10) // so that the connection can be used again
	if resp.StatusCode/100 == 2 {
		return 0, nil
	}
	return retryAfter(resp, s.config.Dates().Now), errors.New(resp.Status)
}

// withoutURL keeps a key in the receiver's address out of the log.
func withoutURL(err error) error {
	if u, ok := errors.AsType[*url.Error](err); ok {
		return u.Err
	}
	return err
}

// retryAfter returns how long a receiver that is overloaded or down has asked to be left alone.
func retryAfter(resp *http.Response, now time.Time) time.Duration {
	if resp.StatusCode != http.StatusTooManyRequests && resp.StatusCode != http.StatusServiceUnavailable {
		return 0
	}
	text := resp.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	date, _ := http.ParseTime(text) // or it is long past
	return date.Sub(now)
}

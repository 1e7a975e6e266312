package webhooks

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// answerPatience is the most that Standard Webhooks advises.
	answerPatience = 30 * time.Second
	// mostQuiet bounds a Retry-After, so that one mistake does not outlast the outbox.
	mostQuiet = 10 * time.Minute
)

func newClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, 3*newAtOnce
	return &http.Client{
		Transport: transport, Timeout: answerPatience,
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
	err := s.request(ctx, e)
	if err == nil {
		s.Delivered.Add(1)
		return true
	} else if ctx.Err() != nil {
		return false
	}
	s.Failed.Add(1)
	if last := s.complained.Load(); (last == nil || time.Since(*last) > lastRetry) && s.complained.CompareAndSwap(last, new(time.Now())) {
		s.config.Log.Warn("a webhook was not taken, and will be sent again", "waiting", s.Waiting(), "err", err)
	}
	return false
}

func (s *Sender) request(ctx context.Context, e backend.Event) error {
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
	if resp.StatusCode/100 == 2 {
		return nil
	}
	if pause := retryAfter(resp); pause > 0 {
		s.quietUntil.Store(new(time.Now().Add(min(pause, mostQuiet))))
	}
	return errors.New(resp.Status)
}

// retryAfter returns how long a receiver that is overloaded or down has asked to be left alone.
func retryAfter(resp *http.Response) time.Duration {
	if resp.StatusCode != http.StatusTooManyRequests && resp.StatusCode != http.StatusServiceUnavailable {
		return 0
	}
	text := resp.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	date, _ := http.ParseTime(text) // or it is long past
	return time.Until(date)
}

// givesUp drops a refused event that is old. In case its date is too early, it must have been refused since long ago too, in Unix seconds.
func (s *Sender) givesUp(e backend.Event, since int64) bool {
	date := s.config.Dates().Earliest
	if min(date.Sub(e.Timestamp), date.Sub(time.Unix(since, 0))) <= giveUpAfter {
		return false
	}
	s.Dropped.Add(1)
	return true
}

package coordinator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

// These are the ways in which a caller is turned away before it has made a request that could be counted.

const (
	// A relay's own words are bounded, since it may have been stolen.
	mostRelayTroubles, longestRelayTrouble = 3, 400
	// certificateRefused is the result of a handshake that the caller ended for that reason.
	certificateRefused = "certificate_refused"
)

// followCertificate does not wait for a browser to come.
func (s *server) followCertificate(ctx context.Context) {
	s.metrics.requests.WithLabelValues("handshake", certificateRefused) // so that its first rise is seen
	for due := s.public != nil; due; due = wait.For(ctx, time.Second) {
		if text := s.public.Trouble(""); text != "" {
			s.troubles.note("certificate", text)
		}
	}
}

func (s *server) noteRelayTroubles(relay string, texts []string) {
	if len(texts) > 0 {
		all := strings.Join(texts[:min(len(texts), mostRelayTroubles)], "; ")
		s.troubles.note("the word of "+relay, fmt.Sprintf("relay %q says: %.*s", relay, mostRelayTroubles*longestRelayTrouble, all))
	}
}

// A serverLog takes what package http has to say, which it tells in no other way.
type serverLog struct{ s *server }

func (l serverLog) Write(b []byte) (int, error) {
	switch line := strings.TrimSpace(string(b)); {
	case strings.HasPrefix(line, "http: Accept error"):
		cause, _, _ := strings.Cut(line, "; retrying")
		l.s.troubles.note("accepting", "it cannot take connections: "+cause)
	case strings.Contains(line, "panic serving"):
		l.s.log.Error(line)
	case strings.Contains(line, "remote error: tls:") && strings.Contains(line, "certificate"): // such as one with no chain, or for another name
		l.s.metrics.requests.WithLabelValues("handshake", certificateRefused).Inc()
		fallthrough
	default: // failed handshakes are routine on bad networks
		l.s.log.Debug(line)
	}
	return len(b), nil
}

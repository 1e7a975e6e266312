package server

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/relay"
)

func TestTheLogSaysOnceAMinuteWhyPartiesAreTurnedAway(t *testing.T) {
	var log strings.Builder
	s := &Server{config: Config{Log: slog.New(slog.NewTextHandler(&log, nil))}, relay: relay.New(0, relay.Config{Keys: []ticket.RelayKey{{}}})}
	s.relay.TurnedAway(table.OverShare, 1)
	warned := map[table.Cause]time.Duration{}
	for now := time.Hour; now < time.Hour+90*time.Second; now += time.Second {
		s.warnOfStrain(now, warned)
	}
	for _, advice := range []string{"--address-share", "--capacity"} {
		if n := strings.Count(log.String(), advice); n != 2 {
			t.Errorf("%s is named %d times in 90 s:\n%s", advice, n, &log)
		}
	}
}

package coordinator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
)

// With a short life of tokens, removals are dropped early. If the life is then made longer, only the date of the last that was dropped keeps
// their tokens out. So each checkpoint tells the store of that too, as an open stay, in case the roster is lost.

// forgettingFormat says that removals up to a second may be dropped once they are so many seconds old.
const forgettingFormat = "*forgetting/%d-%d-"

func (s *server) forgettingLines() (lines []byte) {
	var last int64
	removes := read(s.lobby, func(all *roster.State) (some bool) { last, some = all.Forgotten(); return some })
	now := s.lobby.date()
	if last != 0 {
		lines = fmt.Appendf(lines, forgettingFormat+"\n", last, max(now.Unix()-last, 0)) // a line that is new does not expire with the last
	}
	if life := s.lobby.tokenLife; life != 0 && removes {
		lines = fmt.Appendf(lines, forgettingFormat+"\n", now.Add(2*checkpointEvery).Unix(), seconds(life+pastLife))
	}
	return lines
}

// recallForgotten tells a new roster which removals the store may have dropped.
func (s *server) recallForgotten(ctx context.Context) error {
	now, last := s.lobby.date().Unix(), int64(0)
	// The founder has the earlier removals, or knows that it dropped them.
	lacksFrom := read(s.lobby, func(all *roster.State) time.Duration { return all.Missing.From })
	_, err := s.store.EachOpenStay(ctx, func(page []archive.Record) error {
		for _, open := range page {
			var upTo, age int64
			if !strings.HasPrefix(open.ID, "*") {
				continue
			} else if _, err := fmt.Sscanf(open.ID, forgettingFormat, &upTo, &age); err == nil {
				last = max(last, min(upTo, now-age))
			}
		}
		return nil
	})
	if err != nil || last <= max(seconds(lacksFrom), 0) {
		return err
	}
	return s.commit(ctx, roster.Entry{Forgotten: last})
}

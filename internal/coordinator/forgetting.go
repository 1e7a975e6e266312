package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
)

// Removals may be dropped early: by a short life of tokens, or to make room. Only the date of the last that was dropped
// then keeps out a token that lives longer. So the store is told of that too, in open stays, in case the roster is lost.

// forgottenLine is for each checkpoint.
func (s *server) forgottenLine() []byte {
	if last := cell.Read(s.cell, (*roster.State).Forgotten); last != 0 {
		return reports.ForgottenLine(last, s.cell.Date().Unix())
	}
	return nil
}

// noteForgetting comes before the store is given a removal of some second. Its line says that those up to a second may be dropped at an age.
func (s *server) noteForgetting(ctx context.Context, second int64) error {
	life := s.tokenLife
	if life == 0 || second <= s.forgetting.Load() {
		return nil
	}
	upTo := second + seconds(checkpointEvery)
	err := s.store.OpenStays(ctx, fmt.Appendf(nil, archive.ForgettingPrefix+"%d-%d-\n", upTo, seconds(life+roster.PastLife)))
	if err == nil {
		s.forgetting.Store(upTo)
	}
	return err
}

// recallForgotten tells a new roster which removals this coordinator's store may have dropped.
func (s *server) recallForgotten(ctx context.Context) error {
	now := s.cell.Date().Unix()
	// The founder has the earlier removals, or knows that it dropped them.
	lacksFrom := cell.Read(s.cell, func(all *roster.State) time.Duration { return all.Missing.From })
	last, err := s.store.Forgotten(now)
	err = errors.Join(err, s.store.EachPair(archive.ForgettingPrefix, func(upTo, age int64) {
		if dropped := min(upTo, now-age); dropped > seconds(lacksFrom) {
			last = max(last, dropped)
		}
	}))
	if err != nil || last <= 0 {
		return err
	}
	return s.cell.Commit(ctx, roster.Entry{Forgotten: last})
}

package reports

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// A doubt is why a report that the store cannot find may have been acknowledged all the same.
type doubt struct {
	why error
	// only are the reports that it is about, or nil if it may be about any.
	only archive.Hashes
	// until is the latest that one of them was stored, as far as the bucket tells.
	until int64
}

// accounts are what a node last made of the bucket. They do not change once they are published.
type accounts struct {
	doubts []doubt
	// unindexedUntil is the date of the last manifest whose file is lost with its index, and has not been given up.
	unindexedUntil int64
	// trouble is for the status.
	trouble error
	// knowsFolder is set unless the folder may be another than the one that the cluster sealed into.
	knowsFolder bool
}

var errNotCompared = errors.New("this coordinator has yet to compare the bucket's files with its own")

// unknown are the accounts of a node that has just started. It cannot tell that every disk was not put back.
func (s *Store) unknown() *accounts { return &accounts{doubts: []doubt{{why: errNotCompared}}} }

// started returns when this node did. It is reckoned back from the agreed date, since a clock is most often wrong at a start.
func (s *Store) started() int64 {
	now, _ := s.peers.Calendar.Times(s.config.Retention)
	return now - time.Since(s.memo.loaded).Milliseconds()
}

// until returns the latest that a report in doubt was stored, or 0 if the store cannot lack any.
//
// What the disks lack if they were put back was stored after the memo, and had to be SealAfter old to be sealed. So a short stop holds up no report.
func (s *Store) until(d doubt) int64 {
	if d.why != errNotCompared {
		return min(d.until, s.started())
	} else if due := s.started() - s.config.SealAfter.Milliseconds(); due+s.slack() >= s.memo.stopped {
		return due
	}
	return 0
}

// slack is for clocks that differ. By default it is more than a token may be dated ahead.
func (s *Store) slack() int64 { return s.period().Milliseconds() / 10 }

func (s *Store) lacksNothing() bool {
	a := s.accounts.Load()
	return a.unindexedUntil == 0 && !slices.ContainsFunc(a.doubts, func(d doubt) bool { return s.until(d) != 0 })
}

// mayBeSealed says why a report that the store cannot find must wait, if a file that it knows nothing of may have that id.
func (s *Store) mayBeSealed(ctx context.Context, since int64) error {
	born := max(since-s.slack(), 1)
	covers := func(d doubt) bool { return d.only == nil && born <= s.until(d) }
	a := s.accounts.Load()
	if slices.ContainsFunc(a.doubts, covers) {
		a = s.firstAccounts(ctx)
	}
	if i := slices.IndexFunc(a.doubts, covers); i >= 0 {
		return fmt.Errorf("this report may be sealed already: %w", a.doubts[i].why)
	}
	if born <= a.unindexedUntil {
		return s.unindexed()
	}
	return nil
}

func (a *accounts) add(d doubt) {
	if d.why != nil {
		a.doubts, a.trouble = append(a.doubts, d), cmp.Or(a.trouble, d.why)
	}
}

// about returns the first doubt that some hashes bear out.
func (a *accounts) about(mayHave func(archive.Hashes, string) bool, name string) error {
	for _, d := range a.doubts {
		if mayHave(d.only, name) {
			return d.why
		}
	}
	return nil
}

func anything(only archive.Hashes, _ string) bool { return only == nil }

func (s *Store) publish(a accounts) {
	if last := s.accounts.Swap(&a); a.trouble != nil && fmt.Sprint(last.trouble) != a.trouble.Error() && s.ctx.Err() == nil {
		s.config.Log.Warn("the bucket is not accounted for", "why", a.trouble.Error())
	}
	if a.trouble != errNotCompared {
		s.hasLooked()
	}
}

// publishTrouble leaves the doubts as they were.
func (s *Store) publishTrouble(err error) {
	a := *s.accounts.Load()
	a.trouble = err
	s.publish(a)
}

func (s *Store) knowsFolder() bool { return s.accounts.Load().knowsFolder }

// lacksBucket is an error if the store has sealed reports, and this node has nowhere to read them.
func (s *Store) lacksBucket() error {
	if state := s.disk.archive.State(); s.config.Bucket == nil && state.Sealed > state.Expired {
		return sealed.ErrNoBucket
	}
	return nil
}

// firstAccounts waits a little for those of a node that has just started.
func (s *Store) firstAccounts(ctx context.Context) *accounts {
	select {
	case <-s.looked.Done():
	case <-ctx.Done():
	case <-time.After(patience):
	}
	return s.accounts.Load()
}

// anyMayBeMissed says why no report can be called absent, if none can. It is asked before the search, since a report may be regained in between.
func (s *Store) anyMayBeMissed(ctx context.Context) error {
	a := s.firstAccounts(ctx)
	why := a.about(anything, "")
	if why == errNotCompared {
		why = cmp.Or(a.trouble, why)
	}
	return cmp.Or(why, s.unmerged(), s.lacksBucket(), s.unindexed())
}

// Incomplete says why a listing that has come to its end may lack reports, if it may.
func (s *Store) Incomplete(ctx context.Context) error {
	if err := cmp.Or(s.shut(), s.unmerged()); err != nil {
		return err
	}
	a := s.firstAccounts(ctx)
	if len(a.doubts) == 0 {
		return nil
	} else if a.doubts[0].why == errNotCompared {
		return cmp.Or(a.trouble, errNotCompared)
	}
	return a.doubts[0].why
}

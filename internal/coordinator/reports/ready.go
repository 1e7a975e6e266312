package reports

import (
	"errors"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

const (
	// probeEvery also keeps the log of an idle cluster moving, which its snapshots rely on.
	probeEvery = 500 * time.Millisecond
	// probeLife is how long a probe speaks for the node: less than a request's patience, so that it is never ready just after one has run out.
	probeLife = patience - probeEvery
)

// A probe is an empty request that went the way of a report, and was applied here.
type probe struct {
	ended time.Time
	err   error
}

// keepProbing opens the node at its first success, and keeps its readiness true to what a report would meet.
func (s *Store) keepProbing() {
	for pause := time.Duration(0); s.sleep(pause); {
		err := s.catchUp(s.ctx)
		s.probe.Store(&probe{time.Now(), err})
		if pause = pollEvery; err != nil {
			continue
		}
		if pause = probeEvery; s.waiting.Load() != nil {
			s.disk.log.Mended()
			s.waiting.Store(nil)
			s.config.Log.Info("report store is open", "applied", s.disk.archive.State().Applied)
		}
	}
}

// unready says why a report would not be acknowledged now, if it would not.
func (s *Store) unready() error {
	if err := s.shut(); err != nil {
		return err
	}
	if err := s.indexing.Load(); err != nil {
		return *err
	} else if !s.disk.archive.State().Searchable() {
		return archive.ErrIncomplete
	}
	if s.sheds(probeEvery) {
		return ErrBusy
	}
	last, missed := s.probe.Load(), s.missed.Load()
	if s.leader() == nobody || time.Since(last.ended) > probeLife || missed != nil && missed.After(last.ended) {
		return s.whyLate()
	}
	return last.err
}

func (s *Store) whyLate() error {
	if lost := s.loss.Load(); lost != nil {
		return *lost
	} else if s.leader() == nobody {
		return errNoLeader
	}
	return errors.New("a majority of the coordinators did not answer in time")
}

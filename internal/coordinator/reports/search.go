package reports

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// searchFor is how long a search goes on before it says how far it has got.
const searchFor = time.Second

// Search returns the next reports after a position that match a query, or none if it finds none for a while.
// One search at a time should run, since it holds whole files in memory.
func (s *Store) Search(ctx context.Context, q archive.Query, after archive.Position) (archive.Run, error) {
	if err := s.current(ctx); err != nil {
		return archive.Run{}, err
	}
	for began := time.Now(); ; {
		run, err := s.disk.archive.Search(q, after)
		if s.disk.note(err) == nil {
			err = s.searchFiles(ctx, q, &run)
		}
		if over := len(run.Records) > 0 || run.UpTo >= run.Last; err != nil || over || time.Since(began) > searchFor {
			return run, err
		}
		after = run.UpTo
	}
}

func (s *Store) searchFiles(ctx context.Context, q archive.Query, run *archive.Run) error {
	var reading errgroup.Group
	found := make([]archive.Run, len(run.Files))
	for i, f := range run.Files {
		reading.Go(func() (err error) {
			found[i].Records, found[i].UpTo, err = s.config.Bucket.Search(ctx, f, run.After, q)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		if ctx.Err() == nil {
			s.unreadable.Add(1)
		}
		return err
	}
	for i, in := range found {
		if run.Records = append(run.Records, in.Records...); in.UpTo < run.Files[i].Last || len(run.Records) > archive.GroupRows {
			run.UpTo = in.UpTo
			break
		}
	}
	return nil
}

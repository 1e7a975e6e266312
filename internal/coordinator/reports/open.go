package reports

import (
	"context"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// EachOpenStay hands over pages of the open stays, oldest first. It returns the store's history, which a restore or an accepted loss changes.
func (s *Store) EachOpenStay(ctx context.Context, take func([]archive.Record) error) (history uint64, _ error) {
	if err := s.current(ctx); err != nil {
		return 0, err
	}
	for after := archive.Position(0); ; {
		page, err := s.disk.archive.StaysAfter(after)
		if s.disk.note(err) != nil || len(page) == 0 {
			return s.disk.archive.State().Cluster, err
		}
		after = page[len(page)-1].Position
		if err := take(page); err != nil {
			return 0, err
		}
	}
}

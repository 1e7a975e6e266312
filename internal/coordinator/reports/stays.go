package reports

import (
	"context"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// OpenStays returns once a majority's disks say that some reports are to come, given their ids, a line each.
func (s *Store) OpenStays(ctx context.Context, lines []byte) error {
	if err := s.shut(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.enqueue(ctx, new(archive.Stays(lines))).err
}

// IsOpen reports whether this node takes part in the store, with or without a majority.
func (s *Store) IsOpen() bool { return s.shut() == nil }

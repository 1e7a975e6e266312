package reports

import (
	"context"
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/report"
)

// Submit returns a verdict once the report is on the disks of a majority.
// After an error, it may or may not have been stored.
func (s *Store) Submit(ctx context.Context, offered archive.Submission) (archive.Verdict, error) {
	return s.SubmitSince(ctx, offered, offered.Born)
}

// SubmitSince is Submit, given the earliest that a report with that id can have been stored.
func (s *Store) SubmitSince(ctx context.Context, offered archive.Submission, since int64) (archive.Verdict, error) {
	verdict, err := s.submit(ctx, offered, since)
	if verdict != archive.Conflict || strings.Contains(offered.ID, report.StayMark) {
		return verdict, err
	}
	// Release a965b38 went on from a conflict to the next number. Its outbox kept the report as it was, even if that had been stored.
	found, err := s.search(ctx, func() (archive.Found, error) { return s.disk.archive.FindUnder(offered.ID + ".") }, archive.CallOf(offered.ID))
	if err != nil {
		return 0, err
	} else if slices.ContainsFunc(found.Records, offered.WasNumbered) {
		return archive.Repeated, nil
	}
	return archive.Conflict, nil
}

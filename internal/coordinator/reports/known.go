package reports

import "context"

// Expects reports whether this node's disk says that a report is to come. It asks no other.
func (s *Store) Expects(id string) (bool, error) {
	if err := s.shut(); err != nil {
		return false, err
	}
	open, err := s.disk.archive.Expects(id)
	return open, s.disk.note(err)
}

// KnowsStay reports whether a stay is open or has filed, given the id of its last report.
func (s *Store) KnowsStay(ctx context.Context, id string) (bool, error) {
	if err := s.current(ctx); err != nil {
		return false, err
	}
	if open, err := s.Expects(id); open || err != nil {
		return open, err
	}
	found, err := s.find(ctx, id)
	return len(found.Records) > 0, err
}

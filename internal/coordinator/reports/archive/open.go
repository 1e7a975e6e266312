package archive

import "github.com/cockroachdb/pebble/v2"

// StaysAfter returns a page of the open stays after a number, in the order that they were opened.
func (a *Archive) StaysAfter(after Position) ([]Record, error) {
	return view(a, func(r pebble.Reader, s State) ([]Record, error) {
		found, _, err := stays(r, s, after, pageStays)
		return found, err
	})
}

package coordinator

import (
	"net/http"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/admission"
)

// The reports of a cell that has a region are read only at a coordinator in that region. Any other sends the reader there.

// keptFromHere returns the region that a cell's reports must stay in, unless this coordinator is in it.
func (s *server) keptFromHere(cell string) string {
	if m := s.cells.Map(); m != nil && m.Cells[cell].Region != m.Cells[s.cells.Cell()].Region {
		return m.Cells[cell].Region
	}
	return ""
}

// readLeg is for a request whose answer has reports in it.
func (s *server) readLeg(rank admission.Rank) leg {
	return func(w http.ResponseWriter, r *http.Request, cell string) ([]byte, func(), *refusal) {
		_, _, refused := s.bare(rank)(w, r, cell)
		if region := s.keptFromHere(cell); refused == nil && region != "" {
			urls := s.cells.Map().Cells[cell].URL
			refused = refuse(http.StatusTemporaryRedirect, client.InRegion, "the reports of cell %q stay in %s: read them there", cell, region)
			refused.Ask = urls[s.cells.forwarder.Best(cell)%len(urls)]
			w.Header().Set("Location", "https://"+refused.Ask+r.URL.RequestURI())
		}
		return nil, nil, refused
	}
}

// listingLeg lets ids and dates leave a region.
func (s *server) listingLeg(w http.ResponseWriter, r *http.Request, cell string) ([]byte, func(), *refusal) {
	if inFull(r) {
		return s.readLeg(admission.Listing)(w, r, cell)
	}
	return s.bare(admission.Listing)(w, r, cell)
}

func (s *server) backupLeg(w http.ResponseWriter, r *http.Request, cell string) ([]byte, func(), *refusal) {
	_, _, refused := s.readLeg(admission.Listing)(w, r, cell)
	if refused == nil && requestOf(r).release != nil { // it has proved who it is
		takeTime(w)
	}
	return nil, nil, refused
}

package coordinator

import (
	"net/http"
	"time"

	"github.com/harborline/harborline/internal/coordinator/cell"
)

const (
	maxPeerBytes = 16 << 20
	// peerPatience is for a question to another coordinator.
	peerPatience = 3 * time.Second
)

func (s *server) serveTestimony(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var t cell.Testimony
	if refused := readJSON(w, r, maxPeerBytes, &t); refused != nil {
		return nil, refused
	}
	answer, err := s.cell.Hear(t)
	if err != nil {
		return nil, unavailable(err)
	}
	return answer, nil
}

func (s *server) serveNotes(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	body, refused := readBody(w, r, maxPeerBytes)
	if refused != nil {
		return nil, refused
	} else if err := s.cell.TakeNotes(body); err != nil {
		return nil, malformed(err)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil, nil
}

package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/sys/wait"
)

// misfit answers a party of another protocol. A refusal is final, so one that is too new is asked to try again:
// the next coordinator may have been upgraded.
func misfit(ctx context.Context, h meet.Hello, mismatch error) (any, *refusal) {
	if m, _ := errors.AsType[meet.Mismatch](mismatch); !m.Older() {
		return nil, unavailable(fmt.Errorf("this coordinator speaks protocol %d, and needs an upgrade for a party of protocol %d", meet.Protocol, h.Protocol))
	}
	// A party that is talking would ask again at once. One that has just dialled may exit, before its waiting reports are filed.
	wait.For(ctx, cell.BareHold)
	return meet.Welcome{Answers: h.Note.Version, InTouch: h.InTouch, Refused: meet.TooOld}, nil
}

// misfitRelay keeps a relay of another protocol off the list, and tells the operator.
func (s *server) misfitRelay(id string, protocol int) *refusal {
	subject := "the protocol of " + id
	if protocol == meet.Protocol {
		s.troubles.mended(subject)
		return nil
	}
	text := fmt.Sprintf("relay %q is not used: it speaks protocol %d, and this coordinator speaks %d", id, max(protocol, 1), meet.Protocol)
	s.troubles.note(subject, text)
	s.cell.NoteMisfitRelay()
	return refuse(http.StatusConflict, string(meet.TooOld), "%s", text)
}

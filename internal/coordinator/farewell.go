package coordinator

import (
	"context"
	"errors"
	"math/bits"
	"net/http"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
)

// A coordinator that hears nobody cannot tell whether the others have stopped, or have gone on without it.
// So one of a bare majority tells the rest, as it stops, whom it has lately worked with.

// farewellPath is under reports.PeerPrefix.
const farewellPath = "farewell"

// A farewell says, for each coordinator, how long it has been Quiet in both of the Raft groups of the one that it is From.
type farewell struct {
	From  int             `json:"from"`
	Quiet []time.Duration `json:"quiet"`
	came  time.Time
}

// farewells are the last from each peer.
type farewells struct{ from sync.Map }

// vouch reports whether some peers have stopped since a time, and had worked with none but each other and this coordinator.
// If they and it are a majority, it has then had a part in every commit since.
func (all *farewells) vouch(peers uint8, own int, since time.Time) bool {
	var stopped uint8
	for _, value := range all.from.Range {
		if f := value.(farewell); f.came.After(since) && f.workedOnlyWith(peers|1<<own, since) {
			stopped |= 1 << f.From
		}
	}
	return peers&^stopped == 0
}

func (f farewell) workedOnlyWith(some uint8, since time.Time) bool {
	for id, quiet := range f.Quiet {
		if some&(1<<id) == 0 && f.came.Add(-quiet).After(since) {
			return false
		}
	}
	return true
}

// sayFarewell is for a coordinator that is stopping. It also tells its last bare majority, since one of them may just have been slow to answer.
func (s *server) sayFarewell(majority uint8) {
	if bits.OnesCount8(s.group.Answered()) > len(s.peers)/2 {
		return
	}
	f := farewell{From: s.id, Quiet: s.store.Leave()}
	for id, quiet := range s.group.Leave() {
		f.Quiet[id] = min(f.Quiet[id], quiet)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*consensus.AskTimeout)
	defer cancel()
	var telling sync.WaitGroup
	for id, addr := range s.peers {
		if (majority|s.group.Answered())&(1<<id) != 0 {
			telling.Go(func() { s.asker.AskPeer(ctx, addr, farewellPath, f, new(struct{})) }) // or that one will not pass for whole
		}
	}
	telling.Wait()
}

func (s *server) serveFarewell(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var f farewell
	if refused := readJSON(w, r, maxPeerBytes, &f); refused != nil {
		return nil, refused
	} else if len(f.Quiet) != len(s.peers) || uint(f.From) >= uint(len(s.peers)) {
		return nil, malformed(errors.New("that coordinator has other --peers"))
	}
	f.came = time.Now()
	s.farewells.from.Store(f.From, f)
	return struct{}{}, nil
}

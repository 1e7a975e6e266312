package coordinator

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
)

// If both ends of a stream crash, no ledger is left to miss them by. So every stay that is given a place
// is recorded in the store until its report comes. On its way there it waits in its coordinator's queue.

const staysFolder = "stays"

// handOnPatience outlasts the other store's own, or a slow one would be sent the same stays again and again.
const handOnPatience = 4 * time.Second

func stayID(who auth.Claims, h meet.Hello) string {
	return report.Prefix(who.Call, who.Party, who.Issued.Unix()) + report.StayName(h.Stay)
}

// recordOffer takes an offer for a stay, since its party may talk and never be heard from again.
func (s *server) recordOffer(id string, h meet.Hello) {
	if !h.Trial && !h.Left {
		s.stays.Add(id)
		s.stays.AwaitSave()
	}
}

// recordShown takes a place that is shown, whoever gave it: that coordinator may have been lost.
func (s *server) recordShown(id string, h meet.Hello) {
	if !h.Trial {
		s.stays.Add(id + archive.Shown)
	}
}

// recordWithdrawal takes a party's word that it ends with no place. Any coordinator may have offered it one, or be about to.
func (s *server) recordWithdrawal(id string, h meet.Hello) {
	if h.Left && h.Place == nil && !h.Trial {
		s.stays.Add(id + archive.Withdrawn)
	}
}

// storeStays goes through another coordinator if it must. One whose disk has failed still sets up calls.
func (s *server) storeStays(ctx context.Context, lines []byte) error {
	err := s.store.OpenStays(ctx, lines)
	if others := s.others(); err != nil && !s.store.IsOpen() && len(others) > 0 {
		ctx, cancel := context.WithTimeout(ctx, handOnPatience)
		defer cancel()
		return s.asker.AskPeer(ctx, s.peers[others[rand.N(len(others))]], "open-stays", lines, new(bool))
	}
	return err
}

func (s *server) serveOpenStays(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var lines []byte
	if refused := readJSON(w, r, maxPeerBytes, &lines); refused != nil {
		return nil, refused
	}
	if err := s.store.OpenStays(r.Context(), lines); err != nil {
		return nil, unavailable(err)
	}
	return true, nil
}

// queued are the stays of a call that are on their way to the store, and whether those are all.
type queued struct {
	Stays []string
	All   bool
}

func (s *server) serveQueued(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var call string
	if refused := readJSON(w, r, maxEntry, &call); refused != nil {
		return nil, refused
	}
	stays, all := s.stays.Waiting(call)
	return queued{stays, all}, nil
}

// askQueues needs every coordinator, since any one can set up a call alone.
func (s *server) askQueues(ctx context.Context, call string) (q queued) {
	answers := askOthers[queued](ctx, s, "queued-stays", call)
	q.Stays, q.All = s.stays.Waiting(call)
	for _, a := range answers {
		q.Stays, q.All = append(q.Stays, a.Stays...), q.All && a.All
	}
	q.All = q.All && len(answers) == len(s.peers)-1
	return q
}

// mayLackFrames reports whether some stays with no report may have talked, with nobody left to tell of it.
// One that took its place may have, if only to a stay that was lost with a disk. An offer may never have arrived, so of those it takes two.
func mayLackFrames(stays []string, reports []report.Report) bool {
	filed, parties := map[string]bool{}, map[string]bool{}
	for _, r := range reports {
		filed[r.ID()] = true
	}
	for _, open := range stays {
		switch id, kind := archive.SplitStay(open); {
		case filed[id]:
		case kind == archive.Shown:
			return true
		case kind == "" && (archive.IsTooMany(id) || !slices.Contains(stays, id+archive.Withdrawn)):
			_, party := report.Split(id)
			parties[party] = true
		}
	}
	return len(parties) > 1
}

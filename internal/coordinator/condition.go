package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/ops/overview"
)

// A condition is whether a coordinator can do its job. /readyz, the status, the gauges and a trial's Welcome all tell of it, and judge nothing themselves.
type condition struct {
	// calls is why none can be set up here now, and reports why none can be written or read.
	calls, reports error
	// storage and troubles need an operator, though the coordinator carries on, and restarting the next one is safe.
	storage  error
	troubles []string
	leader   bool
}

func (s *server) condition() condition {
	store := s.store.Status()
	// Such a leader has been replaced, and cannot learn of it until its disk works.
	sick := errors.Is(store.Err, consensus.ErrFull) || errors.Is(store.Err, consensus.ErrHung)
	troubles := s.troubles.list()
	if d := s.group.Dates(); d.Witnesses < d.Clocks {
		troubles = append(troubles, fmt.Sprintf("the coordinators' clocks differ by over a minute: this one says %s", time.Now().UTC().Format(time.RFC3339)))
	}
	if s.listener.bars() {
		troubles = append(troubles, "it turns every party away, since its connections are all in use: raise --max-connections, or find who holds them")
	}
	if s.turnsNewcomersAway() > refusingFor {
		troubles = append(troubles, "it is making new calls wait, since it has too much to do: give the coordinators more cores")
	}
	return condition{calls: s.whyNoCalls(), reports: store.Err, storage: store.Storage, troubles: troubles, leader: store.Leader && !sick}
}

func (s *server) whyNoCalls() error {
	if err := s.jam(); err != nil {
		return err
	}
	return cmp.Or(s.cell.Unfit(), undated(s.group.Dates()), s.cell.Unready(), s.hooks.Unready(), s.noSigner())
}

// harmlessGap is a little under the five minutes that a token may be early, and that a backend's own tokens last.
const harmlessGap = 4 * time.Minute

// undated fails when a dispute may hold up even fresh tokens.
func undated(d consensus.Dates) error {
	if earlier, later, _ := cell.Dispute(d); later.Sub(earlier) > harmlessGap {
		return fmt.Errorf("the clocks of the coordinators that are up differ by %v, and none outvotes another: set the wrong one", later.Sub(earlier).Round(time.Minute))
	}
	return nil
}

func (s *server) noSigner() error {
	if len(s.keys.Signers()) == 0 {
		return errors.New("no call can start, since backends.pem has no key that is not in retired.pem")
	}
	return nil
}

// unready gives both reasons if they differ in kind, since each may need its own mend.
func (c condition) unready() error {
	if c.reports != nil && c.calls != nil && !strings.HasSuffix(c.calls.Error(), c.reports.Error()) {
		return fmt.Errorf("%w; %v", c.reports, c.calls)
	}
	return cmp.Or(c.reports, c.calls)
}

// healthy says that this coordinator has joined the others since it started, and can give good tickets.
func (s *server) healthy(http.ResponseWriter, *http.Request) (any, *refusal) {
	if err := cmp.Or(s.cell.Unfit(), s.cell.Unvetted()); err != nil {
		return nil, unavailable(err)
	}
	return "ok", nil
}

// ready says that calls can be set up here now, and reports written and read.
func (s *server) ready(http.ResponseWriter, *http.Request) (any, *refusal) {
	c := s.condition()
	if s.group.Premature() { // an operator who upgrades from 833328a must go on to the next one
		c.calls = cmp.Or(s.cell.Unfit(), s.noSigner())
	}
	if err := c.unready(); err != nil {
		return nil, unavailable(err)
	}
	return "ok", nil
}

func (s *server) status(http.ResponseWriter, *http.Request) (any, *refusal) {
	c := s.condition()
	status := client.Status{
		ID: s.id, Size: len(s.peers), Ready: c.unready() == nil, Leader: c.leader,
		Relays: len(s.table()), Troubles: c.troubles, Trust: s.keys.TrustDigest(), Secrets: s.keys.Digests(),
	}
	s.describeCells(&status)
	if why := cmp.Or(c.unready(), c.storage); why != nil {
		status.Why = why.Error()
	}
	return status, nil
}

// fleet asks every coordinator, this one too, as `harborline status` does.
func (s *server) fleet(_ http.ResponseWriter, r *http.Request) (any, *refusal) {
	addrs, cells := s.everyPeer()
	return overview.Gather(r.Context(), s.asker, addrs, "", cells...), nil
}

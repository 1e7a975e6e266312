package consensus

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/link"
)

// PeerPrefix starts the paths that coordinators use among themselves.
const PeerPrefix = "/peer/"

const (
	// AskTimeout is twice what a new connection takes across an ocean. While a node is out, a restart waits only this long for it.
	AskTimeout = 750 * time.Millisecond
)

// ErrStranger refuses what comes from another history.
var ErrStranger = errors.New("that coordinator is of another cluster")

// A datedAnswer is an Answer as it crosses the network.
type datedAnswer struct {
	Answer
	Agreed time.Time `json:"agreed,omitzero"`
}

// ServeHTTP answers the other coordinators. The caller has checked that it is one of them.
func (n *Node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.unasked.Store(0)
	path := strings.TrimPrefix(r.URL.Path, PeerPrefix+n.config.Path)
	if path == "tail" {
		tail, err := n.serveTail(r.URL.RawQuery)
		link.Answer(w, tail, err)
		return
	}
	n.gatherer.Serve(w, r, func(message []byte) ([]byte, error) {
		switch {
		case path == "standing":
			n.noteStart(r.URL.RawQuery)
			return json.Marshal(datedAnswer{n.Answer(), n.Dates().agreed})
		case n.ctx.Err() != nil:
			return nil, context.Cause(n.ctx)
		case n.raft.Load() == nil:
			return nil, errors.New("not through the gate yet")
		case path == "propose":
			return n.leadFor(r.URL.RawQuery, message)
		case path == "raft" && r.URL.RawQuery != strconv.Itoa(n.config.ID):
			// Its address may have been another's, and it must not be counted twice.
			return nil, fmt.Errorf("this is coordinator %d, not %s", n.config.ID, r.URL.RawQuery)
		case path == "raft":
			return n.transport.serve(message)
		}
		return nil, fmt.Errorf("no such path as %q", path)
	})
}

// history is how a proposal names the one that it is for.
func (n *Node) history() string { return strconv.FormatUint(n.disk.Log.Standing().Cluster, 10) }

// leadFor takes a proposal from a peer, which would read another history's index as one of its own. Earlier releases name none.
func (n *Node) leadFor(history string, proposal []byte) ([]byte, error) {
	ours := func() bool { return history == "" || history == n.history() }
	if !ours() {
		return nil, ErrStranger
	}
	answer, err := n.machine.Lead(proposal, true)
	if !ours() { // a founding came between
		return nil, ErrStranger
	}
	return answer, err
}

// Peers is the asking side of ServeHTTP.
type Peers struct {
	config   Config
	Links    []*link.Link
	Dialer   *link.Dialer
	Calendar Calendar
}

// NewPeers returns links that last until ctx ends.
func NewPeers(ctx context.Context, c Config) *Peers {
	p := &Peers{config: c, Dialer: link.NewDialer(filepath.Join(c.Dir, "peers.json"))}
	for _, addr := range c.Peers {
		p.Links = append(p.Links, link.New(ctx, "https://"+addr+PeerPrefix+c.Path, c.TLS, p.Dialer))
	}
	return p
}

// askAll returns the answers that come in time, with this node's own, in the order of
// their ids. The errors are by id.
func (p *Peers) askAll(ctx context.Context, own Answer) (heard []Answer, errs []error) {
	if len(own.Members) == own.Size-1 {
		return p.askWithin(ctx, own, AskTimeout)
	}
	return p.askWithin(ctx, own, link.Timeout)
}

func (p *Peers) askWithin(ctx context.Context, own Answer, limit time.Duration) (heard []Answer, _ []error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answers, errs := make([]Answer, own.Size), make([]error, own.Size)
	var wg sync.WaitGroup
	for id := range own.Size {
		if answers[id] = own; id != own.ID {
			wg.Go(func() { answers[id], errs[id] = p.ask(ctx, id, own.Starting) })
		}
	}
	wg.Wait()
	for id, a := range answers {
		if errs[id] == nil {
			heard = append(heard, a)
		}
	}
	return heard, errs
}

// rootCause leaves out port numbers and the like, so that one trouble is logged once.
func rootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

func (p *Peers) ask(ctx context.Context, id int, starting bool) (Answer, error) {
	var a datedAnswer
	asked, question := time.Now(), "standing"
	if starting {
		question += fmt.Sprint("?", p.config.ID)
	}
	b, err := p.Links[id].Ask(ctx, question)
	if err == nil {
		err = json.Unmarshal(b, &a)
	}
	if err != nil {
		p.Calendar.miss(id)
		return a.Answer, err
	} else if !bytes.Contains(b, []byte(`"led":`)) { // which is all that tells its answer from one of 833328a's
		return a.Answer, errors.New("it runs release a965b38 or before: upgrade it")
	} else if a.ID != id || a.Size != len(p.config.Peers) {
		return a.Answer, fmt.Errorf("it says that it is number %d of %d", a.ID, a.Size)
	}
	p.Calendar.recall(a.Agreed)
	p.Calendar.Hear(id, a.Now, a.Retention, time.Since(asked))
	return a.Answer, nil
}

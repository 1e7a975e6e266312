package reports

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/link"
)

// PeerPrefix starts the paths that coordinators use among themselves.
const PeerPrefix = "/peer/"

const (
	// askTimeout is twice what a new connection takes across an ocean. While a node is out, a restart waits only this long for it.
	askTimeout = 750 * time.Millisecond
	// pagesAtOnce bounds the cores and memory that a peer's refill takes.
	pagesAtOnce = 3
	wantFormat  = "files=%d&records=%d&count=%d&removals=%d&stays=%d"
)

var errStranger = errors.New("that coordinator is of another cluster")

// ServeHTTP answers the other coordinators. The caller has checked that it is one of them.
func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.unasked.Store(0)
	path := strings.TrimPrefix(r.URL.Path, PeerPrefix)
	if path == "page" {
		page, err := s.servePage(r)
		link.Answer(w, page, err)
		return
	} else if path == "index" {
		run, err := s.serveIndex(r)
		link.Answer(w, run, err)
		return
	}
	s.gatherer.Serve(w, r, func(message []byte) ([]byte, error) {
		switch {
		case path == "standing":
			return json.Marshal(s.answer())
		case s.ctx.Err() != nil:
			return nil, context.Cause(s.ctx)
		case s.raft.Load() == nil:
			return nil, errors.New("not through the gate yet")
		case path == "propose":
			return s.servePropose(message)
		case path == "raft" && r.URL.RawQuery != strconv.Itoa(s.config.ID):
			// Its address may have been another's, and it must not be counted twice.
			return nil, fmt.Errorf("this is coordinator %d, not %s", s.config.ID, r.URL.RawQuery)
		case path == "raft":
			return s.transport.serve(message)
		}
		return nil, fmt.Errorf("no such path as %q", path)
	})
}

func (s *Store) servePage(r *http.Request) ([]byte, error) {
	var want archive.Want
	if _, err := fmt.Sscanf(r.URL.RawQuery, wantFormat, &want.Files, &want.Records, &want.Count, &want.Removals, &want.Stays); err != nil {
		return nil, err
	}
	s.paging <- struct{}{}
	defer func() { <-s.paging }()
	if s.ctx.Err() != nil || !s.disk.opened.Load() {
		return nil, errUnfit
	}
	page, err := s.disk.archive.Page(want)
	if s.disk.note(err) != nil {
		return nil, err
	}
	// The page sets the asker's goal. If a crash here took the archive back behind that, the refill
	// could end only once a leader was elected, which may need the vote of the node that refills.
	if page.Applied > s.disk.log.Dropped() {
		if err := s.disk.sync(); err != nil {
			return nil, err
		}
	}
	return page.Encode(), nil
}

// An indexWant asks for a run of a file's index. It names the cluster, since another's positions mean other reports.
type indexWant struct {
	Cluster uint64
	First   archive.Position
	From    []byte
}

func (s *Store) serveIndex(r *http.Request) ([]byte, error) {
	var want indexWant
	if err := json.Unmarshal([]byte(r.URL.Query().Get("want")), &want); err != nil {
		return nil, err
	} else if s.ctx.Err() != nil || !s.disk.opened.Load() {
		return nil, errUnfit
	} else if want.Cluster != s.disk.archive.State().Cluster {
		return nil, errStranger
	}
	run, err := s.disk.archive.IndexOf(want.First, want.From)
	if s.disk.note(err) != nil {
		return nil, err
	}
	return json.Marshal(run)
}

// servePropose takes only reports from a peer. The time, and what expires, are the leader's to say.
func (s *Store) servePropose(packed []byte) ([]byte, error) {
	// An entry that cannot be parsed would stop every node.
	if _, err := archive.ParseCommand(append(archive.Command{}.Encode(), packed...)); err != nil {
		return nil, err
	}
	outcome, err := s.commit(archive.Command{}, packed)
	if err != nil {
		return nil, err
	}
	return json.Marshal(outcome)
}

// peers is the asking side of ServeHTTP.
type peers struct {
	config   Config
	links    []*link.Link
	calendar calendar
}

func newPeers(ctx context.Context, c Config) *peers {
	p := &peers{config: c}
	for _, addr := range c.Peers {
		p.links = append(p.links, link.New(ctx, "https://"+addr+PeerPrefix, c.TLS))
	}
	return p
}

// askAll returns the answers that come in time, with this node's own, in the order of
// their ids. The error names a node that is silent and cannot be done without.
func (p *peers) askAll(ctx context.Context, own answer) (heard []answer, err error) {
	limit := link.Timeout
	if len(own.Members) == own.Size-1 {
		limit = askTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answers, errs := make([]answer, own.Size), make([]error, own.Size)
	var wg sync.WaitGroup
	for id := range own.Size {
		if answers[id] = own; id != own.ID {
			wg.Go(func() { answers[id], errs[id] = p.ask(ctx, id) })
		}
	}
	wg.Wait()
	for id, a := range answers {
		if errs[id] == nil {
			heard = append(heard, a)
		}
	}
	for id, err := range errs {
		if err != nil && needed(heard, id) && !outnumbered(heard, own.ID, id) {
			return heard, fmt.Errorf("waiting to hear from coordinator %d at %s: %w", id, p.config.Peers[id], rootCause(err))
		}
	}
	return heard, nil
}

// rootCause leaves out port numbers and the like, so that one trouble is logged once.
func rootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

func (p *peers) ask(ctx context.Context, id int) (a answer, err error) {
	asked := time.Now()
	b, err := p.links[id].Ask(ctx, "standing")
	if err == nil {
		err = json.Unmarshal(b, &a)
	}
	if err != nil {
		return a, err
	} else if a.ID != id || a.Size != len(p.config.Peers) {
		return a, fmt.Errorf("it says that it is number %d of %d", a.ID, a.Size)
	}
	p.calendar.hear(id, a.Now, a.Retention, time.Since(asked))
	return a, nil
}

func (p *peers) propose(ctx context.Context, id int, packed []byte) (o archive.Outcome, err error) {
	b, err := p.links[id].Send(ctx, "propose", packed)
	if err == nil {
		err = json.Unmarshal(b, &o)
	}
	return o, err
}

// page returns a page as it came, still packed.
func (p *peers) page(ctx context.Context, id int, w archive.Want) ([]byte, error) {
	return p.links[id].Download(ctx, fmt.Sprintf("page?"+wantFormat, w.Files, w.Records, w.Count, w.Removals, w.Stays))
}

// index returns a file's index from the first peer that has all of it, or nil.
func (p *peers) index(ctx context.Context, cluster uint64, f archive.File) []byte {
	for id, to := range p.links {
		var index []byte
		for want := (indexWant{Cluster: cluster, First: f.First}); id != p.config.ID; {
			var run archive.IndexRun
			query, _ := json.Marshal(want)
			if b, err := to.Download(ctx, "index?want="+url.QueryEscape(string(query))); err != nil || json.Unmarshal(b, &run) != nil {
				break
			} else if index, want.From = append(index, run.Lines...), run.Next; run.Next == nil {
				return index
			}
		}
	}
	return nil
}

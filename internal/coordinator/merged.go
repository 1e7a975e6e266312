package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/cellmap"
	"github.com/harborline/harborline/internal/coordinator/forward"
	"github.com/harborline/harborline/internal/coordinator/merge"
)

// A listing is of every cell, or fails. With ?cell= it is of that one, and is forwarded like a request about a call.

const (
	cellParam = "cell"
	// partPatience is for a cell's page: a wait for a slot, and a search of sealed files.
	partPatience = slotPatience + 30*time.Second
)

// acrossCells runs one for a single cell's listing, and all for any other.
func (s *server) acrossCells(one, all handler) handler {
	return func(w http.ResponseWriter, r *http.Request) (any, *refusal) {
		if several, refused := s.spansCells(r); refused != nil {
			return nil, refused
		} else if several {
			return all(w, r)
		}
		return one(w, r)
	}
}

// spansCells reports whether a request is about more than this cell.
func (s *server) spansCells(r *http.Request) (bool, *refusal) {
	if r.URL.Query().Has(cellParam) {
		return false, nil
	} else if err := s.staleMap(); err != nil {
		return false, elsewhere(err)
	}
	m := s.cells.Map()
	return m != nil && len(m.Cells) > 1, nil
}

// gather returns each cell's page, in the order of their names. own makes this cell's.
func gather[P any](s *server, r *http.Request, cells []string, own handler, query func(cell string) url.Values) ([]P, *refusal) {
	ctx, cancel := context.WithTimeout(r.Context(), partPatience)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	pages := make([]P, len(cells))
	for i, cell := range cells {
		part, values := r.Clone(ctx), query(cell)
		values.Set(cellParam, cell)
		part.URL.RawQuery, part.Form = values.Encode(), nil
		asking.Go(func() error {
			text, refused := s.pageOf(cell, part, own)
			if refused != nil {
				refused.Message = fmt.Sprintf("cell %q: %s", cell, refused.Message)
				return refused
			}
			return json.Unmarshal(text, &pages[i])
		})
	}
	err := asking.Wait()
	if refused, ok := errors.AsType[*refusal](err); ok {
		return nil, refused
	} else if err != nil {
		return nil, elsewhere(err)
	}
	return pages, nil
}

func (s *server) pageOf(cell string, r *http.Request, own handler) ([]byte, *refusal) {
	if cell == s.cells.Cell() {
		page, refused := own(nil, r)
		text, _ := page.(encoded)
		return text, refused
	}
	resp, err := s.cells.forwarder.Do(r.Context(), cell, forward.Request{Method: http.MethodGet, URI: r.URL.RequestURI(), Header: s.onBehalfOf(r)})
	if err != nil {
		return nil, elsewhere(err)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, elsewhere(err)
	} else if resp.StatusCode != http.StatusOK {
		refused := busy() // unless the body says better
		refused.Status = resp.StatusCode
		json.Unmarshal(text, refused)
		return nil, refused
	}
	return text, nil
}

func (s *server) listAllLive(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	return s.inSlot(s.limits.liveMerges, w, r, s.mergeLive)
}

func (s *server) listAllReports(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	return s.inSlot(s.limits.merges, w, r, s.mergeReports)
}

func (s *server) mergeLive(_ http.ResponseWriter, r *http.Request) (any, *refusal) {
	filter, err := liveFilterOf(r)
	if err != nil {
		return nil, malformed(err)
	}
	cells := cellmap.Names(s.cells.Map())
	pages, refused := gather[backend.LivePage](s, r, cells, s.listLive, func(string) url.Values {
		query := r.URL.Query()
		query.Set("limit", fmt.Sprint(min(filter.Limit, 2*filter.Limit/len(cells)+1))) // twice an even share. A page may be short.
		return query
	})
	if refused != nil {
		return nil, refused
	}
	return merge.Live(pages, filter.Limit), nil
}

func (s *server) mergeReports(_ http.ResponseWriter, r *http.Request) (any, *refusal) {
	m := s.cells.Map()
	after, err := merge.ParseCursor(r.FormValue("after"), m.Plain[0]) // a cell that was ever alone has all the plain names
	if err != nil {
		return nil, malformed(err)
	}
	cells := cellmap.Names(m)
	for _, cell := range cells {
		if region := s.keptFromHere(cell); region != "" && inFull(r) {
			return nil, refuse(http.StatusBadRequest, client.InRegion, "the reports of cell %q stay in %s: list each cell by itself, with ?cell=", cell, region)
		}
	}
	pages, refused := gather[client.Page](s, r, cells, s.listReports, func(cell string) url.Values {
		query := r.URL.Query()
		query.Set("after", after[cell])
		return query
	})
	if refused != nil {
		return nil, refused
	}
	byCell := map[string]client.Page{}
	for i, cell := range cells {
		byCell[cell] = pages[i]
	}
	return merge.Reports(after, byCell), nil
}

// ofOneCell keeps a backup of one cell from passing for a whole one.
func (s *server) ofOneCell(h handler) handler {
	return func(w http.ResponseWriter, r *http.Request) (any, *refusal) {
		if several, refused := s.spansCells(r); refused != nil {
			return nil, refused
		} else if several {
			return nil, malformed(fmt.Errorf("each cell has its own backup: add ?cell= with one of %q", cellmap.Names(s.cells.Map())))
		}
		return h(w, r)
	}
}

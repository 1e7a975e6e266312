package client

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

// Submit offers a report to one coordinator, once. Nil is the acknowledgement.
func (c *Client) Submit(ctx context.Context, addr, token string, r report.Report) error {
	return c.call(ctx, http.MethodPut, addr, "/v1/reports/"+r.ID(), token, r, nil)
}

// Get returns the report with an id such as "c1/tech". Like all reads, it needs an operator's token.
func (c *Client) Get(ctx context.Context, addr, token, id string) (r report.Report, err error) {
	err = c.call(ctx, http.MethodGet, addr, "/v1/reports/"+id, token, nil, &r)
	return r, err
}

// Call returns a call's reports, and whether their ledgers reconcile.
func (c *Client) Call(ctx context.Context, addr, token, call string) (r report.Call, err error) {
	err = c.call(ctx, http.MethodGet, addr, "/v1/calls/"+call, token, nil, &r)
	return r, err
}

// A Page is a part of the listing, which is in the order that reports were stored.
type Page struct {
	Reports []Listed `json:"reports"`
	// Next continues the listing, now or later. More is set if it would find something now.
	Next string `json:"next"`
	More bool   `json:"more"`
}

// A Listed is one line of the listing. It has the Report only if asked for in full.
type Listed struct {
	ID     string          `json:"id"`
	Stored time.Time       `json:"stored"`
	Report json.RawMessage `json:"report,omitempty"`
	// Next continues after this line. Only a listing of one cell has it.
	Next string `json:"next,omitempty"`
}

// Page returns the listing from its start, or from after another page's Next.
func (c *Client) Page(ctx context.Context, addr, token, after string, full bool) (p Page, err error) {
	return c.Search(ctx, addr, token, after, full, nil)
}

// Search is Page for the reports that match a filter: party, since, until and cell. A page may have none, and More.
func (c *Client) Search(ctx context.Context, addr, token, after string, full bool, filter url.Values) (p Page, err error) {
	query := url.Values{"after": {after}}
	maps.Copy(query, filter)
	if full {
		query.Set("full", "true")
	}
	err = c.call(ctx, http.MethodGet, addr, "/v1/reports?"+query.Encode(), token, nil, &p)
	// Coordinators of 833328a and before ignore the filter.
	p.Reports = slices.DeleteFunc(p.Reports, func(l Listed) bool { return !l.matches(filter) })
	return p, err
}

func (l Listed) matches(filter url.Values) bool {
	if _, party := report.Split(l.ID); party != cmp.Or(filter.Get("party"), party) {
		return false
	}
	since, _ := time.Parse(time.RFC3339, filter.Get("since"))
	until, open := time.Parse(time.RFC3339, filter.Get("until"))
	stored := l.Stored.UnixMilli()
	return stored >= since.UnixMilli() && (open != nil || stored < until.UnixMilli())
}

// List returns the id of every report, including all that were acknowledged before it began.
func (c *Client) List(ctx context.Context, addr, token string) ([]string, error) {
	ids := []string{}
	for p := (Page{More: true}); p.More; {
		var err error
		if p, err = c.Page(ctx, addr, token, p.Next, false); err != nil {
			return nil, err
		}
		for _, r := range p.Reports {
			ids = append(ids, r.ID)
		}
	}
	return ids, nil
}

// Backup copies the whole store to w, if the cluster is one cell.
func (c *Client) Backup(ctx context.Context, addr, token string, w io.Writer) error {
	return c.download(ctx, addr, "/v1/backup", token, w)
}

// BackupOf copies one cell's store to w.
func (c *Client) BackupOf(ctx context.Context, addr, token, cell string, w io.Writer) error {
	return c.download(ctx, addr, "/v1/backup?cell="+url.QueryEscape(cell), token, w)
}

func (c *Client) download(ctx context.Context, addr, path, token string, w io.Writer) error {
	body, err := c.open(ctx, http.MethodGet, addr, path, token, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(w, body)
	return err
}

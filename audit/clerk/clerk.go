// Package clerk writes and reads reports over HTTP, and records every request with its answer.
package clerk

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/harborline/audit/api"
	"github.com/harborline/harborline/audit/caller"
	"github.com/harborline/harborline/audit/diary"
)

// patience is how long a report is resubmitted, and a listing awaited. No fault lasts as long.
const patience = 90 * time.Second

// A Clerk is many clients of the report store.
type Clerk struct {
	cluster *api.Cluster
	diary   diary.Diary
	started time.Time
	pending sync.WaitGroup
	// followed is how far the listing has been followed.
	followed string
	// calls are those of the callers, as listed.
	calls map[string]bool

	mu    sync.Mutex
	made  int
	acked []string
}

// New returns a clerk that records under dir.
func New(cluster *api.Cluster, dir string) *Clerk {
	return &Clerk{cluster: cluster, calls: map[string]bool{}, diary: diary.Open(dir, "reports"), started: time.Now().UTC().Truncate(time.Second)}
}

// Work submits so many reports a second until ctx ends, while it reads old ones and follows the listing.
func (c *Clerk) Work(ctx context.Context, perSecond int) {
	c.pending.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			c.followed, _ = c.page("followed", c.anyNode(), c.followed)
		}
	})
	for next := diary.Now(); diary.SleepUntil(ctx, next); next += time.Second / time.Duration(perSecond) {
		c.Burst(1)
		c.pending.Go(c.readAnOldOne)
	}
	c.pending.Wait()
}

// Burst submits n reports at once. It may be called only during Work.
func (c *Clerk) Burst(n int) {
	for range n {
		c.mu.Lock()
		c.made++
		number := c.made
		c.mu.Unlock()
		c.pending.Go(func() { c.file(number) })
	}
}

func (c *Clerk) anyNode() int { return rand.N(len(c.cluster.Coordinators)) }

// file submits a report until it is acknowledged, and reads it back. Some are
// sent twice at once, and some race a rival that has the same id.
func (c *Clerk) file(number int) {
	call := fmt.Sprint("clerk-", number)
	switch number % 10 {
	case 0:
		c.pending.Go(func() { c.submit(call, 1) })
	case 1:
		c.pending.Go(func() { c.submit(call, 2) })
	}
	if c.submit(call, 1) {
		c.mu.Lock()
		c.acked = append(c.acked, call+"/a")
		c.mu.Unlock()
		c.read(call + "/a")
	}
}

func (c *Clerk) submit(call string, content int) (acked bool) {
	body, _ := json.Marshal(map[string]any{
		"call": call, "party": "a", "started": c.started, "seconds": content,
		"ledgers": []diary.Ledger{{From: "a", To: "b", Kind: "video", Captured: len(call) * content}},
	})
	sum, _ := api.Digest(body)
	token, first := c.cluster.Token(call, "a", time.Hour), diary.Now()
	for diary.Now() < first+patience {
		l := diary.Line{Ev: "put", Began: diary.Now(), Who: call + "/a", Sum: sum, Node: c.anyNode()}
		status, answer := c.cluster.Ask(l.Node, "PUT", "/v1/reports/"+l.Who, token, body)
		l.Status, l.RetryMs = status, retryHint(answer)
		c.diary.Add(l)
		if status == 204 || status == 409 {
			return status == 204
		}
		time.Sleep(time.Duration(max(l.RetryMs, 200+rand.N(600))) * time.Millisecond)
	}
	return false
}

func retryHint(answer []byte) int {
	var refusal struct {
		RetryAfterMs int `json:"retry_after_ms"`
	}
	json.Unmarshal(answer, &refusal)
	return refusal.RetryAfterMs
}

// readAnOldOne favours the newest, which are the ones that a rolled-back disk lacks.
func (c *Clerk) readAnOldOne() {
	c.mu.Lock()
	acked := c.acked
	c.mu.Unlock()
	if len(acked) > 0 {
		c.read(acked[len(acked)-1-rand.N(1+rand.N(len(acked)))])
	}
}

func (c *Clerk) read(id string) {
	l := diary.Line{Ev: "get", Began: diary.Now(), Who: id, Node: c.anyNode()}
	status, answer := c.cluster.Ask(l.Node, "GET", "/v1/reports/"+id, c.cluster.Operator, nil)
	if l.Status = status; status == 200 {
		l.Sum, _ = api.Digest(answer)
	} else {
		l.RetryMs = retryHint(answer)
	}
	c.diary.Add(l)
}

// page records the reports after a cursor, and an "end" if the coordinator says that there are no more.
func (c *Clerk) page(ev string, node int, after string) (next string, end bool) {
	var page struct {
		Reports []struct {
			ID     string
			Report json.RawMessage
		}
		Next string
		More bool
	}
	began := diary.Now()
	status, answer := c.cluster.Ask(node, "GET", "/v1/reports?full=true&after="+after, c.cluster.Operator, nil)
	if status != 200 || json.Unmarshal(answer, &page) != nil {
		time.Sleep(100 * time.Millisecond)
		return after, false
	}
	for _, r := range page.Reports {
		sum, _ := api.Digest(r.Report)
		c.diary.Add(diary.Line{Ev: ev, Node: node, Who: r.ID, Sum: sum})
		if call, party, _ := strings.Cut(r.ID, "/"); strings.HasPrefix(party, caller.Name(0)+"~") {
			c.calls[call] = true
		}
	}
	if !page.More {
		c.diary.Add(diary.Line{Ev: ev + " to the end", Node: node, Began: began})
	}
	return page.Next, !page.More
}

// Conclude records every coordinator's whole listing, and its account of each call that the callers made.
func (c *Clerk) Conclude() {
	for node := range c.cluster.Coordinators {
		c.diary.Add(diary.Line{Ev: "listing", Node: node})
		limit := diary.Now() + patience
		for after, end := "", false; !end && diary.Now() < limit; {
			after, end = c.page("listed", node, after)
		}
	}
	for _, call := range slices.Sorted(maps.Keys(c.calls)) {
		var account struct {
			Reconciled bool
			Accounts   []diary.Ledger
		}
		status, answer := c.cluster.Ask(c.anyNode(), "GET", "/v1/calls/"+call, c.cluster.Operator, nil)
		json.Unmarshal(answer, &account)
		c.diary.Add(diary.Line{Ev: "call", Who: call, Status: status, What: fmt.Sprint(account.Reconciled), Ledgers: account.Accounts})
	}
}

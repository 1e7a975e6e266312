package forward

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A party watches by UDP at whichever coordinators it was given, and those may be of another cell than its call.
// So each coordinator streams its removals to those of the other cells. The stream also shows them that it is alive.

const (
	// FeedPath is where a Feed is served.
	FeedPath = "/peer/cell-feed"
	// beatEvery is an eighth of the time in which a removal must take effect.
	beatEvery = 250 * time.Millisecond
	// backlogFor is as long as a removal is announced.
	backlogFor = time.Minute
)

// A beat is one line of a feed.
type beat struct {
	Cell string `json:"cell"`
	// Seq rises with each, from the date at which the coordinator started.
	Seq      int64               `json:"seq,string"`
	Ready    bool                `json:"ready"`
	Removals []meet.Notification `json:"removals,omitempty"`
}

type line struct {
	seq  int64
	at   time.Time
	text []byte
	news bool
}

// A Feed is what one coordinator tells the other cells. It does nothing until it is wanted. It is safe for concurrent use.
type Feed struct {
	cell   string
	wanted chan struct{}
	want   func()

	mu      sync.Mutex
	pending []meet.Notification
	// lines are the last one, and the recent ones with removals. next is closed when there is another.
	lines []line
	next  chan struct{}
	// followed has when a line was last sent to each cell.
	followed map[string]time.Time
}

// NewFeed takes the name of the coordinator's cell.
func NewFeed(cell string) *Feed {
	f := &Feed{cell: cell, wanted: make(chan struct{}), next: make(chan struct{}), followed: map[string]time.Time{}}
	f.want = sync.OnceFunc(func() { close(f.wanted) })
	return f
}

// Want begins the keeping of removals, for followers that have yet to ask.
func (f *Feed) Want() { f.want() }

// Followers returns the cells that have lately listened.
func (f *Feed) Followers() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.followed, func(_ string, at time.Time) bool { return time.Since(at) > firstBeatWithin })
	return slices.Collect(maps.Keys(f.followed))
}

// Add takes the notifications of a removal.
func (f *Feed) Add(some []meet.Notification) {
	select {
	case <-f.wanted:
	default:
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range some {
		f.pending = append(f.pending, meet.Notification{Seat: n.Seat, ID: n.ID, Proof: n.Proof})
	}
}

// Run makes the lines until ctx ends.
func (f *Feed) Run(ctx context.Context, ready func() bool) {
	select {
	case <-f.wanted:
	case <-ctx.Done():
	}
	for b := (beat{Cell: f.cell, Seq: time.Now().UnixNano()}); ctx.Err() == nil; b.Seq++ {
		b.Ready = ready()
		f.mu.Lock()
		b.Removals, f.pending = f.pending, nil
		f.mu.Unlock()
		text, _ := json.Marshal(b)
		f.append(line{b.Seq, time.Now(), append(text, '\n'), len(b.Removals) > 0})
		wait.For(ctx, beatEvery)
	}
}

func (f *Feed) append(l line) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lines = append(slices.DeleteFunc(f.lines, func(old line) bool { return !old.news || l.at.Sub(old.at) > backlogFor }), l)
	close(f.next)
	f.next = make(chan struct{})
}

func (f *Feed) after(seq int64, follower string) ([]line, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := len(f.lines); n > 0 && seq > f.lines[n-1].seq { // it is from an earlier run, whose date was later
		seq = 0
	}
	i, _ := slices.BinarySearchFunc(f.lines, seq+1, func(l line, seq int64) int { return cmp.Compare(l.seq, seq) })
	f.followed[follower] = time.Now()
	return slices.Clone(f.lines[i:]), f.next
}

// Stream sends the lines after the request's `after`, until its follower has gone or stopping is closed.
func (f *Feed) Stream(w http.ResponseWriter, r *http.Request, stopping <-chan struct{}) {
	f.Want()
	seq, _ := strconv.ParseInt(r.URL.Query().Get("after"), 10, 64)
	for {
		lines, next := f.after(seq, r.URL.Query().Get("from"))
		for _, l := range lines {
			w.Write(l.text) // Flush has the error
			seq = l.seq
		}
		if http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case <-next:
		case <-r.Context().Done():
			return
		case <-stopping:
			return
		}
	}
}

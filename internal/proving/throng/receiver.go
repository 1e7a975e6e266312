package throng

import (
	"net/http"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/protocol/report"
)

// A Heard is one webhook, as it first came. Its times are in Unix milliseconds.
type Heard struct {
	Type   string `json:"type"`
	Stay   uint64 `json:"stay,string"`
	Reason string `json:"reason,omitempty"`
	// Dated is the event's own time.
	Dated int64 `json:"dated"`
	Came  int64 `json:"came"`
}

// A Receiver is an application's endpoint for webhooks. It may be in another process than the parties.
type Receiver struct {
	secret backend.WebhookSecret
	takes  time.Duration

	mu    sync.Mutex
	ids   map[string]bool
	heard []Heard
}

// NewReceiver returns one that takes a while over each request.
func NewReceiver(secret string, takes time.Duration) *Receiver {
	return &Receiver{secret: backend.WebhookSecret(secret), takes: takes, ids: map[string]bool{}}
}

func (r *Receiver) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	e, err := r.secret.Read(req)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	h := Heard{Type: unique.Make(e.Type).Value(), Stay: stayOf(e.Data.Stay), Reason: e.Data.Reason, Dated: e.Timestamp.UnixMilli(), Came: time.Now().UnixMilli()}
	if e.Type == backend.ReportStored {
		h.Stay, _ = report.StayOf(e.Data.ReportID)
	}
	r.mu.Lock()
	if !r.ids[e.ID] { // a webhook may come twice
		r.ids[e.ID], r.heard = true, append(r.heard, h)
	}
	r.mu.Unlock()
	time.Sleep(r.takes)
}

// Heard returns the events so far, which must not be changed.
func (r *Receiver) Heard() []Heard {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.heard)
}

package backend

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The types of Event.
const (
	PartyJoined  = "party.joined"
	PartyLeft    = "party.left"
	ReportStored = "report.stored"
	// EventsLost says that some events may never come: they were lost with the coordinators' disks, or given up. It may be that none was.
	EventsLost = "events.lost"
)

// An Event is the body of a webhook. It may come more than once, and in any order.
type Event struct {
	// ID is the same in every copy.
	ID        string    `json:"id"`
	Type      string    `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      EventData `json:"data"`
}

// EventData says what an Event is about.
type EventData struct {
	Call  string `json:"call"`
	Party string `json:"party"`
	// Stay pairs a PartyLeft with its PartyJoined. A party that dials again begins another.
	Stay string `json:"stay,omitempty"`
	// Returns is how often the stay has come back after it was told to have left, as a device that slept may.
	// It is in the call while any PartyJoined lacks the PartyLeft with the same Stay and Returns.
	Returns int `json:"returns,omitempty"`
	// Reason is why a party left: hung_up, filed, replaced, timeout, removed, call_ended, revoked or unknown. More may be added.
	Reason string `json:"reason,omitempty"`
	// Unsure says that the coordinators may have lost the record of this, so its Timestamp is a guess and its Reason is unknown.
	// Presumed is then the reason that they saw last. A copy that is not Unsure has the truth.
	Unsure   bool   `json:"unsure,omitempty"`
	Presumed string `json:"presumed,omitempty"`
	// ReportID and Report are for ReportStored.
	ReportID string          `json:"report_id,omitempty"`
	Report   json.RawMessage `json:"report,omitempty"`
	// From, Until and Message are for EventsLost, which has no call or party and is always Unsure.
	From    time.Time `json:"from,omitzero"`
	Until   time.Time `json:"until,omitzero"`
	Message string    `json:"message,omitempty"`
	// Cell is for EventsLost too, and is the one whose calls it is about. It is empty for cell 0.
	Cell string `json:"cell,omitempty"`
}

const (
	// tolerance is how far a webhook's time may be from ours, and so how long it could be replayed.
	tolerance = 5 * time.Minute
	// maxEventBytes is twice the largest report.
	maxEventBytes = 128 << 10
)

// ErrNotSigned is returned for a webhook that the cluster did not send, or not lately.
var ErrNotSigned = errors.New("the webhook's signature is wrong or too old")

// A WebhookSecret is the line in webhook-secret.txt. It signs as standardwebhooks.com
// describes, so the libraries listed there can check a webhook in other languages.
type WebhookSecret string

// Sign sets the headers of a webhook.
func (s WebhookSecret) Sign(h http.Header, id string, now time.Time, body []byte) error {
	timestamp := strconv.FormatInt(now.Unix(), 10)
	signature, err := s.signature(id, timestamp, body)
	h.Set("Webhook-Id", id)
	h.Set("Webhook-Timestamp", timestamp)
	h.Set("Webhook-Signature", signature)
	return err
}

// Read checks a webhook, and returns its event.
func (s WebhookSecret) Read(r *http.Request) (e Event, _ error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxEventBytes))
	if err != nil {
		return e, err
	}
	timestamp := r.Header.Get("Webhook-Timestamp")
	want, err := s.signature(r.Header.Get("Webhook-Id"), timestamp, body)
	if err != nil {
		return e, err
	}
	sent, _ := strconv.ParseInt(timestamp, 10, 64) // or it is too old
	signed := slices.ContainsFunc(strings.Fields(r.Header.Get("Webhook-Signature")), func(one string) bool { return hmac.Equal([]byte(one), []byte(want)) })
	if !signed || time.Since(time.Unix(sent, 0)).Abs() > tolerance {
		return e, ErrNotSigned
	}
	err = json.Unmarshal(body, &e)
	return e, err
}

func (s WebhookSecret) signature(id, timestamp string, body []byte) (string, error) {
	text, ok := strings.CutPrefix(line(string(s)), "whsec_")
	key, err := base64.StdEncoding.DecodeString(text)
	if !ok || err != nil || len(key) == 0 {
		return "", errors.New("a webhook secret is whsec_ followed by base64")
	}
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(id + "." + timestamp + "."))
	mac.Write(body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil)), nil
}

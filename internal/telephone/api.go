package telephone

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/telephone/line"
)

const (
	// A PIN lasts usualPIN unless the backend asks otherwise, and never outlasts its token.
	usualPIN, longestPIN = 15 * time.Minute, time.Hour
	largestRequest       = 16 << 10
)

var (
	validID     = regexp.MustCompile(`^[A-Za-z0-9_.@-]{1,128}$`)
	validNumber = regexp.MustCompile(`^\+?[0-9]{1,20}$`)
	// punctuation is what people put between a number's digits.
	punctuation = strings.NewReplacer(" ", "", "-", "", ".", "", "(", "", ")", "")
)

// A Request asks for a leg: one that dials To, or with none, one that waits for a PIN.
type Request struct {
	// Token is the telephone's own join token.
	Token string `json:"token"`
	To    string `json:"to,omitempty"`
	// Keys are pressed once To has answered.
	Keys       string `json:"keys,omitempty"`
	PINSeconds int    `json:"pin_seconds,omitempty"`
}

// A refusal is an error with its HTTP status.
type refusal struct {
	status int
	error
}

func malformed(err error) *refusal { return &refusal{http.StatusBadRequest, err} }

// Handler is the backend's API. docs/telephone.md describes it.
func (g *Gateway) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /v1/legs/{id}", g.serve(g.put))
	mux.Handle("GET /v1/legs/{id}", g.serve(g.get))
	mux.Handle("DELETE /v1/legs/{id}", g.serve(g.delete))
	mux.Handle("POST /v1/legs/{id}/keys", g.serve(g.pressKeys))
	return mux
}

func (g *Gateway) serve(h func(*http.Request) (Leg, *refusal)) http.HandlerFunc {
	key := sha256.Sum256([]byte("Bearer " + g.config.Key))
	return func(w http.ResponseWriter, r *http.Request) {
		answer, refused := Leg{}, &refusal{http.StatusUnauthorized, errors.New("this needs the gateway's key as a bearer token")}
		if shown := sha256.Sum256([]byte(r.Header.Get("Authorization"))); subtle.ConstantTimeCompare(shown[:], key[:]) == 1 {
			r.Body = http.MaxBytesReader(w, r.Body, largestRequest)
			answer, refused = h(r)
		}
		w.Header().Set("Content-Type", "application/json")
		if refused != nil {
			w.WriteHeader(refused.status)
			json.NewEncoder(w).Encode(map[string]string{"error": refused.Error()})
			return
		}
		json.NewEncoder(w).Encode(answer)
	}
}

func decode(r *http.Request, into any) *refusal {
	d := json.NewDecoder(r.Body)
	d.DisallowUnknownFields() // or a mistyped "to" would make a PIN
	if err := d.Decode(into); err != nil {
		return malformed(fmt.Errorf("the body is not the JSON that this takes: %w", err))
	}
	return nil
}

// put can be repeated, and dials only once.
func (g *Gateway) put(r *http.Request) (Leg, *refusal) {
	var asked Request
	if refused := decode(r, &asked); refused != nil {
		return Leg{}, refused
	}
	l, err := g.newLeg(r.PathValue("id"), asked)
	if err != nil {
		return Leg{}, malformed(err)
	}
	now, isNew, err := g.legs.add(l, func() error {
		if !l.Expires.After(time.Now()) {
			return auth.ErrExpired
		} else if l.State == waiting {
			return nil
		}
		l.Expires = time.Time{}
		return g.startDialling(l)
	})
	if !isNew {
		l.cancel(nil)
	}
	switch {
	case err == nil:
		return now, nil
	case errors.Is(err, auth.ErrExpired):
		return Leg{}, malformed(err)
	case errors.Is(err, errTaken):
		return Leg{}, &refusal{http.StatusConflict, err}
	}
	return Leg{}, &refusal{http.StatusServiceUnavailable, err}
}

func (r Request) check(id string) error {
	switch {
	case !validID.MatchString(id):
		return errors.New("a leg's id has 1 to 128 letters, digits and - _ . @")
	case r.To != "" && !validNumber.MatchString(punctuation.Replace(r.To)):
		return fmt.Errorf("to is %.40q: give up to 20 digits, as in +15550100", r.To)
	case r.To != "" && r.PINSeconds != 0, r.To == "" && r.Keys != "":
		return errors.New("keys go with to, and pin_seconds without it")
	case r.PINSeconds < 0 || r.PINSeconds > int(longestPIN.Seconds()):
		return fmt.Errorf("pin_seconds may be at most %.0f", longestPIN.Seconds())
	}
	return line.CheckKeys(r.Keys)
}

// newLeg leaves it to the coordinators to check who signed the token.
func (g *Gateway) newLeg(id string, asked Request) (*leg, error) {
	if err := asked.check(id); err != nil {
		return nil, err
	}
	claims, err := auth.Peek(asked.Token)
	switch {
	case err != nil:
		return nil, fmt.Errorf("token: %w", err)
	case !claims.Profile.Telephone:
		return nil, errors.New(`the token needs "telephone": true, by which the others are told that this party is not sealed end to end`)
	case asked.To == "" && !g.config.takesCalls():
		return nil, errors.New("nobody could use a PIN, since this gateway takes no calls: start it with --accept")
	}
	l := &leg{Leg: Leg{ID: id, Call: claims.Call, Party: claims.Party, State: ringing, Expires: claims.Expires.UTC()}, asked: asked}
	if asked.To == "" {
		l.State = waiting
		if until := time.Now().Add(cmp.Or(time.Duration(asked.PINSeconds)*time.Second, usualPIN)); until.Before(l.Expires) {
			l.Expires = until.UTC().Round(time.Second)
		}
	}
	l.ctx, l.cancel = context.WithCancelCause(g.ctx)
	return l, nil
}

func (g *Gateway) withLeg(r *http.Request, f func(*leg)) (Leg, *refusal) {
	now, found := g.legs.with(r.PathValue("id"), f)
	if !found {
		return now, &refusal{http.StatusNotFound, errors.New("there is no such leg, or it ended over an hour ago")}
	}
	return now, nil
}

func (g *Gateway) get(r *http.Request) (Leg, *refusal) { return g.withLeg(r, func(*leg) {}) }

func (g *Gateway) delete(r *http.Request) (Leg, *refusal) {
	return g.withLeg(r, func(l *leg) {
		if l.State != ended {
			g.legs.end(l, cancelled)
		}
	})
}

func (g *Gateway) pressKeys(r *http.Request) (Leg, *refusal) {
	var asked struct {
		Keys string `json:"keys"`
	}
	if refused := decode(r, &asked); refused != nil {
		return Leg{}, refused
	} else if err := line.CheckKeys(asked.Keys); err != nil {
		return Leg{}, malformed(err)
	}
	err := errors.New("that leg is not talking")
	now, refused := g.withLeg(r, func(l *leg) {
		if l.State == talking {
			err = l.line.Dial(asked.Keys)
		}
	})
	if refused == nil && err != nil {
		refused = &refusal{http.StatusConflict, err}
	}
	return now, refused
}

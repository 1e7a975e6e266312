//go:build wasip1

package main

import (
	"encoding/json"
	"maps"
	"net/netip"
	"slices"

	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
)

// The greeter's requests are carried by src/worker/greet.js.
var (
	greeter *signalling.Greeter
	// requests are those under way, by the number that the host knows.
	requests = map[uint32]request{}
	sent     uint32
)

type request struct {
	*signalling.Request
	by *conn
}

// A conn stands for one of the browser's own, which a page can neither open nor close.
type conn struct{ coordinator int }

type browser struct{}

func (browser) Conn(coordinator int) signalling.Conn { return &conn{coordinator} }

func (c *conn) Dial() {}

func (c *conn) Send(r *signalling.Request) {
	sent++
	requests[sent] = request{r, c}
	tell("Request", map[string]any{"id": sent, "coordinator": c.coordinator, "hello": text(r.Hello), "held": r.Hello.Wait, "watch": r.Hello.Watch != 0})
}

func (c *conn) Close() {
	maps.DeleteFunc(requests, func(id uint32, r request) bool {
		if r.by == c {
			tell("Abort", id)
		}
		return r.by == c
	})
}

// text keeps a Hello from JavaScript, for which its numbers are too wide.
func text(h meet.Hello) string {
	h.Protocol = meet.Protocol
	b, _ := json.Marshal(h) // it has nothing that cannot be written
	return string(b)
}

// greet begins with the first of so many coordinators.
//
//go:wasmexport greet
func greet(_ float64, coordinators uint32) {
	greeter = signalling.New(signalling.Config{Coordinators: int(coordinators), Rand: random, Met: party.Met, Page: true})
	greeter.Prefer(0)
	greeter.SetNetworks(browser{})
}

// welcome takes the answer to a request, and reports false if it is no Welcome.
//
//go:wasmexport welcome
func welcome(now float64, id uint32) bool {
	var w meet.Welcome
	if json.Unmarshal(input, &w) != nil || w.Protocol != meet.Protocol {
		return false
	}
	if r, ok := requests[id]; ok {
		delete(requests, id)
		greeter.Answered(duration(now), r.Request, w)
	}
	w.Relays = slices.DeleteFunc(w.Relays, func(e table.Entry) bool { return e.Web == nil })
	for _, e := range w.Relays {
		if !slices.Contains(relays, e.Addr) {
			relays = append(relays, e.Addr)
		}
		tell("Relay", struct {
			Index int        `json:"index"`
			IP    string     `json:"ip"`
			IP6   netip.Addr `json:"ip6,omitzero"`
			*table.Web
		}{slices.Index(relays, e.Addr), e.Addr.Addr().String(), e.Addr6, e.Web})
	}
	party.Welcome(duration(now), w)
	return true
}

// unanswered says that a request had no Welcome, and for how many milliseconds the coordinator asked to be left alone, at least or exactly.
//
//go:wasmexport unanswered
func unanswered(now float64, id uint32, hint, comeBack float64) {
	if r, ok := requests[id]; ok {
		delete(requests, id)
		greeter.Refused(duration(now), r.Request, duration(hint), duration(comeBack))
	}
}

// withdrawal tells what to say to the coordinators if the party ends with no place.
//
//go:wasmexport withdrawal
func withdrawal(float64) { tell("Hello", text(party.Hello().Withdrawing())) }

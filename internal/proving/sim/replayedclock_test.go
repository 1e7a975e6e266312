package sim

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// The technician dials again with the same token, and later sleeps for a second, so that frames of every age wait in its socket.
const redial = `
name: replayed-clocks
duration: 12s
seed: 1
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 500, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]}
  - {id: tech, region: eu, clock: {offset: 3s}, networks: [{name: lte, up: {kbps: 500, delay: 30ms}, down: {kbps: 2000, delay: 30ms}}]}
events: [{at: %v, do: kill, target: tech}, {at: %v, do: restart, target: tech}, {at: 9s, do: pause, target: tech}, {at: 10s, do: resume, target: tech}]
`

// Someone on the path, who has no key, answers the second stay with what the relays told the first.
func TestRepliesToAnEarlierStayPlayNothingLate(t *testing.T) {
	for _, again := range []time.Duration{700 * ms, 1500 * ms, 3 * time.Second} {
		s, err := scenario.Parse("inline.yaml", fmt.Appendf(nil, redial, again-50*ms, again))
		if err != nil {
			t.Fatal(err)
		}
		w, err := New(s, Options{})
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range w.relays {
			r.port.accept = nil // it blocks TLS, which it cannot replay
		}
		type reply struct {
			from    netip.AddrPort
			counter uint32
			data    []byte
		}
		var recorded []reply
		replayed, lte := 0, w.parties[1].nics[0]
		deliver := lte.receive
		lte.receive = func(from netip.AddrPort, data []byte) {
			h, _ := wire.ParseHeader(data)
			switch relayed := slices.ContainsFunc(w.relays, func(r *relayNode) bool { return r.port.public == from }); {
			case w.Now() >= again && from == w.relays[0].port.public && (h.Type == wire.TypeAdmit || h.Type == wire.TypeRefuse):
				// Two relays that told the true time would contradict the recording.
			case !relayed || h.Type < wire.TypeKnock || h.Type > wire.TypePong:
				deliver(from, data)
			case w.Now() < again:
				recorded = append(recorded, reply{from, h.Counter, bytes.Clone(data)})
				deliver(from, data)
			default:
				for _, r := range recorded {
					if r.from == from && r.counter <= h.Counter {
						replayed++
						deliver(from, r.data)
					}
				}
			}
		}
		verdict, err := check.RunBy(check.Strict, s, w.Finish())
		if err != nil || replayed == 0 {
			t.Errorf("%d replies were replayed: %v", replayed, err)
		}
		if late := slices.DeleteFunc(verdict.Broken, func(b check.Finding) bool { return b.Name != "deadline" }); len(late) > 0 {
			t.Errorf("dialling again after %v, %d frames were late, the first: %s", again, len(late), late[0].What)
		}
	}
}

package relaybench

import (
	"context"
	"os"
	"slices"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// callsAtOnce ask together, so that a relay fills well before its first seats time out.
const callsAtOnce = 16

// environment spares a relay its budget of cores, unless the trial is of that. An older relay would refuse the flag, and ignores this.
func (r *rig) environment(command string) []string {
	if r.Fill || command != "relay" {
		return os.Environ()
	}
	return append(os.Environ(), "HARBORLINE_CAPACITY_CORES=1000000")
}

// fill seats the calls in turn. If a party is refused, all of its call leave, as they would for another relay.
func (r *rig) fill(ctx context.Context) error {
	var calls [][]*party
	for _, p := range r.seated {
		if p.lane.Slot() == 0 {
			calls = append(calls, p.call)
		}
	}
	refused := func(p *party) bool {
		return slices.ContainsFunc(p.call, func(p *party) bool { return p.refused.Load() })
	}
	for some := range slices.Chunk(calls, callsAtOnce) {
		if err := r.setUp(ctx, slices.Concat(some...), r.dialect.steps, rest); err != nil {
			return err
		}
		for _, call := range some {
			if !refused(call[0]) {
				continue
			}
			r.refused++
			for _, p := range call {
				p.post(r.control, p.request(p.room(r.control), wire.Leave{}))
			}
		}
		r.control.flush()
	}
	for _, g := range r.generators {
		g.turns = slices.DeleteFunc(g.turns, refused)
	}
	return nil
}

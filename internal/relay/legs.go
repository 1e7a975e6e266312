package relay

import (
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// Each callsPerEcho calls of a relay's capacity share echoRate bytes a second of Gauges, which is 1% of what they may send.
	callsPerEcho = 4
	echoRate     = 16_000
	// echoBurst is twice what a party spends on finding a better relay.
	echoBurst = 3 * time.Second
	// Under echoHealth a relay has begun to lose or delay media, and Gauges give way to it.
	echoHealth = 0.9
)

// echoes is a relay's budget for Gauges. It is divided among the calls by their seats, so that one which sends too many uses up only its own part.
// Each part is the time until which it is spent.
type echoes []atomic.Int64

func newEchoes(c Config) echoes {
	if !c.Features.Has(feature.Legs) {
		return nil
	}
	return make(echoes, max(c.Capacity/callsPerEcho, 1))
}

// gaugeLeg answers a Gauge with no more bytes than it had. One that is shed costs no MAC.
func (r *Relay) gaugeLeg(q request, m wire.Gauge) Drop {
	if r.echoes == nil {
		return Malformed
	}
	spent, load := &r.echoes[q.header.Seat%uint32(len(r.echoes))], r.Load()
	strained := load.Health < echoHealth || load.Calls > load.Capacity
	if strained || time.Duration(spent.Load()) > q.now+echoBurst {
		return OverRate
	}
	key, why := r.pass(q, m.Pass)
	if why != Kept {
		return why
	}
	if !r.proven(q, m.Cookie) {
		return Unproven
	}
	if was := spent.Load(); was < int64(q.now) {
		spent.CompareAndSwap(was, int64(q.now))
	}
	// A small one costs the machine as much as a large one.
	spent.Add(int64(wire.BaseDatagram * time.Second / echoRate))
	reply := wire.GaugeReply{Cookie: r.cookie(q)}
	q.reply(key, reply)
	if reply.Size = wire.EchoSize(m.Size); m.Echo && reply.Size > wire.LeastGaugeReply {
		q.reply(key, reply)
	}
	return Kept
}

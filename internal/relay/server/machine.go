package server

import (
	"cmp"
	"runtime"
	"time"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/sys/cpu"
)

// What a packet costs on cpu's reference machine, as eight of its cores near their limit. A core alone does better.
// journal/admit-by-cost.md says how to measure them again. Those of TCP are for a mix with UDP: see journal/relay-streams.md.
var (
	kernelPrices = relay.Prices{
		relay.ByKernel:    1900 * time.Nanosecond,
		relay.ByProcess:   3100 * time.Nanosecond,
		relay.ByEnvelope:  3300 * time.Nanosecond,
		relay.ByTLS:       27 * time.Microsecond,
		relay.ByWebSocket: 28 * time.Microsecond,
	}
	portablePrices = relay.Prices{
		relay.ByKernel:    5000 * time.Nanosecond,
		relay.ByProcess:   5000 * time.Nanosecond,
		relay.ByEnvelope:  7000 * time.Nanosecond,
		relay.ByTLS:       30 * time.Microsecond,
		relay.ByWebSocket: 32 * time.Microsecond,
	}
)

// budgetShare is the part of a machine that calls may book. The rest is for uneven calls and for bursts:
// past its limit a relay loses much more than the excess.
const budgetShare = 0.75

// A machine is what a relay has found that it runs on.
type machine struct {
	// cores allows for a quota, and slowness is as cpu.Slowness gives it.
	cores, slowness float64
	// inKernel is set if it forwards there.
	inKernel bool
}

func (s *Server) machine() machine {
	c := s.config
	m := machine{cores: float64(c.Cores), slowness: cpu.Slowness(), inKernel: s.kernel != nil}
	if c.Path == Plain || runtime.GOOS != "linux" {
		m.cores = min(m.cores, 1)
	}
	m.cores = min(m.cores, cmp.Or(cpu.Quota(), m.cores))
	return m
}

// fit gives the relay its prices, and a budget of cores unless it was given one.
//
// An operator who declares a capacity has said that so many typical calls fit, and may know the machine better, so the budget is at least that.
// A relay that has fallen back from the kernel's path goes by its own measure, since the declaration may have been for that path.
func (c *Config) fit(m machine) {
	if m.cores == 0 {
		return
	}
	r := &c.Relay
	if r.Prices = portablePrices; m.inKernel {
		r.Prices = kernelPrices
	}
	for way, price := range r.Prices {
		r.Prices[way] = time.Duration(float64(price) * m.slowness)
	}
	given := r.Budget.Cores
	r.Budget.Cores = cmp.Or(given, budgetShare*m.cores)
	seat := r.Seat().Cores
	carries := int(r.Budget.Cores / seat)
	c.Log.Info("measured the machine", "cores", m.cores, "slowness", m.slowness, "typical_calls", carries)
	switch {
	case carries >= r.Capacity, c.Undeclared, given > 0:
	case c.Path == "" && !m.inKernel:
		c.Log.Warn("declaring only what these cores hold without the kernel's path: to declare more, give --path portable", "capacity", carries)
	default:
		r.Budget.Cores = seat * float64(r.Capacity)
		c.Log.Warn("--capacity is more than this machine seems to carry: check it with harborline bench relay", "capacity", r.Capacity, "typical_calls", carries)
	}
}

package usage

import "time"

// Limits are the most that a party sends and receives, with all headers. 0 is no limit.
type Limits struct{ SendKbps, ReceiveKbps int }

const ( // from journal/limits.md
	// Rates are looked at every step, and averaged over memory.
	step, memory = 100 * time.Millisecond, time.Second
	// leastKbps is reserved for the answers of relays and coordinators.
	leastKbps = 12
	// Senders may be aheadBy seconds ahead of a limit. Any more, as when a queue on the way has emptied, is made up for in repayIn.
	// No more than mostDebt seconds are owed, since a sender may not be keeping the limit at all.
	aheadBy, repayIn, mostDebt = 0.3, 1.5, 5
	// unseen is the share of a limit that is kept for resends that cannot be counted: a receiver never sees the copy that was lost.
	unseen = 0.08
	// A sender that sees none of its resends, as in a page, keeps blind. See journal/bugs/limit-over-tcp.md.
	blind = 0.28
	// redialKbps is kept for the handshakes of a lane's connections, once in 10 s.
	redialKbps = 12
	// Acknowledgements are up to a tenth of what they answer, and more of the small packets in the first smallKbps.
	// With the other direction held to otherWay times what a limit has beyond that, they leave most of it.
	otherWay, smallKbps = 3, 60
	// Under thriftyKbps, a lane keeps to one connection.
	thriftyKbps = 200
)

// A reserve is the part of a limit on receiving that senders must leave alone, since it goes on what they cannot count.
type reserve struct {
	// was is as of the last step, at lookedAt.
	was      counts
	lookedAt time.Duration
	// In bytes a second: both ways by each transport, and what was received but not charged.
	udpRate, tlsRate, extraRate float64
	// debt is the bytes received ahead of the limit.
	debt float64
	// kbps moves in steps, since the other parties are told of each.
	kbps    float64
	overTCP bool
	// Thrifty is for the datagrams that are sent.
	Thrifty bool
}

// Step returns how many bytes more than its datagrams TCP has sent since the last step, if another is due. That is negative if some were dropped unsent.
func (m *Meter) Step(now time.Duration, l Limits) (extraSent int, due bool) {
	took, was := now-m.lookedAt, m.was
	if took < step {
		return 0, false
	}
	m.lookedAt, m.was = now, m.counts
	m.Thrifty = lower(lower(l.SendKbps, l.ReceiveKbps), thriftyKbps) < thriftyKbps
	follow := func(rate *float64, bytes int64) {
		*rate += min(float64(took)/float64(memory), 1) * (float64(bytes)/took.Seconds() - *rate)
	}
	received, limit := m.Total().ReceivedBytes-was.Total().ReceivedBytes, 125*float64(l.ReceiveKbps)
	follow(&m.udpRate, m.udp.both()-was.udp.both())
	follow(&m.tlsRate, m.tls.both()-was.tls.both())
	follow(&m.extraRate, received-(m.charged-was.charged))
	if m.tlsRate > m.udpRate/4 || m.tlsRate < m.udpRate/8 {
		m.overTCP = m.tlsRate > m.udpRate/4
	}
	m.debt = min(max(m.debt+float64(received)-limit*took.Seconds(), 0), mostDebt*limit)
	if kbps := (m.extraRate + max(m.debt-aheadBy*limit, 0)/repayIn) / 125; kbps > m.kbps || kbps < 0.7*m.kbps {
		m.kbps = 1.15 * kbps
	}
	return int(m.tcp.SentBytes - was.tcp.SentBytes - (m.tls.SentBytes - was.tls.SentBytes)), true
}

// Leaves returns what limits leave for senders. What TCP sends beyond the datagrams is not taken off: Step returns it, to be spent as they are.
func (m *Meter) Leaves(l Limits) Limits {
	left := Limits{l.SendKbps, l.ReceiveKbps - min(max(int(m.kbps), leastKbps), l.ReceiveKbps*3/4)}
	if !m.overTCP {
		return left
	}
	left.ReceiveKbps -= min(int(unseen*float64(l.ReceiveKbps))+redialKbps, left.ReceiveKbps/2)
	if left.SendKbps = max(left.SendKbps-redialKbps, 0); m.estimates() && m.seesResends {
		left.SendKbps -= int(unseen * float64(l.SendKbps))
	} else if m.estimates() {
		left.SendKbps -= int(blind * float64(l.SendKbps))
	}
	return Limits{lower(left.SendKbps, otherWay*max(l.ReceiveKbps-smallKbps, 0)), lower(left.ReceiveKbps, otherWay*max(l.SendKbps-smallKbps, 0))}
}

// lower returns the lower of two limits.
func lower(a, b int) int {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

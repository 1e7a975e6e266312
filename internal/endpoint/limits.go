package endpoint

import (
	"fmt"

	"github.com/harborline/harborline/internal/endpoint/body"
)

// Limits are the most that a party sends and receives, with all headers. 0 is no limit.
type Limits struct{ SendKbps, ReceiveKbps int }

// Stats count the bytes of a party's packets, with their headers.
type Stats struct{ SentBytes, ReceivedBytes int64 }

const (
	// MinLimitKbps has room for sound between two parties.
	MinLimitKbps = 100
	// Of what we receive, relaysKbps are the answers of relays and coordinators, which no sender can count.
	relaysKbps = 12
)

// Check refuses limits that could not be kept.
func (l Limits) Check() error {
	for _, kbps := range []int{l.SendKbps, l.ReceiveKbps} {
		if kbps != 0 && kbps < MinLimitKbps {
			return fmt.Errorf("a limit of %d kbit/s: want %d or more, or 0 for none", kbps, MinLimitKbps)
		}
	}
	return nil
}

// SetLimits replaces the limits.
func (e *Endpoint) SetLimits(l Limits) error {
	err := l.Check()
	if err == nil {
		e.limits = l
		e.sender.SetLimit(l.SendKbps)
	}
	return err
}

// Stats returns the bytes so far.
func (e *Endpoint) Stats() Stats { return Stats{e.sender.Sent(), e.received} }

// limitEach returns the kbit/s that each peer may send us, or 0 for no limit. They get equal parts.
func (e *Endpoint) limitEach() uint16 {
	if e.limits.ReceiveKbps == 0 {
		return 0
	}
	peers := 0
	for _, p := range e.peers {
		if p.present() {
			peers++
		}
	}
	return uint16(min((e.limits.ReceiveKbps-relaysKbps)/max(peers, 1), body.MaxLimit))
}

//go:build linux

package attack

import (
	"net"
	"time"
)

// A Site is the rig's cluster, as an attack sees it.
type Site struct {
	Coordinators, Relays []*Node
	// URL is what a party joins with, Operator is an operator's token, and Dir is a folder for outboxes.
	URL, Operator, Dir string
	// Mark is in every payload of the honest calls, and so must never be seen on the wire.
	Mark string
	// TokenSince makes a join token that expires after life, which may be negative. It says when the visit began, unless that is zero.
	TokenSince func(call, party string, life time.Duration, since time.Time) string
	// Ask makes one request of one coordinator. The status is 0 if no whole answer came.
	Ask func(node int, method, path, token string, body []byte) (status int, answer []byte)
	// Target starts a relay that is in no table, on the path "kernel" or "portable".
	Target  func(path string, flags ...string) *Node
	Busiest func() *Node
	// Record notes how an attack went. An error means that the product gave way.
	Record func(attack string, sent int, remark string, err error)
}

// Token makes a join token for any visit.
func (s *Site) Token(call, party string, life time.Duration) string {
	return s.TokenSince(call, party, life, time.Time{})
}

// A Node is a coordinator or a relay.
type Node struct {
	Name, Addr string
	// Sources are some addresses from which it can be reached, or none if it is on loopback.
	Sources []net.IP
	// Metrics returns none if it does not answer.
	Metrics func() map[string]float64
	// Hit does one of the rig's faults to it, and returns what undoes that.
	Hit func(fault string) (undo func())
}

var began = time.Now()

func now() time.Duration { return time.Since(began) }

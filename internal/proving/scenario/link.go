package scenario

import (
	"math"
	"time"
)

// A Link is one direction of a bottleneck with a drop-tail queue. Build one from Clean.
type Link struct {
	Source `yaml:"-"`
	Kbps   float64 `yaml:"kbps"` // ignored if there is a trace
	// TraceFile is the path as written, and Trace its contents.
	TraceFile  string        `yaml:"trace,omitempty"`
	Trace      *Trace        `yaml:"-"`
	From       time.Duration `yaml:"from,omitempty"`
	LossPct    float64       `yaml:"loss_pct,omitempty"`
	LossBurst  float64       `yaml:"loss_burst"` // mean length of a run of losses, at least 1
	Delay      time.Duration `yaml:"delay,omitempty"`
	QueueBytes int           `yaml:"queue_bytes"`
	CrossKbps  float64       `yaml:"cross_kbps,omitempty"`
	CrossTCP   Windows       `yaml:"cross_tcp,omitempty"`
	ReorderPct float64       `yaml:"reorder_pct,omitempty"`
	UDP        string        `yaml:"udp,omitempty"`

	// The rest are Harborline's additions to the format.
	Policer *Policer `yaml:"policer,omitempty"`
	// BucketBytes may leave at once after the link was idle, as with the kernel's tbf.
	BucketBytes int `yaml:"bucket_bytes,omitempty"`
	// Shared makes the access links with that name one bottleneck, as the first of them describes it.
	Shared string `yaml:"shared,omitempty"`
}

// A Policer is a token bucket before the queue, which drops what exceeds it and delays nothing.
type Policer struct {
	Kbps       float64 `yaml:"kbps"`
	BurstBytes int     `yaml:"burst_bytes"`
}

func (p *Policer) setDefaults() { p.BurstBytes = 15000 }

// Clean returns the link that `{}` means.
func Clean() Link { return Link{Kbps: 100000, LossBurst: 1, QueueBytes: 75000} }

func (l *Link) setDefaults() { *l = Clean() }

// UDPBlocked reports whether the link carries only TCP.
func (l *Link) UDPBlocked() bool { return l.UDP == "blocked" }

// Conditions are what a link does at one moment, before cross traffic and policing.
type Conditions struct {
	Kbps, LossPct float64
	Delay         time.Duration
}

// Never is when a constant link next changes.
const Never = time.Duration(math.MaxInt64)

// At returns the conditions at t, which must not be negative, and the time until which they hold.
func (l *Link) At(t time.Duration) (c Conditions, until time.Duration) {
	if l.Trace == nil {
		return Conditions{l.Kbps, l.LossPct, l.Delay}, Never
	}
	c, until = l.Trace.At(t + l.From)
	c.LossPct = min(100, c.LossPct+l.LossPct)
	c.Delay += l.Delay
	return c, until - l.From
}

// leastDelay is the link's with no queue, at its quickest.
func (l *Link) leastDelay() time.Duration {
	if l.Trace == nil {
		return l.Delay
	}
	least := Never
	for _, row := range l.Trace.Rows[:len(l.Trace.Rows)-1] {
		least = min(least, row.Delay)
	}
	return l.Delay + least
}

// Long reports whether a runner declares the network a long link, as whoever installed the dish would.
func (n *Network) Long() bool {
	up, down := n.Up.leastDelay(), n.Down.leastDelay()
	return up+down > 300*time.Millisecond && (up-down).Abs() <= 50*time.Millisecond
}

// LongDelay is the length that goes with a party's declarations: the least delay of any of their directions, or 0 if it has none.
func (p *Party) LongDelay() (least time.Duration) {
	for _, n := range p.Networks {
		if d := min(n.Up.leastDelay(), n.Down.leastDelay()); n.Long() && (least == 0 || d < least) {
			least = d
		}
	}
	return least
}

package crowd

import (
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A Follower writes down all that some calls' parties decide, send and receive, a line for each.
// A nil one writes nothing.
type Follower struct {
	Calls []string
	// To must be safe for concurrent use.
	To io.Writer
	// Name says which machine has an address.
	Name func(netip.AddrPort) string
}

var typeNames = map[wire.Type]string{
	wire.Media: "Media", wire.Feedback: "Feedback", wire.Presence: "Presence",
	wire.TypeKnock: "Knock", wire.TypeKnockReply: "KnockReply", wire.TypeProbe: "Probe", wire.TypeProbeReply: "ProbeReply",
	wire.TypePing: "Ping", wire.TypePong: "Pong", wire.TypeJoin: "Join", wire.TypeAdmit: "Admit", wire.TypeRefuse: "Refuse",
	wire.TypeLeave: "Leave", wire.TypeNotice: "Notice", wire.TypeGauge: "Gauge", wire.TypeGaugeReply: "GaugeReply",
}

func (f *Follower) line(c *Call, format string, args ...any) {
	fmt.Fprintf(f.To, "%s %.3f %s\n", c.Name(), (c.now() - c.stage.Start).Seconds(), fmt.Sprintf(format, args...))
}

func (f *Follower) packet(p *Party, way string, d wire.Datagram) {
	if f == nil {
		return
	}
	if h, err := wire.ParseHeader(d.Data); err == nil {
		f.line(p.Call, "%s %s %s %s, slot %d to %04x, number %d, %d bytes",
			p.Name(), typeNames[h.Type], way, f.Name(d.Addr), h.From.Slot(), uint16(h.To), h.Counter, len(d.Data))
	}
}

func (f *Follower) event(p *Party, e event.Event) {
	if f != nil {
		f.line(p.Call, "%s %T %+v", p.Name(), e, e)
	}
}

func (f *Follower) played(c *Call, s *stream, gap time.Duration, relay string) {
	if f == nil || gap <= freeze && relay == s.relay {
		return
	}
	for from := range wire.Slot(len(c.parties)) {
		for to := range wire.Slot(len(c.parties)) {
			if from != to && c.stream(from, to) == s {
				f.line(c, "%s plays %s through %s, after %v", PartyName(int(to)), PartyName(int(from)), relay, gap.Round(time.Millisecond))
			}
		}
	}
}

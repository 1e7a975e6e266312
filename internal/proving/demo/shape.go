package demo

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/party"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/sys/steady"
)

// inFlight is more packets than a link of the demo can hold.
const inFlight = 4096

// PlayShaped plays a party behind its access link in a scenario, and records in
// dir what that link carried. The link is modelled inside the party's own process,
// so as to need no privilege. It carries only UDP, and none to another party.
func PlayShaped(ctx context.Context, script party.Script, scenarioFile, dir string) error {
	s, err := scenario.Load(scenarioFile)
	if err != nil {
		return err
	}
	claims, err := auth.Peek(script.Token)
	if err != nil {
		return err
	}
	p := s.Party(claims.Party)
	if p == nil {
		return fmt.Errorf("%s has no party %q", scenarioFile, claims.Party)
	}
	// The parties share this file, which is safe as they all open it long before any writes.
	log, err := record.Append(dir, record.LinksFile)
	if err != nil {
		return err
	}
	n := p.Networks[0]
	up := newWay(p.ID+"/"+n.Name+"/up", n.Up, script.Start, rand.NewPCG(s.Seed, 0))
	down := newWay(p.ID+"/"+n.Name+"/down", n.Down, script.Start, rand.NewPCG(s.Seed, 1))
	script.Rig.Outbound, script.Rig.Inbound = up.offer, down.offer
	err = party.Play(ctx, script)
	up.close(log)
	down.close(log)
	return errors.Join(err, log.Close())
}

// A way is one direction of the link.
type way struct {
	name   string
	start  time.Time
	flying chan flight

	mu   sync.Mutex
	link *link.Link // nil once closed
}

type flight struct {
	lands time.Time
	land  func()
}

func newWay(name string, l scenario.Link, start time.Time, luck rand.Source) *way {
	w := &way{name: name, start: start, flying: make(chan flight, inFlight), link: link.New(link.SpecOf(l), rand.New(luck))}
	go w.deliver()
	return w
}

func (w *way) offer(d wire.Datagram, pass func(wire.Datagram)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.link == nil || d.TLS || isDirect(d.Data) {
		return
	}
	arrives, fate := w.link.Send(max(time.Since(w.start), 0), len(d.Data)+wire.IPOverhead)
	if fate != link.Delivered {
		return
	}
	d.Data = bytes.Clone(d.Data)
	select {
	case w.flying <- flight{w.start.Add(arrives), func() { pass(d) }}:
	default:
	}
}

// isDirect knows a packet for another party by its lack of a relay's MAC.
func isDirect(packet []byte) bool {
	h, err := wire.ParseHeader(packet)
	return err == nil && h.Type.Sealed() && binary.BigEndian.Uint32(packet[wire.HeaderSize-4:]) == 0
}

func (w *way) deliver() {
	alarm := steady.NewAlarm()
	defer alarm.Close()
	for f := range w.flying {
		if wait := time.Until(f.lands); wait > 0 {
			alarm.Set(wait)
			alarm.Wait()
		}
		f.land()
	}
}

func (w *way) close(log *record.Log) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for t := time.Duration(0); t < time.Since(w.start); t += time.Second {
		log.Write(record.TrueTime(w.start)+t+time.Second, w.link.At(t).Line(w.name))
	}
	w.link = nil
	close(w.flying)
}

package cell

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/sys/wait"
)

// TestimonyPath is under reports.PeerPrefix.
const TestimonyPath = "testimony"

// A Testimony and its Receipt also carry the oldest generation of the fleet key that any coordinator still has in use.
type Testimony struct {
	roster.Testimony
	OldestKey uint8 `json:"oldest_key"`
	// Room says that its coordinator is not busy.
	Room bool `json:"room,omitempty"`
}

// A Receipt answers a Testimony.
type Receipt struct {
	roster.Receipt
	OldestKey uint8 `json:"oldest_key"`
	// Room says that of any other.
	Room bool `json:"room,omitempty"`
}

// testify tells the leader what this coordinator has heard.
func (c *Cell) testify(ctx context.Context) {
	for wait.For(ctx, roster.TellEvery) {
		t, r := Testimony{OldestKey: c.keys.Generations[0].ID, Room: c.hasRoom()}, Receipt{}
		c.With(func(d *registrar.Registrar, now time.Duration) { t.Testimony = d.Testify(now) })
		var err error
		switch leader, _ := c.group.Leader(); leader {
		case consensus.Nobody:
			continue
		case c.id:
			r, err = c.Hear(t)
		default:
			asking, cancel := context.WithTimeout(ctx, testifyPatience)
			if err = c.asker.AskPeer(asking, c.peers[leader], TestimonyPath, t, &r); err == nil {
				c.vet(r.OldestKey)
			}
			cancel()
		}
		if err == nil {
			c.noteRoom(&c.spare.heard, r.Room)
			c.With(func(d *registrar.Registrar, now time.Duration) { d.Receive(now, r.Receipt) })
		}
	}
}

// Hear takes a member's testimony, if this coordinator leads.
func (c *Cell) Hear(t Testimony) (r Receipt, err error) {
	leads := false
	c.With(func(d *registrar.Registrar, now time.Duration) { r.Receipt, leads = d.Hear(now, t.Testimony) })
	if !leads {
		return r, errors.New("this coordinator does not lead the roster")
	} else if t.From != c.id || len(c.peers) == 1 {
		c.vet(t.OldestKey)
	}
	r.Room = c.roomBeside(t.From, t.Room)
	r.OldestKey = c.keys.Generations[0].ID + uint8(c.keysAhead.Load())
	return r, nil
}

// vet takes another coordinator's oldest fleet key. A party takes the first ticket that it is given, and no relay would take one made with a retired key.
func (c *Cell) vet(oldest uint8) {
	if ahead := int32(int8(oldest - c.keys.Generations[0].ID)); ahead > c.keysAhead.Load() {
		c.keysAhead.Store(ahead)
	}
	if int8(oldest-c.keys.CurrentID) > 0 && !c.outdated.Swap(true) {
		c.log.Error("setting up no more calls", "why", errOutdated.Error())
	}
	c.markVetted.Do(func() { close(c.vetted) })
}

// Unvetted is set until this coordinator has heard another since it started.
func (c *Cell) Unvetted() error {
	select {
	case <-c.vetted:
		return nil
	default:
		return NoMajority(c.group.Err())
	}
}

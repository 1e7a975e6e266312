package cell

import "github.com/harborline/harborline/internal/coordinator/registrar"

// A hold is shared by a party's waiting Hellos, of which it has one for each network.
type hold struct {
	woken   chan struct{}
	waiters int
}

// A place with no party is where a call's watches wait.
type place struct {
	call, party string
}

// await needs the lock.
func (c *Cell) await(here place) *hold {
	if c.held[here] == nil {
		c.held[here] = &hold{woken: make(chan struct{})}
	}
	c.held[here].waiters++
	return c.held[here]
}

func (c *Cell) wake(p place) {
	if h := c.held[p]; h != nil {
		close(h.woken)
		delete(c.held, p)
	}
}

func (c *Cell) wakeAll() {
	for p := range c.held {
		c.wake(p)
	}
}

// Waiting counts the parties whose Hello is being held, without those that only watch.
func (c *Cell) Waiting() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for p := range c.held {
		if p.party != "" {
			n++
		}
	}
	return n
}

func (c *Cell) leave(who registrar.Caller, h *hold) {
	c.forParty(func() {
		here := place{who.Call, who.Party}
		if h.waiters--; h.waiters == 0 && c.held[here] == h {
			delete(c.held, here)
		}
	})
}

// Follow returns a channel that is closed once a call has a new removal. The caller must leave.
func (c *Cell) Follow(call string) (woken <-chan struct{}, leave func()) {
	var held *hold
	c.forParty(func() { held = c.await(place{call: call}) })
	return held.woken, func() { c.leave(registrar.Caller{Call: call}, held) }
}

package server

import (
	"sync"

	"github.com/harborline/harborline/internal/client"
)

// mostWaiting sealed removals, the newest, are kept for one coordinator: about 1 MB.
const mostWaiting = 4096

// A carrier takes sealed removals from each coordinator to the others, in case they are cut off from it.
type carrier struct {
	mu      sync.Mutex
	waiting map[string][][]byte
}

func (c *carrier) add(addr string, sealed [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting = map[string][][]byte{}
	}
	list := append(c.waiting[addr], sealed...)
	c.waiting[addr] = list[max(len(list)-mostWaiting, 0):]
}

// take returns the newest that one Publication holds.
func (c *carrier) take(addr string) [][]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	list := c.waiting[addr]
	n := max(len(list)-client.MostCarried, 0)
	if len(list) > 0 {
		c.waiting[addr] = list[:n:n]
	}
	return list[n:]
}

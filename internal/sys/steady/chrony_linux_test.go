package steady

import (
	"net/netip"
	"path/filepath"
	"testing"
)

func TestChronydIsFoundFromAContainerThatLacksItsFolder(t *testing.T) {
	running, _ := chronyd(t, synchronised)
	at, missing := netip.MustParseAddrPort(running.addr), filepath.Join(t.TempDir(), "chrony")
	// The kernel's list of sockets is read in parts, and may skip one while others come and go.
	var c *Chrony
	for try := 0; c == nil && try < 10; try++ {
		c = findChrony(missing, at)
	}
	if c.AwaitStep(t.Context()); c == nil || c.last.Load() == nil {
		t.Error("it was not found, or not asked")
	}
	if findChrony(missing, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.77"), at.Port())) != nil {
		t.Error("one was found where none listens")
	}
}

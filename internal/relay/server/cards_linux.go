package server

import (
	"net/netip"
	"strings"
	"sync"

	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/relay/kernel"
)

// cards follows the network cards' own counters.
type cards struct {
	mu      sync.Mutex
	netlink *netlink.Handle
	ethtool *ethtool.Ethtool
	last    map[string]*cardCounts // by name
	ours    counter
	// These are since the relay's start.
	missed, overAllowance uint64
}

// cardCounts are the packets that a card received, those that found its ring full, and those that a cloud queued or dropped as over the machine's allowance.
type cardCounts struct{ received, missed, overAllowance counter }

func openCards(listen netip.Addr) *cards {
	c := &cards{last: map[string]*cardCounts{}}
	devices, _, err := kernel.Survey(listen)
	if err != nil {
		return c
	}
	c.netlink, _ = netlink.NewHandle(unix.NETLINK_ROUTE)
	if c.ethtool, _ = ethtool.NewEthtool(); c.netlink != nil && c.ethtool != nil {
		for _, device := range devices {
			c.last[device.Name] = new(cardCounts)
		}
	}
	c.count(0)
	c.overAllowance = 0
	return c
}

// count takes how many packets the relay has received. Its part of a card's misses is taken to be its part of the card's packets.
func (c *cards) count(received uint64) (missed, overAllowance uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := map[string]cardCounts{}
	for name := range c.last {
		if link, err := c.netlink.LinkByName(name); err == nil && link.Attrs().Statistics != nil {
			driver, _ := c.ethtool.Stats(name) // not every driver has any
			now[name] = countsOf(link.Attrs().Statistics, driver)
		}
	}
	c.add(now, received)
	return c.missed, c.overAllowance
}

func (c *cards) add(now map[string]cardCounts, received uint64) {
	var all, missed uint64
	for name, n := range now {
		last := c.last[name]
		all, missed = all+last.received.rise(uint64(n.received)), missed+last.missed.rise(uint64(n.missed))
		c.overAllowance += last.overAllowance.rise(uint64(n.overAllowance))
	}
	c.missed += missed * min(c.ours.rise(received), all) / max(all, 1)
}

// countsOf knows where drivers count a full ring: most as missed, Amazon's ENA as overruns, and Google's gVNIC only under names of its own.
// Some count it twice, so the largest is taken.
func countsOf(link *netlink.LinkStatistics, driver map[string]uint64) cardCounts {
	named := map[string]uint64{}
	for name, n := range driver {
		name, _, _ = strings.Cut(name, "[") // a queue's number
		named[name] += n
	}
	return cardCounts{
		received:      counter(link.RxPackets),
		missed:        counter(max(link.RxMissedErrors, link.RxOverErrors, named["rx_no_buffers_posted"], named["rx_queue_drop_cnt"])),
		overAllowance: counter(named["bw_in_allowance_exceeded"] + named["bw_out_allowance_exceeded"] + named["pps_allowance_exceeded"] + named["conntrack_allowance_exceeded"]),
	}
}

func (c *cards) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last = nil; c.netlink != nil {
		c.netlink.Close()
	}
	if c.ethtool != nil {
		c.ethtool.Close()
	}
}

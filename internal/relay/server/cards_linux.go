package server

import (
	"net/netip"
	"strings"
	"sync"
	"time"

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
type cardCounts struct {
	received, missed, overAllowance counter
	// toldEvery, unless it is 0, is how seldom the card brings missed up to date.
	toldEvery time.Duration
	// Each of its rises is then owed, and counted evenly from paidTo until the next is due. Otherwise steady loss would pass for a hiccup.
	owed        uint64
	paidTo, due time.Duration
}

// gveTellsEvery is what Google's driver asks of the card.
const gveTellsEvery = 20 * time.Second

// spread takes a rise in the card's misses, and returns those to count now.
func (c *cardCounts) spread(now time.Duration, rise uint64, over time.Duration) uint64 {
	if rise > 0 && c.owed == 0 {
		c.paidTo = now
	}
	if rise > 0 {
		c.owed, c.due = c.owed+rise, now+over
	}
	part := c.owed
	if now < c.due {
		part = uint64(float64(c.owed) * float64(max(now-c.paidTo, 0)) / float64(c.due-c.paidTo))
	}
	if part > 0 {
		c.owed, c.paidTo = c.owed-part, now
	}
	return part
}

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
	c.count(0, 0)
	for _, card := range c.last {
		card.owed = 0
	}
	c.overAllowance = 0
	return c
}

// count takes how many packets the relay has received. Its part of a card's misses is taken to be its part of the card's packets.
func (c *cards) count(at time.Duration, received uint64) (missed, overAllowance uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := map[string]cardCounts{}
	for name := range c.last {
		if link, err := c.netlink.LinkByName(name); err == nil && link.Attrs().Statistics != nil {
			driver, _ := c.ethtool.Stats(name) // not every driver has any
			now[name] = countsOf(link.Attrs().Statistics, driver)
		}
	}
	c.add(at, now, received)
	return c.missed, c.overAllowance
}

func (c *cards) add(at time.Duration, now map[string]cardCounts, received uint64) {
	var all, missed uint64
	for name, n := range now {
		last := c.last[name]
		all, missed = all+last.received.rise(uint64(n.received)), missed+last.spread(at, last.missed.rise(uint64(n.missed)), n.toldEvery)
		c.overAllowance += last.overAllowance.rise(uint64(n.overAllowance))
	}
	c.missed += missed * min(c.ours.rise(received), all) / max(all, 1)
}

// countsOf knows where drivers count a full ring: most as missed, and Google's gVNIC only under names of its own.
// Amazon's driver for ENA counts overruns, and Linux's has them only among its drops, which on other cards are mostly frames that nobody wants.
// Some count it twice, so the largest is taken.
func countsOf(link *netlink.LinkStatistics, driver map[string]uint64) cardCounts {
	named := map[string]uint64{}
	for name, n := range driver {
		name, _, _ = strings.Cut(name, "[") // a queue's number
		named[name] += n
	}
	counts := cardCounts{
		received:      counter(link.RxPackets),
		missed:        counter(max(link.RxMissedErrors, link.RxOverErrors, named["rx_no_buffers_posted"], named["rx_queue_drop_cnt"])),
		overAllowance: counter(named["bw_in_allowance_exceeded"] + named["bw_out_allowance_exceeded"] + named["pps_allowance_exceeded"] + named["conntrack_allowance_exceeded"]),
	}
	if _, isENA := named["admin_q_pause"]; isENA {
		counts.missed = max(counts.missed, counter(link.RxDropped))
	}
	if _, isGVE := named["rx_no_buffers_posted"]; isGVE {
		counts.toldEvery = gveTellsEvery
	}
	return counts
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

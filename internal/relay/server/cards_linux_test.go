package server

import (
	"testing"
	"time"

	"github.com/vishvananda/netlink"
)

func TestAFullRingIsCountedWhereverItsDriverPutsIt(t *testing.T) {
	for name, card := range map[string]struct {
		link   netlink.LinkStatistics
		driver map[string]uint64
		over   uint64
	}{
		"intel":       {link: netlink.LinkStatistics{RxMissedErrors: 100, RxDropped: 700}},
		"linux's ena": {link: netlink.LinkStatistics{RxDropped: 100}, driver: map[string]uint64{"admin_q_pause": 0}},
		"ena":         {netlink.LinkStatistics{RxOverErrors: 100}, map[string]uint64{"bw_out_allowance_exceeded": 7, "pps_allowance_exceeded": 2, "conntrack_allowance_available": 9000}, 9},
		"gve":         {driver: map[string]uint64{"rx_no_buffers_posted[0]": 60, "rx_no_buffers_posted[1]": 40, "rx_queue_drop_cnt[0]": 60, "rx_bytes[0]": 9000}},
	} {
		c := &cards{last: map[string]*cardCounts{name: {}}}
		card.link.RxPackets = 1000
		c.add(0, map[string]cardCounts{name: countsOf(&card.link, card.driver)}, 500)
		card.link.RxPackets = 2000
		for range 2 {
			c.add(gveTellsEvery, map[string]cardCounts{name: countsOf(&card.link, card.driver)}, 1000)
		}
		if c.missed != 50 || c.overAllowance != card.over {
			t.Errorf("%s: a relay with half the packets missed %d of 100, and %d were over the allowance", name, c.missed, c.overAllowance)
		}
	}
}

func TestSteadyLossLooksSteadyOnACardThatTellsOfItSeldom(t *testing.T) {
	const step, packets, lost = 500 * time.Millisecond, 10_000, 500
	c := &cards{last: map[string]*cardCounts{"gve": {}}}
	for n := range uint64(200) {
		at, before := time.Duration(n)*step, c.missed
		told := uint64(at.Truncate(gveTellsEvery)/step) * lost
		c.add(at, map[string]cardCounts{"gve": countsOf(&netlink.LinkStatistics{RxPackets: n * packets}, map[string]uint64{"rx_no_buffers_posted[0]": told})}, n*packets)
		if rise := c.missed - before; at > gveTellsEvery && (rise < lost*9/10 || rise > lost*11/10) {
			t.Fatalf("at %v it counted %d, where %d are lost in every step", at, rise, lost)
		}
	}
}

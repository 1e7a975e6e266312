package server

import (
	"testing"

	"github.com/vishvananda/netlink"
)

func TestAFullRingIsCountedWhereverItsDriverPutsIt(t *testing.T) {
	for name, card := range map[string]struct {
		link   netlink.LinkStatistics
		driver map[string]uint64
		over   uint64
	}{
		"intel": {link: netlink.LinkStatistics{RxMissedErrors: 100}},
		"ena":   {netlink.LinkStatistics{RxOverErrors: 100}, map[string]uint64{"bw_out_allowance_exceeded": 7, "pps_allowance_exceeded": 2, "conntrack_allowance_available": 9000}, 9},
		"gve":   {driver: map[string]uint64{"rx_no_buffers_posted[0]": 60, "rx_no_buffers_posted[1]": 40, "rx_queue_drop_cnt[0]": 60, "rx_bytes[0]": 9000}},
	} {
		c := &cards{last: map[string]*cardCounts{name: {}}}
		card.link.RxPackets = 1000
		for range 2 {
			c.add(map[string]cardCounts{name: countsOf(&card.link, card.driver)}, 500)
		}
		if c.missed != 50 || c.overAllowance != card.over {
			t.Errorf("%s: a relay with half the packets missed %d of 100, and %d were over the allowance", name, c.missed, c.overAllowance)
		}
	}
}

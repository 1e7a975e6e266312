package table

import (
	"fmt"
	"net/netip"
	"testing"
)

func TestEveryShortListHasTheFewRelaysThatTakeBrowsersOrIPv6(t *testing.T) {
	fleet := make([]Entry, 30)
	for i := range fleet {
		fleet[i] = Entry{ID: fmt.Sprint("r", i), Region: "eu", Load: Load{Capacity: 100, Health: 1}}
	}
	for i := range 2 {
		fleet[i].Web, fleet[2+i].Web, fleet[4+i].Addr6 = &Web{Seats: 1}, &Web{Seats: 1, Taken: 1}, netip.IPv6Loopback()
	}
	for seat := range uint32(100) {
		list, web, six := NewOutlook(fleet, "eu", nil).ShortList(seat), 0, 0
		for _, e := range list {
			if e.Web != nil && e.Web.Taken == 0 {
				web++
			} else if e.Addr6.IsValid() {
				six++
			}
		}
		if len(list) != ShortListSize || web != 2 || six != 2 {
			t.Fatalf("seat %d is offered %d relays: %d with room for a browser, and %d with IPv6", seat, len(list), web, six)
		}
	}
}

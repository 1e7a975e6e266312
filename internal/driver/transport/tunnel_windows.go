package transport

import (
	"strings"

	"golang.org/x/sys/windows"
)

// isTunnel takes any adapter with no hardware for one, since users name adapters as they like, and some VPNs' pose as Ethernet.
// A modem's may be virtual too, and so is the one that a host shares with its Hyper-V guests.
func isTunnel(i Interface) bool {
	const hardware, gsm, cdma = 1, 243, 244
	row := windows.MibIfRow2{InterfaceIndex: uint32(i.Index)}
	if windows.GetIfEntry2Ex(windows.MibIfEntryNormalWithoutStatistics, &row) != nil {
		return true
	}
	modem := row.Type == gsm || row.Type == cdma
	return row.InterfaceAndOperStatusFlags&hardware == 0 && !modem && !strings.HasPrefix(i.Name, "vEthernet")
}

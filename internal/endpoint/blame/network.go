package blame

import "strings"

// namings are how the names of each kind of interface begin: on Linux, Android, iOS and Windows, and from applications.
var namings = [...]struct{ kind, prefixes string }{
	{"wifi", "wl wifi wi-fi"},
	{"cellular", "ww rmnet ccmni pdp_ip cell"},
	{"ethernet", "eth enp eno ens enx"},
	{"vpn", "tun utun wg ipsec tailscale vpn"},
}

// KindOf returns the kind of network that an interface's name shows it to be, if any. Apple's en0 may be either of two.
func KindOf(name string) string {
	for _, n := range namings {
		for prefix := range strings.FieldsSeq(n.prefixes) {
			if strings.HasPrefix(strings.ToLower(name), prefix) {
				return n.kind
			}
		}
	}
	return ""
}

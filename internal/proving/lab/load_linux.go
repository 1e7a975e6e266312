package lab

import (
	"fmt"
	"net/netip"

	"github.com/harborline/harborline/internal/proving/relaybench"
)

// loadRelay has Options.RelayLoad keep a relay busy whenever it runs.
func (l *lab) loadRelay(n *node, capacity int) error {
	if l.RelayLoad <= 0 {
		return nil
	} else if capacity <= l.RelayLoad {
		return fmt.Errorf("relay %s has a capacity of %d, which leaves no seat beside --relay-load", n.ID, capacity)
	}
	load, err := relaybench.NewBackground(n.Space, n.ID, netip.AddrPortFrom(n.Addr, port), l.keysDir())
	if err != nil {
		return err
	}
	l.loads = append(l.loads, load)
	n.cores = 1 // its card has one queue, so a second worker could not send by AF_XDP
	n.started = func(ended <-chan struct{}) {
		load.Start(l.RelayLoad, ended, func(o relaybench.Outcome, err error) {
			if err != nil {
				err = fmt.Errorf("the load on %s: %w", n.ID, err)
				n.crashed.CompareAndSwap(nil, &err)
				return
			}
			fmt.Fprintf(l.Progress, "%s also sent %.0f packets a second for %d other calls, which lost %.1f%%.\n", n.ID, o.OutPPS, o.Calls, o.LossPct)
		})
	}
	return nil
}

package server

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/harborline/internal/relay/datapath"
	"github.com/harborline/harborline/internal/relay/kernel"
	"github.com/harborline/harborline/internal/sys/wait"
)

func (s *Server) choosePath() (err error) {
	c := s.config
	if c.Path == Portable || c.Path == Plain {
		c.Log.Info("forwarding in the process", "why", "--path "+c.Path)
		return nil
	}
	program := kernel.Config{Listen: c.Listen, Capacity: c.Relay.Most(), Workers: c.workers(), Now: s.clock.now}
	if s.web != nil {
		program.WebPort = s.plane.Browsers.Number()
	}
	s.kernel, err = kernel.Attach(program)
	switch {
	case err == nil:
		var names []string
		for _, device := range s.kernel.Interfaces() {
			names = append(names, device.Name)
		}
		c.Log.Info("forwarding in the kernel", "interfaces", names)
		if s.web == nil {
			break
		}
		if err := s.plane.OpenRings(s.kernel, c.webWorkers()); err != nil {
			c.Log.Warn(datapath.BySockets, "why", err)
		}
	case c.Path == Kernel:
		return fmt.Errorf("cannot forward in the kernel: %w", err)
	default:
		c.Log.Info("forwarding in the process", "why", err)
	}
	return nil
}

// followInterfaces keeps the kernel's program on the interfaces that come, or are made anew, while the relay runs, and sees that packets reach it.
func (s *Server) followInterfaces(ctx context.Context) {
	var in, out sight
	for failing := false; s.kernel != nil && wait.For(ctx, time.Second); {
		sockets, program := s.plane.Meter.Counts(), s.kernel.Counts()
		s.overtake(in.lost(sockets.SocketIn, program.SeenIn), out.lost(sockets.SocketOut, program.SeenOut))
		added, err := s.kernel.Follow()
		if err != nil && !failing {
			s.config.Log.Warn("forwarding in the process on some interfaces", "why", err)
		}
		if failing = err != nil; len(added) == 0 {
			continue
		}
		s.config.Log.Info("forwarding in the kernel", "interfaces", added)
		if s.web != nil {
			s.config.Log.Warn(datapath.BySockets, "why", "AF_XDP takes up a new interface only when the relay is restarted")
		}
	}
}

// A sight follows whether the kernel's program is shown the packets that the sockets carry one way.
type sight struct {
	// These are the two counts when it was last shown any.
	carried, seen uint64
	blind         bool
}

// unseenLimit is more packets than can pass between the readings of the two counts on a relay so quiet that the program sees no others.
const unseenLimit = 20

// lost reports, once for each time, that the program has stopped seeing them.
func (s *sight) lost(carried, seen uint64) bool {
	if seen != s.seen {
		*s = sight{carried: carried, seen: seen}
	}
	was := s.blind
	s.blind = carried-s.carried > unseenLimit
	return s.blind && !was
}

// overtake is for a program that has lost sight of packets on their way in or out.
func (s *Server) overtake(in, out bool) {
	if !in && !out {
		return
	}
	if moved, err := s.kernel.Overtake(in, out); len(moved) > 0 || err != nil {
		s.config.Log.Warn("another eBPF program kept the relay's packets from the kernel's path, which now runs ahead of it", "interfaces", moved, "err", err)
	} else if in {
		s.config.Log.Warn("forwarding in the process", "why", "packets come by a way that the kernel's program does not see, such as loopback or a tunnel")
	}
}

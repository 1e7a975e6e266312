package datapath

import (
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// routes knows when the host last changed its mind about where a frame should go.
type routes struct {
	changed atomic.Int64
	news    *nl.NetlinkSocket
	// neighbours are the hardware addresses in the host's own table, which bounds them.
	neighbours map[neighbour]string
}

type neighbour struct {
	device int
	ip     string
}

func watchRoutes(now func() time.Duration) (*routes, error) {
	news, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_NEIGH, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV6_ROUTE)
	if err != nil {
		return nil, err
	}
	r := &routes{news: news, neighbours: map[neighbour]string{}}
	known, _ := netlink.NeighList(0, netlink.FAMILY_ALL) // a change that is missed is followed within hopLife
	for _, n := range known {
		r.replaces(n, false)
	}
	go r.follow(now)
	return r, nil
}

func (r *routes) follow(now func() time.Duration) {
	for {
		messages, _, err := r.news.Receive()
		changed := err == unix.ENOBUFS // some news was lost
		if err != nil && !changed {
			return
		}
		for _, m := range messages {
			if kind := m.Header.Type; kind != unix.RTM_NEWNEIGH && kind != unix.RTM_DELNEIGH {
				changed = true
			} else if n, err := netlink.NeighDeserialize(m.Data); err == nil && r.replaces(*n, kind == unix.RTM_DELNEIGH) {
				changed = true
			}
		}
		if changed {
			r.changed.Store(int64(now()))
		}
	}
}

// replaces notes a neighbour, and reports whether it has lost the hardware address that it had.
func (r *routes) replaces(n netlink.Neigh, gone bool) bool {
	key := neighbour{n.LinkIndex, string(n.IP)}
	was := r.neighbours[key]
	if r.neighbours[key] = string(n.HardwareAddr); gone {
		delete(r.neighbours, key)
	}
	return was != "" && was != r.neighbours[key]
}

func (r *routes) changedAt() time.Duration { return time.Duration(r.changed.Load()) }

func (r *routes) close() {
	if r != nil {
		r.news.Close()
	}
}

package driver

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// blockedAfter is what a call over a satellite takes to reach a relay, with a packet or two lost. It keeps to the 5 s within which a user is told.
	blockedAfter = 4500 * time.Millisecond
	// relaysLag is the least that the relays are given once a coordinator has named them.
	relaysLag    = 2 * time.Second
	blockedEvery = 250 * time.Millisecond
)

// tellIfBlocked follows a call until it first has a way for media. After that, Reach tells of each party.
func (d *Driver) tellIfBlocked() {
	defer d.config.Networks.Tried.Close()
	due := time.Now().Add(blockedAfter)
	d.awaitServers("coordinators", due, d.heardFromCoordinator)
	d.await(d.ctx, d.admitted)
	d.awaitServers("relays", slices.MaxFunc([]time.Time{due, time.Now().Add(relaysLag)}, time.Time.Compare), d.heardFromRelay)
}

func (d *Driver) awaitServers(servers string, due time.Time, heard func() bool) {
	told := false
	for !heard() {
		if !told && !time.Now().Before(due) {
			told = true
			d.Events.Add(event.Blocked{Servers: servers, Tried: d.tried()})
		}
		if !wait.For(d.ctx, blockedEvery) {
			return
		}
	}
	if told {
		d.Events.Add(event.Blocked{Servers: servers, Over: true})
	}
}

// heardFromRelay counts a peer too, whom a direct path may reach.
func (d *Driver) heardFromRelay() bool {
	return slices.ContainsFunc(*d.sockets.Load(), func(n *network) bool { return n.reached.Load() })
}

// heardFromCoordinator counts a refusal too: the way is then not the trouble.
func (d *Driver) heardFromCoordinator() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.welcomed.isOpen() || slices.ContainsFunc(d.meeting.troubles, func(err error) bool { return telling(err) > 0 })
}

func (d *Driver) tried() (lines []string) {
	if len(*d.sockets.Load()) == 0 {
		lines = append(lines, "no network that may be used is up")
	}
	for _, step := range d.config.Networks.Tried.Steps() {
		lines = append(lines, step.String())
	}
	return lines
}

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
	// A party that waits asks its relays every 2 s. So cutOffAfter is four rounds, as in a page, and what is tried is noted from the second.
	noteAfter, cutOffAfter = 3 * time.Second, 8 * time.Second
)

// tellIfBlocked follows a call's ways to the servers. Reach tells of each party.
func (d *Driver) tellIfBlocked() {
	defer d.config.Networks.Tried.Close()
	d.outlastPredecessor()
	due := time.Now().Add(blockedAfter)
	d.awaitServers("coordinators", due, d.heardFromCoordinator)
	d.await(d.ctx, d.admitted)
	d.awaitServers("relays", slices.MaxFunc([]time.Time{due, time.Now().Add(relaysLag)}, time.Time.Compare), d.heardFromRelay)
	for d.config.Networks.Tried.Close(); d.awaitSilence(); d.config.Networks.Tried.Close() {
		d.config.Networks.Tried.Reopen()
		d.awaitServers("relays", time.Now().Add(cutOffAfter-noteAfter), d.heardFromRelay)
	}
}

// awaitSilence reports false if the call has no more need of relays. It counts its own turns, so a sleep is no silence.
func (d *Driver) awaitSilence() bool {
	for silent := time.Duration(0); silent < noteAfter; silent += blockedEvery {
		if !d.stillCalling() {
			return false
		} else if d.heardFromRelay() {
			silent = 0
		}
	}
	return true
}

// stillCalling waits for the next turn.
func (d *Driver) stillCalling() bool { return wait.For(d.ctx, blockedEvery) && !d.settled.isOpen() }

func (d *Driver) awaitServers(servers string, due time.Time, heard func() bool) {
	told := false
	for !heard() {
		if !told && !time.Now().Before(due) {
			told = true
			d.Events.Add(event.Blocked{Servers: servers, Tried: d.tried()})
		}
		if !d.stillCalling() {
			return
		}
	}
	if told {
		d.Events.Add(event.Blocked{Servers: servers, Over: true})
	}
}

// heardFromRelay reports whether one has been heard since it was last called. It counts a peer too, whom a direct path may reach.
func (d *Driver) heardFromRelay() (heard bool) {
	for _, n := range *d.sockets.Load() {
		heard = n.reached.Swap(false) || heard
	}
	return heard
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

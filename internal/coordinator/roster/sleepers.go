package roster

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
)

// A sleeper is a stay that lost its place, may come back, and has not been removed. That may be known for longer than removals are kept.
type sleeper struct {
	Member
	// Followed says that its device has had a later stay.
	Followed bool
	// Ended says that its call has been since. It is then kept only as one that may not know.
	Ended bool
	// Until is the last sweep that keeps it.
	Until uint64
}

// sleeperSweeps outlast a last lease and its grace.
const sleeperSweeps = uint64((ticket.Grace + time.Hour) / SweepEvery)

// sleepers are by call: at most mostAbsent of each, and of MostCalls calls. They are never changed where they lie.
type sleepers map[string][]sleeper

// Sleeps reports whether a stay is one.
func (s *State) Sleeps(call string, stay Stay) bool {
	return !s.Unseeded && slices.ContainsFunc(s.sleepers[call], func(z sleeper) bool { return z.Stay() == stay && !z.Ended })
}

// Sleeper returns the one that a party may mean by a peer, or nil.
func (s *State) Sleeper(call string, peer meet.Silence) *Member {
	for _, z := range s.sleepers[call] {
		if !z.Ended && z.Holder == peer.Holder && meet.Version(z.Version) >= peer.Granted {
			return &z.Member
		}
	}
	return nil
}

// Unplaced returns the stays that have lost their places and may be talking all the same, each device's last.
func (s *State) Unplaced(call string) (all []*Member) {
	for _, z := range s.sleepers[call] {
		if !z.Followed {
			all = append(all, &z.Member)
		}
	}
	return all
}

// Sleepers returns their numbers, in no order.
func (s *State) Sleepers() (numbers []uint64) {
	for _, some := range s.sleepers {
		for _, z := range some {
			if !z.Ended {
				numbers = append(numbers, z.Number)
			}
		}
	}
	return numbers
}

func (all sleepers) add(call string, m *Member, sweeps uint64) {
	if some := all[call]; len(all) < MostCalls {
		all[call] = append(slices.Clip(some[max(len(some)+1-mostAbsent, 0):]), sleeper{Member: *m, Until: sweeps + sleeperSweeps})
	}
}

func (all sleepers) wake(call string, stay Stay) {
	all.drop(call, func(z sleeper) bool { return z.Stay() == stay })
}

// follow takes a stay that has been given a place.
func (all sleepers) follow(call string, stay Stay) {
	all.wake(call, stay)
	if i := slices.IndexFunc(all[call], func(z sleeper) bool { return z.Holder == stay.Holder && !z.Followed }); i >= 0 {
		all[call] = slices.Clone(all[call])
		all[call][i].Followed = true
	}
}

// void takes a removal. As with those that have places, a party that is put out need not be told, and one whose call has ended must.
func (all sleepers) void(r meet.Removal, sweeps uint64) {
	voids := func(z sleeper) bool { return r.Voids(z.Party, z.Issued) }
	if r.Party != "" {
		all.drop(r.Call, voids)
	} else if slices.ContainsFunc(all[r.Call], voids) {
		all[r.Call] = slices.Clone(all[r.Call])
		for i, z := range all[r.Call] {
			if voids(z) {
				all[r.Call][i].Ended, all[r.Call][i].Until = true, min(z.Until, sweeps+untoldSweeps)
			}
		}
	}
}

func (all sleepers) age(sweeps uint64) {
	for call := range all {
		all.drop(call, func(z sleeper) bool { return sweeps > z.Until })
	}
}

func (all sleepers) drop(call string, which func(sleeper) bool) {
	if !slices.ContainsFunc(all[call], which) {
		return
	}
	if all[call] = slices.DeleteFunc(slices.Clone(all[call]), which); len(all[call]) == 0 {
		delete(all, call)
	}
}

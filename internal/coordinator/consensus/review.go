package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// keepReviewing joins a newer history, or founds one if the group has been stuck for long enough.
func (g *Group) keepReviewing() {
	vacant, failed := vacancy{looked: time.Now()}, failedJoins{}
	for pause := time.Duration(0); g.sleep(pause); {
		n := g.node.Load()
		answers, errs := g.peers.askWithin(g.ctx, n.Answer(), AskTimeout)
		own, answered := n.Answer(), time.Now()
		g.answered.Store(uint32(g.bitsOf(answers)))
		g.premature.Store(len(slices.DeleteFunc(errs, func(err error) bool { return !lacksGroup(err) })) > own.Size/2)
		if pause = reviewEvery; own.Hears {
			pause = WatchEvery / 2
			g.futile.Store(0)
			g.joinFailure.Store(nil)
		}
		if g.node.Load() != n { // a peer's step came between
			continue
		}
		if from, ok := failed.source(own, answers); ok {
			err := g.take(step{Kind: joinStep, Ballot: ballotOf(from.Cluster), From: from.ID, Promised: own.Promised})
			if err != nil && err != errOutbid {
				failed[from.ID] = time.Now()
				g.joinFailure.Store(new(fmt.Errorf("the snapshot of coordinator %d could not be copied: %w", from.ID, rootCause(err))))
			}
			if err == nil || time.Since(answered) > AskTimeout { // the answers are old by now
				vacant.note(time.Now(), false, err == nil)
				continue
			}
			pause = WatchEvery
		}
		limit, stuck := patienceOf(own, answers)
		mending := slices.ContainsFunc(answers, func(a Answer) bool { return a.Fit && (a.Hears || a.Copying) })
		lasted := vacant.note(time.Now(), stuck, mending)
		// On machines that are short of CPU, each founding would otherwise be cut short by the next.
		rest := limit + min(time.Duration(g.futile.Load())*soonAfter, FoundAfter)
		if stuck && lasted >= limit && time.Since(*g.changed.Load()) >= rest {
			if err := g.found(answers); err != nil && g.ctx.Err() == nil {
				g.config.Log.Warn("could not found a new history of the "+g.config.Name, "why", err.Error())
				pause = rankWait + rand.N(rankWait)
			}
			vacant = vacancy{looked: time.Now()}
		}
	}
}

// lacksGroup reports whether an error is the answer of a peer whose release has no such group. Errors cross the network as text.
func lacksGroup(err error) bool { return err != nil && strings.Contains(err.Error(), "no such path") }

// A vacancy adds up the time for which a majority have been seen to be stuck. A peer that misses a question only interrupts it.
type vacancy struct {
	lasted            time.Duration
	looked, lastStuck time.Time
}

// note returns that time. A group is mending while it has a leader, or a snapshot is on its way.
func (v *vacancy) note(now time.Time, stuck, mending bool) time.Duration {
	if stuck {
		v.lasted, v.lastStuck = v.lasted+now.Sub(v.looked), now
	} else if mending || now.Sub(v.lastStuck) > FoundAfter {
		v.lasted = 0
	}
	v.looked = now
	return v.lasted
}

// failedJoins has when each peer's snapshot last failed to come.
type failedJoins map[int]time.Time

// shunFor is time to found a history without an unfit peer. A node can take no part in that while it waits for that peer's disk.
const shunFor = 3 * FoundAfter

// source picks a peer whose history the node should join: one that is fit if there is any, and each in turn.
func (failed failedJoins) source(own Answer, answers []Answer) (_ Answer, ok bool) {
	sources := slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool {
		shunned := !a.Fit && time.Since(failed[a.ID]) < shunFor
		wanted := slices.ContainsFunc(answers, func(o Answer) bool { return o.Cluster == a.Cluster && supersedes(o, own) && !outlived(o, answers) })
		return shunned || !wanted || !a.holdsState()
	})
	if slices.ContainsFunc(sources, func(a Answer) bool { return a.Fit }) {
		sources = slices.DeleteFunc(sources, func(a Answer) bool { return !a.Fit })
	}
	if len(sources) == 0 {
		return Answer{}, false
	}
	return slices.MinFunc(sources, func(a, b Answer) int { return failed[a.ID].Compare(failed[b.ID]) }), true
}

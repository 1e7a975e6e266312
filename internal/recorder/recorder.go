// Package recorder writes all that a party receives to one Matroska file, as it was encoded.
//
// timeline.go puts the frames on one clock, codec.go reads what a player must be told of them, and matroska.go writes them.
// mix.go has ffmpeg make an ordinary film of such a file.
package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/harborline"
)

const (
	// With hold, flushEvery is the second that a recorder loses if it is killed.
	flushEvery = 250 * time.Millisecond
	// A disk may stall for this long, while its clusters wait in memory.
	mostStall = 30 * time.Second
)

// A Result says what is in a file.
type Result struct {
	Length time.Duration
	// Omitted names the pictures and sounds that came, but of which something could not be recorded.
	Omitted []string
	// Lost says how much each picture and sound lacks because it did not come in time, or in an order that can be played.
	Lost []string
}

// Record writes until ctx or the call ends, the disk fails, or nobody else has been in the call for idle.
// After an error the file still plays, for the Result's Length. It leaves the call to its caller to hang up.
func Record(ctx context.Context, call *harborline.Call, disk Disk, idle time.Duration, say func(format string, args ...any)) (Result, error) {
	file, err := newMatroska(disk, call.ID())
	if err != nil {
		return Result{}, err
	}
	line := timeline{name: func(party string) string { return nameOf(call, party) }, askForKey: call.AskForTrackKey, say: say}
	go listen(call, &line.lost, say)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	clusters, written := make(chan cluster, mostStall/flushEvery), make(chan error)
	go func() {
		var err error
		for c := range clusters {
			if err == nil {
				err = file.write(c)
			}
			if err == nil && len(clusters) == 0 {
				err = disk.Sync()
			}
			if err != nil {
				stop()
			}
		}
		written <- err
	}()
	write := func(c cluster) {
		began := time.Now()
		if clusters <- c; time.Since(began) > harborline.Deadline {
			say("The disk is too slow, so %.1f s of the call are lost.", time.Since(began).Seconds())
			line.omitted = append(line.omitted, "the call at "+began.Format(time.TimeOnly))
		}
	}

	var ended error
	for company := time.Now(); ctx.Err() == nil && ended == nil; line.flush(time.Now(), write) {
		if ended = readAwhile(ctx, call, line.add); len(call.Roster()) > 0 {
			company = time.Now()
		} else if time.Since(company) > idle {
			say("Nobody else has been in the call for %v.", idle)
			stop()
		}
	}
	line.flush(time.Now().Add(time.Minute), write)
	close(clusters)
	if errors.Is(ended, harborline.ErrCallEnded) || errors.Is(ended, harborline.ErrRemoved) { // which is how a backend stops a recorder
		say("Stopping: %v.", ended)
		ended = nil
	}
	if err = cmp.Or(<-written, ended); err == nil {
		err = file.finish()
	}
	return Result{file.length, line.omitted, line.lost.list()}, err
}

// readAwhile returns why the call has ended, if it has.
func readAwhile(ctx context.Context, call *harborline.Call, take func(harborline.Frame)) error {
	ctx, cancel := context.WithTimeout(ctx, flushEvery)
	defer cancel()
	for ctx.Err() == nil {
		if f, err := call.Read(ctx); err == nil {
			take(f)
		} else if ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func nameOf(call *harborline.Call, party string) string {
	for _, m := range call.Roster() {
		if m.Party == party && m.Name != "" {
			return fmt.Sprintf("%s (%s)", m.Name, party)
		}
	}
	return party
}

// listen asks for every track, and tells of whatever keeps a party out of the recording.
func listen(call *harborline.Call, lost *losses, say func(format string, args ...any)) {
	states := map[string]harborline.State{}
	for _, e := range call.Events() {
		switch e := e.(type) {
		case harborline.TrackChange:
			call.Want(e.Party, e.Name, harborline.Want{On: true}) // it fails only if the party has left
		case harborline.Lost:
			lost.note(e, states[e.From])
		case harborline.StateChange:
			states[e.Party] = e.State
		case harborline.FileOffer:
			call.RefuseFile(e.ID)
		case harborline.Peer:
			if e.Left {
				say("%s left.", e.Party)
			} else {
				delete(states, e.Party)
				say("%s joined.", e.Party)
			}
		case harborline.Reach:
			if e.Reachable {
				say("%s can be reached again.", e.Party)
			} else if !e.Left {
				say("%s cannot be reached, and so is not being recorded.", e.Party)
			}
		case harborline.Unproven:
			if !e.Over {
				say("%s", e.Advice)
			}
		}
	}
}

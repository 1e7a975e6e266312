// Package recorder writes all that a party receives to one Matroska file, as it was encoded.
//
// timeline.go puts the frames on one clock, codec.go reads what a player must be told of them, and matroska.go writes them.
// visit.go says who is recorded and until when, and account.go and losses.go what the file lacks.
// mix.go has ffmpeg make an ordinary film of such a file.
package recorder

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/driver"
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
	// Omitted names the parties, pictures and sounds that are wholly missing, and those that came but could not all be recorded.
	Omitted []string
	// Lost says how much each picture and sound lacks, and where.
	Lost []string
	// Continued says that the next visit may have begun. Record the rest in another file.
	Continued bool
	// Early says that by their tokens all who are in it are of a visit before the recorder's.
	Early bool
	// Late says that somebody in it is of a visit after the recorder's.
	Late bool
	// Overran names those in it whose tokens are of a visit before the recorder's, or before that of another in it, in order.
	Overran []string

	known map[string]int // how many stays of each party those account for
}

// A Call is one that has been joined to be recorded.
type Call struct {
	*harborline.Call
	*driver.Recorder
	since int64 // its token's claim, or 0
}

// Join is [harborline.Join] for a recorder.
func Join(ctx context.Context, url, token string, o harborline.Options) (Call, error) {
	o.ReceiveOnly = true
	ctx, recorder := driver.WithRecorder(ctx)
	call, err := harborline.Join(ctx, url, token, o)
	claims, _ := auth.Peek(token) // Join has checked it
	return Call{call, recorder, max(claims.Since.Unix(), 0)}, err
}

// A Recording is of one call, in one file or more.
type Recording struct {
	call  Call
	idle  time.Duration
	say   func(format string, args ...any)
	books *account
}

// Begin starts one that ends if nobody has been heard for idle. Say must not wait.
func Begin(call Call, idle time.Duration, say func(format string, args ...any)) Recording {
	books := newAccount(time.Now())
	books.visit.since = call.since
	go listen(call, books, say)
	return Recording{call, idle, say, books}
}

// Record writes a file until ctx, the call or its visit ends, or the disk fails.
// After an error the file still plays, for the Result's Length. It leaves the call to its caller to hang up, and to Complete the last Result.
func (r Recording) Record(ctx context.Context, disk Disk) (Result, error) {
	call, books, say := r.call, r.books, r.say
	file, err := newMatroska(disk, call.ID())
	if err != nil {
		return Result{}, err
	}
	line := timeline{askForKey: call.AskForTrackKey, say: say}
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

	look := func() { books.look(time.Now(), call.Attendance()) }
	take := func(f harborline.Frame) {
		line.catchUp(f.At, write)
		if !books.expects(f) {
			look()
		}
		if who := books.title(f); who != "" && line.add(who, f) {
			books.keep(f)
		}
	}

	var ended error
	for ; ctx.Err() == nil && ended == nil && !books.doubts(); line.flush(time.Now(), write) {
		ended = readAwhile(ctx, call, take)
		look()
		if why := books.over(time.Now(), r.idle); why != "" && ended == nil {
			say("Stopping: %s.", why)
			stop()
		}
	}
	continued := ctx.Err() == nil && ended == nil
	line.finish(write)
	close(clusters)
	if errors.Is(ended, harborline.ErrCallEnded) || errors.Is(ended, harborline.ErrRemoved) { // which is how a backend stops a recorder
		say("Stopping: %v.", ended)
		ended = nil
	}
	if err = cmp.Or(<-written, ended); err == nil {
		err = file.finish()
	}
	result := books.close(line.zero)
	result.Continued = continued
	result.Length, result.Omitted = file.length, slices.Compact(slices.Sorted(slices.Values(append(result.Omitted, line.omitted...))))
	return result, err
}

// readAwhile returns why the call has ended, if it has.
func readAwhile(ctx context.Context, call Call, take func(harborline.Frame)) error {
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

// listen asks for every track, and tells of whatever keeps a party out of the recording.
func listen(call Call, books *account, say func(format string, args ...any)) {
	for _, e := range call.Events() {
		books.note(e)
		switch e := e.(type) {
		case harborline.TrackChange:
			call.Want(e.Party, e.Name, harborline.Want{On: true}) // it fails only if the party has left
		case harborline.Apart:
			say("Somebody in the call is not being recorded, since their token or the recorder's has expired. Give tokens the claim \"since\".")
		case harborline.FileOffer:
			call.RefuseFile(e.ID)
		case harborline.Peer:
			if e.Left {
				say("%s left.", e.Party)
			} else {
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

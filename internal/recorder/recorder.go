// Package recorder writes all that a party receives to Matroska files, as it was encoded.
//
// timeline.go puts the frames on one clock, codec.go reads what a player must be told of them, and matroska.go writes them.
// visit.go says who may share a file, errand.go which visit the recorder is for, and reel.go turns from one file to the next.
// account.go and losses.go say what a file lacks.
// mix.go has ffmpeg make an ordinary film of such a file.
package recorder

import (
	"context"
	"errors"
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
	// Disk is nil if there was nothing to write. After an Err the file still plays, for its Length.
	Disk   Disk
	Err    error
	Length time.Duration
	// Omitted names the parties, pictures and sounds that are wholly missing, and those that came but could not all be recorded.
	Omitted []string
	// Lost says how much each picture and sound lacks, and where.
	Lost []string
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

// Record writes files, which create makes, until ctx or the call ends, everybody has left, nobody has been heard for idle, or the disk fails.
// Say must not wait. It leaves the call to its caller to hang up, and to Complete the last Result.
func Record(ctx context.Context, call Call, idle time.Duration, create func() (Disk, error), say func(format string, args ...any)) (results []Result) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	books := newAccount(time.Now())
	books.visit.since = call.since
	go listen(call, books, say)

	jobs, written := make(chan job, mostStall/flushEvery), make(chan struct{})
	go func() {
		defer close(written)
		writeAll(jobs, call.ID(), create, stop)
	}()
	var ended error
	files := reels{books: books, blank: timeline{askForKey: call.AskForTrackKey, say: say}}
	files.write = func(to *reel, c *cluster) {
		if c == nil && ended != nil && to == files.last() {
			return // its title goes on saying that it is unfinished
		}
		began := time.Now()
		if jobs <- (job{to, c}); time.Since(began) > harborline.Deadline {
			say("The disk is too slow, so %.1f s of the call are lost.", time.Since(began).Seconds())
			files.last().line.omitted = append(files.last().line.omitted, "the call at "+began.Format(time.TimeOnly))
		}
	}
	files.add()

	look := func() { files.look(time.Now(), call.Attendance()) }
	take := func(f harborline.Frame) {
		if !books.expects(f) {
			look()
		}
		files.take(f)
	}
	for ; ctx.Err() == nil && ended == nil; files.flush(time.Now()) {
		ended = readAwhile(ctx, call, take)
		look()
		if why := books.over(time.Now(), idle); why != "" && ended == nil {
			say("Stopping: %s.", why)
			stop()
		}
	}
	if errors.Is(ended, harborline.ErrCallEnded) || errors.Is(ended, harborline.ErrRemoved) { // which is how a backend stops a recorder
		say("Stopping: %v.", ended)
		ended = nil
	}
	files.finish(time.Now())
	close(jobs)
	<-written
	for _, r := range files.all {
		results = append(results, r.outcome())
	}
	if last := &results[len(results)-1]; last.Err == nil {
		last.Err = ended
	}
	return results
}

// A job is a reel's next cluster, or nil after its last.
type job struct {
	to *reel
	c  *cluster
}

// writeAll does all of a recording's I/O, so that neither a slow disk nor the turn to a new file holds up the call.
func writeAll(jobs <-chan job, call string, create func() (Disk, error), failed func()) {
	for j := range jobs {
		r := j.to
		if r.err == nil {
			r.err = r.store(j.c, call, create)
		}
		if wrote := r.err == nil && j.c != nil; wrote && len(jobs) == 0 {
			r.err = r.disk.Sync()
		}
		if r.err != nil {
			failed()
		}
	}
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

package recorder

import (
	"slices"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/endpoint"
)

// A reel is one file on its way to the disk.
type reel struct {
	line timeline
	// Once the recording has turned to the next, it has its result, and takes only what that cannot: the last frames of those who
	// have left, and the pictures of those who stay until they have sent a key frame. So a turn loses nothing.
	turned time.Time
	people map[string]*person
	result Result

	// These are the writer's until it has ended.
	disk Disk
	file *matroska
	err  error
}

// reels are a recording's files, in order. The last is being filled, and those from open on are not finished. They do no I/O.
type reels struct {
	all   []*reel
	open  int
	books *account
	// blank is how each one's timeline begins. write takes a reel's next cluster, or nil after its last.
	blank timeline
	write func(*reel, *cluster)
}

func (r *reels) add()        { r.all = append(r.all, &reel{line: r.blank}) }
func (r *reels) last() *reel { return r.all[len(r.all)-1] }

func (r *reels) writer(to *reel) func(cluster) { return func(c cluster) { r.write(to, &c) } }

// look takes the attendance, and goes on to another file if that calls for one.
func (r *reels) look(now time.Time, all []endpoint.Attendee) {
	if r.books.look(now, all); r.books.turns() {
		r.turn(now)
		r.add()
		r.books.look(now, all)
	}
}

// turn ends the last one's account.
func (r *reels) turn(now time.Time) {
	last := r.last()
	last.turned, last.people = now, r.books.people()
	last.result = r.books.close(last.line.zero)
}

// take puts a frame in the newest file that has its sender, and can play it.
func (r *reels) take(f harborline.Frame) {
	last, who := r.last(), r.books.title(f)
	last.line.catchUp(f.At, r.writer(last))
	if who != "" && last.line.add(who, f) {
		r.books.keep(f)
		return
	}
	stays := who != ""
	if stays && !last.line.awaitsKey(who, f) {
		return
	}
	for _, earlier := range slices.Backward(r.all[r.open : len(r.all)-1]) {
		p := earlier.people[f.From]
		if p == nil || p.stay != f.Stay {
			continue
		}
		if stays && p.left { // what it shows now came after a break
			return
		}
		kept := earlier.line.add(p.title, f)
		if kept && stays {
			r.books.keep(f)
		}
		if !earlier.line.awaitsKey(p.title, f) {
			return
		}
	}
}

// flush passes on what is due, and finishes those that have had time for their last frames.
func (r *reels) flush(now time.Time) {
	for r.open < len(r.all)-1 && now.Sub(r.all[r.open].turned) > startWithin {
		r.finishOldest()
	}
	for _, each := range r.all[r.open:] {
		each.line.flush(now, r.writer(each))
	}
}

func (r *reels) finishOldest() {
	oldest := r.all[r.open]
	oldest.line.finish(r.writer(oldest))
	r.write(oldest, nil)
	oldest.result.Omitted = slices.Compact(slices.Sorted(slices.Values(append(oldest.result.Omitted, oldest.line.omitted...))))
	oldest.line, oldest.people = timeline{}, nil
	r.open++
}

// finish ends them all.
func (r *reels) finish(now time.Time) {
	for r.turn(now); r.open < len(r.all); {
		r.finishOldest()
	}
}

// store writes a cluster, or finishes the file. That is made only once there is something to put in it.
func (r *reel) store(c *cluster, call string, create func() (Disk, error)) error {
	if c == nil {
		if r.file == nil {
			return nil
		}
		return r.file.finish()
	}
	if r.file == nil {
		disk, err := create()
		if err != nil {
			return err
		}
		r.disk = disk
		if r.file, err = newMatroska(disk, call); err != nil {
			return err
		}
	}
	return r.file.write(*c)
}

// outcome is its Result once the writer has ended.
func (r *reel) outcome() Result {
	if r.result.Disk, r.result.Err = r.disk, r.err; r.file != nil {
		r.result.Length = r.file.length
	}
	return r.result
}

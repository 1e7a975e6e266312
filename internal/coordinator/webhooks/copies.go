package webhooks

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

// copying is how far a coordinator has got with copying the others' files.
type copying struct {
	// asked is when Unready first was.
	asked func() time.Time
	// headway is when it last copied one, or lacked none. full says that it has no room for one that it lacks.
	headway        headway
	full, caughtUp atomic.Bool
}

func (c *copying) begin() {
	c.asked = sync.OnceValue(time.Now)
	c.headway.note()
}

// Unready returns an error until this coordinator has once had every file, since its operator may then empty the next disk.
// It does not wait for files that it has no room for, or that have long been out of reach. It never blocks.
func (s *Sender) Unready() error {
	c, heard, unanswered := &s.copying, 0, 0
	if c.caughtUp.Load() {
		return nil
	}
	for _, p := range s.peers.list() {
		if !p.heard.IsZero() {
			heard++
		} else if p.failed.After(c.asked()) { // as an earlier release does
			unanswered++
		}
	}
	if heard < s.config.Coordinators/2 && heard+unanswered < s.config.Coordinators-1 {
		return errors.New("the other coordinators have yet to say which webhooks wait")
	}
	hopeless := c.full.Load() || c.headway.stuck()
	if n := len(s.lacking()); n > 0 && !hopeless {
		return fmt.Errorf("copying the webhooks that wait from the other coordinators: %d files to go", n)
	}
	c.caughtUp.Store(true)
	return nil
}

// HasAll reports whether this coordinator's disk has every file that is owed. Each is on a majority, so it asks as many.
func (s *Sender) HasAll(ctx context.Context) bool {
	return s.atMost(ctx, func(id int) error { return s.askAfter(ctx, id) }) == nil && len(s.lacking()) == 0
}

// Held lists the files on this coordinator's disk.
func (s *Sender) Held() []string { return s.spool.list() }

// CheckFiles is an error unless a stopped coordinator's Dir has a sound copy of each.
func CheckFiles(dir string, names []string) error {
	for _, name := range names {
		if _, err := (&spool{dir: dir}).read(name); err != nil {
			return fmt.Errorf("%s: %w (if it is there, first move it aside, or it is not copied again)", filepath.Join(dir, name), err)
		}
	}
	return nil
}

// lacking lists the files that are owed, and are not on this coordinator's disk.
func (s *Sender) lacking() []string {
	owed, _ := s.fileNames()
	return slices.DeleteFunc(owed, func(name string) bool { held, _ := s.spool.state(name); return held })
}

// copyFiles keeps this coordinator's files like the others'.
func (s *Sender) copyFiles(ctx context.Context) {
	for c := &s.copying; wait.For(ctx, watchEvery/2); {
		_, finished := s.fileNames()
		for _, name := range finished {
			if held, _ := s.spool.state(name); held {
				s.spool.finish(name)
			}
		}
		lacking, full := s.lacking(), false
		if len(lacking) == 0 {
			c.headway.note()
		}
		for _, name := range lacking {
			if full = !s.hasRoom(); full || ctx.Err() != nil {
				break
			} else if text, _ := s.fetch(ctx, name); text != nil && s.spool.write(name, text) == nil {
				c.headway.note()
			}
		}
		c.full.Store(full)
	}
}

// uncopied returns an error while some files may be on too few disks.
func (s *Sender) uncopied() error {
	if s.copying.full.Load() {
		return errNoRoom
	}
	copies := map[string]int{}
	for _, p := range s.peers.list() {
		for _, name := range slices.Concat(p.Held, p.Finished) {
			copies[name]++
		}
	}
	for _, name := range s.found {
		if held, _ := s.spool.state(name); held && copies[name] < s.config.Coordinators/2 {
			return errors.New("webhooks wait on this coordinator's disk that the others have yet to copy")
		}
	}
	if s.copying.headway.stuck() {
		return errors.New("this coordinator cannot copy some of the webhooks that wait")
	}
	return nil
}

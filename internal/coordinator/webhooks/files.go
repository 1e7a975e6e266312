package webhooks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A backup holds the joins and leaves that wait, in files. The coordinator that it is restored to sends them itself.
// Releases before the roster kept all of their events in such files, so theirs are sent alike.

// A filed event is one of a file's, which is a checksummed line with a JSON array of them.
type filed struct {
	backend.Event
	// Position is set for a report, which is read from the store instead.
	Position uint64 `json:"position,omitempty"`
	// Told is the latest that it can have happened, in Unix seconds.
	Told int64 `json:"told,omitempty"`
}

func encodeFile(events []filed) []byte {
	text, _ := json.Marshal(events)
	return durable.AppendLine(nil, text)
}

func (s *Sender) fileNames() (names []string) {
	entries, _ := os.ReadDir(s.config.Dir) // usually there is none
	for _, e := range entries {
		if filepath.Ext(e.Name()) == ".json" {
			names = append(names, e.Name())
		}
	}
	return names
}

// Files yields the joins and leaves that may still have to be sent, as far as this coordinator's roster knows, as files for Dir.
func (s *Sender) Files(yield func(name string, text []byte) bool) {
	for _, name := range s.fileNames() {
		if text, err := os.ReadFile(filepath.Join(s.config.Dir, name)); err == nil && !yield(name, text) {
			return
		}
	}
	p, now := s.committed(), s.config.Dates().Latest
	cursors := map[string]cursor{backend.PartyJoined: p.Joined, backend.PartyLeft: p.Left}
	for after := min(p.Joined.done(), p.Left.done()); ; {
		events := s.config.Outbox.Events(after, outboxPage)
		var owed []filed
		for _, e := range events {
			if c := cursors[kindOf(e)]; e.Position > c.Tried || c.Owed.has(e.Position) {
				owed = append(owed, filed{Event: stayEvent(e), Told: now.Unix()})
			}
			after = e.Position
		}
		if len(owed) > 0 && !yield(fmt.Sprintf("%016x-%d.json", now.UnixNano(), after), encodeFile(owed)) || len(events) < outboxPage {
			return
		}
	}
}

// sendFiles returns once there are none.
func (s *Sender) sendFiles(ctx context.Context) {
	for names, pause := s.fileNames(), firstRetry; len(names) > 0; pause = min(2*pause, lastRetry) {
		names = slices.DeleteFunc(names, func(name string) bool { return ctx.Err() != nil || s.sendFile(ctx, filepath.Join(s.config.Dir, name)) })
		if len(names) > 0 && !wait.For(ctx, pause) {
			return
		}
	}
}

// sendFile leaves in a file what was refused, and reports whether it is done with.
func (s *Sender) sendFile(ctx context.Context, path string) bool {
	var events []filed
	text, err := os.ReadFile(path)
	if err == nil && json.Unmarshal(durable.ReadLine(text), &events) != nil {
		err = errors.New("it is damaged")
	}
	if err != nil {
		s.Dropped.Add(1)
		s.config.Log.Error("a file of webhooks cannot be read, and is left where it is", "file", path, "err", err)
		return true
	}
	var requests errgroup.Group
	requests.SetLimit(retriesAtOnce)
	refused := make([]bool, len(events))
	for i, e := range events {
		requests.Go(func() error {
			if refused[i] = e.Position == 0 && !s.post(ctx, e.Event) && (ctx.Err() != nil || !s.givesUp(e.Event, e.Told)); refused[i] {
				wait.For(ctx, refusedPause)
			}
			return nil
		})
	}
	requests.Wait()
	var left []filed
	for i, e := range events {
		if refused[i] {
			left = append(left, e)
		}
	}
	// If either fails, some are only sent again.
	if len(left) == 0 {
		os.Remove(path)
	} else if len(left) < len(events) {
		durable.WriteFile(path, encodeFile(left))
	}
	return len(left) == 0
}

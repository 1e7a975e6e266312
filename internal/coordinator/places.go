package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/sys/durable"
)

const (
	// A file of places that has grown to mostPlaceBytes takes the place of the older one. That is about 50,000 calls.
	placesFile, olderSuffix, mostPlaceBytes = "places.jsonl", ".older", 64 << 20
	// mostUnsaved changes may wait for a slow disk. Any more are forgotten at the next restart.
	mostUnsaved = 16_384
)

// recall gives the desk the newest line of each call in the files. It returns the lines of the last retellFor.
func (l *lobby) recall(path string) (recent []desk.Kept) {
	newest := map[string]desk.Kept{}
	for _, name := range []string{path + olderSuffix, path} {
		text, _ := os.ReadFile(name)
		for line := range bytes.Lines(text) {
			var k desk.Kept
			if json.Unmarshal(durable.ReadLine(line), &k) == nil {
				newest[k.Call], recent = k, append(recent, k)
				for recent[0].At < k.At-retellFor {
					recent = recent[1:]
				}
			}
		}
	}
	l.blank = len(newest) == 0
	for _, k := range newest {
		l.desk.Recall(l.now(), k)
	}
	return recent
}

// retellFor is far longer than a sound disk takes to save an event.
const retellFor = 10 * time.Second

// retell tells again of the last joins and leaves before a restart. They are saved apart from the places, so a kill may have kept only those.
func (s *server) retell(recent []desk.Kept) {
	for _, k := range recent {
		last := recent[len(recent)-1].At
		for _, p := range k.Slots {
			for kind, at := range map[string]time.Duration{backend.PartyJoined: p.Arrived, backend.PartyLeft: p.Left} {
				if at != 0 && at >= last-retellFor {
					s.tellOf(kind, time.Unix(0, int64(at)), k.Call, p.Badge.Party, p.Stay, p.Returns)
				}
			}
		}
	}
}

// keep is called under the lobby's lock, so it must not wait for the disk: Hellos and removals go on when that hangs.
func (l *lobby) keep(k desk.Kept) {
	select {
	case l.unsaved <- &k:
	default:
	}
}

// savePlaces writes what keep is given, until ctx ends. Lines are not synced: they only have to outlive the process.
func (l *lobby) savePlaces(ctx context.Context, path string, log *slog.Logger) {
	for failing := false; ctx.Err() == nil || len(l.unsaved) > 0; {
		select {
		case <-ctx.Done():
		case first := <-l.unsaved:
			text := appendKept([]byte("\n"), first) // in case the last line was torn
			for range len(l.unsaved) {
				text = appendKept(text, <-l.unsaved)
			}
			err := appendPlaces(path, text)
			if err != nil && !failing {
				log.Error("cannot keep who is in which call, and will forget that at the next restart", "err", err)
			}
			failing = err != nil
		}
	}
}

func appendKept(b []byte, k *desk.Kept) []byte {
	text, _ := json.Marshal(k)
	return durable.AppendLine(b, text)
}

func appendPlaces(path string, text []byte) error {
	if info, err := os.Stat(path); err == nil && info.Size() >= mostPlaceBytes {
		if err := os.Rename(path, path+olderSuffix); err != nil {
			return err
		}
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Close())
}

package cluster

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// backupOf returns the frames of a backup of some reports, one in each.
func backupOf(reports archive.Position) (frames [][]byte) {
	for p := range reports {
		frames = append(frames, archive.Page{Summary: archive.Summary{Cluster: 1, Last: reports}, Records: []archive.Record{{Position: p + 1, ID: "c/p"}}}.Encode())
	}
	return frames
}

func sending(frames [][]byte) func(io.Writer) error {
	return func(to io.Writer) error { _, err := to.Write(bytes.Join(frames, nil)); return err }
}

func TestABackupReplacesItsFileOnlyWithAWholeOne(t *testing.T) {
	path, older, want := filepath.Join(t.TempDir(), "reports.bak"), backupOf(2), backupOf(4)
	err := saveBackup(path, func(to io.Writer) error { // another run overtakes it
		return errors.Join(sending(older[:1])(to), saveBackup(path, sending(want)), sending(older[1:])(to))
	})
	if err == nil {
		t.Error("the older one was not told that the file is another's")
	}
	for frames := range 3 {
		if saveBackup(path, sending(backupOf(3)[:frames])) == nil {
			t.Errorf("%d frames of 3 pass for a backup", frames)
		}
	}
	got, _ := os.ReadFile(path)
	if left, _ := os.ReadDir(filepath.Dir(path)); len(left) != 1 || !bytes.Equal(got, bytes.Join(want, nil)) {
		t.Errorf("it left %v, with %x", left, got)
	}
}

func TestABackupGoesThroughALinkAndIntoNothingButAFile(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.Symlink("target", "link"), os.Symlink("loop", "loop")); err != nil {
		t.Skip(err)
	}
	for path, want := range map[string]string{"link": "target", "new": "new", ".": "", "loop": "", "no/folder": ""} {
		if got, err := fileBehind(path); (err != nil) != (want == "") || err == nil && got != want {
			t.Errorf("%s leads to %q, %v", path, got, err)
		}
	}
}

func TestABackupIsAskedOfAnUpgradedCoordinatorFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := newFirst(t.Context(), []string{"old", "hung", "new"}, func(ctx context.Context, addr string) (s client.Status, _ error) {
			if addr == "hung" {
				<-ctx.Done()
			} else if addr == "new" {
				s.Size = 3
			}
			return s, ctx.Err()
		})
		if !slices.Equal(got, []string{"new", "old", "hung"}) {
			t.Errorf("it asks %q", got)
		}
	})
}

func TestAnAnswerIsWaitedForOnlyWhileItComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for bytesASecond, ends := range map[int64]bool{20: true, 2000: false} {
			var p progress
			ctx, cancel := p.within(t.Context(), askTimeout)
			for range 60 {
				p.Add(bytesASecond)
				time.Sleep(time.Second)
			}
			if (ctx.Err() != nil) != ends {
				t.Errorf("at %d bytes a second: %v", bytesASecond, ctx.Err())
			}
			cancel()
		}
	})
}

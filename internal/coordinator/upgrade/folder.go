package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/durable"
)

// labelFile names the format of everything in a data folder. Releases up to 833328a wrote none.
const labelFile = "FORMAT"

type label struct {
	Format   uint64   `json:"format"`
	Upgraded *History `json:"upgraded,omitempty"`
	// Founded is the index at which the new store's log began.
	Founded uint64 `json:"founded,omitempty"`
	// Resumed is how far the old release had gone on in keptFolder, when its reports were last taken from there.
	Resumed *History `json:"resumed,omitempty"`
}

// readLabel reports false if there is none that can be read.
func readLabel(dir string) (l label, ok bool) {
	text, err := os.ReadFile(filepath.Join(dir, labelFile))
	return l, err == nil && json.Unmarshal(durable.ReadLine(text), &l) == nil
}

func (l label) write(dir string) error {
	text, _ := json.Marshal(l)
	return durable.WriteFile(filepath.Join(dir, labelFile), durable.AppendLine(nil, text))
}

// The new files are made in a folder inside the old one. Its name says how far they have got, so a crash at any step loses nothing.
const (
	// draftFolder may be incomplete, and is begun again.
	draftFolder = "upgrade-draft"
	// While there is a readyFolder the old files move to keptFolder, and while there is a movingFolder the new ones move in.
	readyFolder, movingFolder = "upgrade-ready", "upgrade-moving"
	// keptFolder is a whole data folder of the earlier release. Nothing here deletes it.
	keptFolder = reports.KeptFolder
)

// damagedFile marks old files that could not be read. It outlasts a restart, since another coordinator may have begun to found.
const damagedFile = "DAMAGED"

// oldFiles are all that an earlier release kept, and that mark.
var oldFiles = []string{logFolder, archiveFolder, removalsFile, webhookFolder, damagedFile}

// rename is replaced by tests, to stop at each step.
var rename = durable.Rename

// replace closes the folder if it succeeds. fill adds to the new files, and returns the label's Founded.
func (f *Folder) replace(h History, fill func(draft string) (uint64, error)) error {
	if exists(f.dir, readyFolder) || exists(f.dir, movingFolder) {
		return install(f.dir)
	} else if exists(f.dir, keptFolder) {
		return fmt.Errorf("%s is left from another upgrade: move it away", f.Kept())
	}
	draft := filepath.Join(f.dir, draftFolder)
	err := os.RemoveAll(draft)
	if err == nil {
		founded, unfilled := fill(draft)
		err = errors.Join(unfilled, copyWebhooks(f.dir, draft), label{Format: archive.Format, Upgraded: &h, Founded: founded}.write(draft))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(draft))
	} else if err := rename(draft, filepath.Join(f.dir, readyFolder)); err != nil {
		return err
	}
	f.Close()
	return install(f.dir)
}

// install puts new files that are ready in place of the old.
func install(dir string) error {
	ready, moving, kept := filepath.Join(dir, readyFolder), filepath.Join(dir, movingFolder), filepath.Join(dir, keptFolder)
	if exists(dir, readyFolder) {
		if err := durable.MakeDir(kept); err != nil {
			return err
		}
		for _, name := range oldFiles {
			if err := ignoreMissing(rename(filepath.Join(dir, name), filepath.Join(kept, name))); err != nil {
				return err
			}
		}
		if err := rename(ready, moving); err != nil {
			return err
		}
	}
	if !exists(dir, movingFolder) {
		return nil
	}
	files, err := os.ReadDir(moving)
	for i := 0; i < len(files) && err == nil; i++ {
		err = rename(filepath.Join(moving, files[i].Name()), filepath.Join(dir, files[i].Name()))
	}
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(moving), durable.SyncDir(dir))
}

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

package upgrade

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/durable"
)

// What a coordinator of archive.SealingFormat kept beside its store.
const (
	// removalsFile has a line of JSON for each.
	removalsFile = "removals.jsonl"
	// webhookFolder has NUMBER.json for each list of events that waits, and in cursorFile the last report that was put in one.
	webhookFolder, cursorFile = "webhooks", "last-report"
)

// A Removal is a line of removalsFile. The store keeps it in the same words.
type Removal struct {
	Call  string `json:"call,omitempty"`
	Party string `json:"party,omitempty"`
	At    int64  `json:"at"`
	Until int64  `json:"until,omitempty"`
}

func (r Removal) submission() archive.Submission {
	body, _ := json.Marshal(r)
	return archive.Removal(body, r.Until*1000)
}

func readRemovals(dir string) (found []Removal, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, removalsFile))
	for line := range bytes.Lines(text) {
		if r := (Removal{}); json.Unmarshal(line, &r) == nil { // or it is torn, and was never acknowledged
			found = append(found, r)
		}
	}
	return found, ignoreMissing(err)
}

// distinct sorts removals in the order that they lapse, as the store needs them.
func distinct(all []Removal) []Removal {
	slices.SortFunc(all, func(a, b Removal) int {
		return cmp.Or(cmp.Compare(a.Until, b.Until), cmp.Compare(a.At, b.At), cmp.Compare(a.Call, b.Call), cmp.Compare(a.Party, b.Party))
	})
	return slices.Compact(all)
}

// firstUntold returns the first report whose webhook is neither sent nor waiting in the folder, or 0 if there has been no receiver.
func firstUntold(dir string) archive.Position {
	text, _ := os.ReadFile(filepath.Join(dir, webhookFolder, cursorFile))
	last, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil {
		return 0
	}
	return archive.Position(last + 1)
}

// copyWebhooks writes the events that wait as package webhook does. They name no position, so it treats them all as it does joins and leaves.
func copyWebhooks(from, to string) error {
	files, err := os.ReadDir(filepath.Join(from, webhookFolder))
	for _, file := range files {
		number, isList := strings.CutSuffix(file.Name(), ".json")
		if !isList {
			continue
		}
		text, err := os.ReadFile(filepath.Join(from, webhookFolder, file.Name()))
		var events []backend.Event
		if err != nil {
			return err
		} else if json.Unmarshal(text, &events) != nil {
			continue // the other coordinators have them, and the old file is kept
		}
		for i, e := range events {
			events[i].Data.Report = archive.Renew(e.Data.Report)
		}
		text, _ = json.Marshal(events)
		if err := durable.WriteFile(filepath.Join(to, webhookFolder, number+"-0.json"), durable.AppendLine(nil, text)); err != nil {
			return err
		}
	}
	return ignoreMissing(err)
}

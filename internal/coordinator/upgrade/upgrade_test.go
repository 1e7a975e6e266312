package upgrade

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/coordinator/webhooks"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/durable"
)

var errCrash = errors.New("crash")

// round starts three coordinators afresh, lets each try once, and reports whether they all had today's format.
func round(t *testing.T, r Release) (done bool) {
	var folders [3]*Folder
	dir := func(id int) string { return fmt.Sprint(r.Dir, "/disk", id) }
	for id := range folders {
		f, err := Open(dir(id))
		if folders[id] = f; errors.Is(err, errCrash) {
			return false
		} else if Must(t, err); f != nil {
			defer f.Close()
		}
	}
	ask := func(_ context.Context, id int, q Question) (Answer, error) {
		if folders[id] == nil {
			return AnswerOf(dir(id)), nil
		}
		return folders[id].Answer(q)
	}
	for id, f := range folders {
		if f != nil && errors.Is(f.Try(t.Context(), id, 3, ask), errCrash) {
			break
		}
	}
	return folders == [3]*Folder{}
}

// founder returns all that the one new store holds.
func founder(t *testing.T, r Release) (dir string, all archive.Page) {
	for id := range 3 {
		if candidate := fmt.Sprint(r.Dir, "/disk", id); exists(candidate, archiveFolder) && dir != "" {
			t.Fatalf("both %s and %s have a store", dir, candidate)
		} else if exists(candidate, archiveFolder) {
			dir = candidate
		}
	}
	db, err := openDB(dir, archiveFolder)
	Must(t, err)
	defer db.Close()
	a, err := archive.Open(db)
	Must(t, err)
	all, err = a.Page(archive.Want{Count: archive.FileRows})
	Must(t, err)
	return dir, all
}

// Only the coordinator that died early has one more removal, as if the others had not yet copied it.
func TestAnUpgradeThatStopsAtAnyStepLosesNothing(t *testing.T) {
	need.TimeOrCI(t)
	defer func() { rename = durable.Rename }()
	for _, name := range []string{"008c406", "a965b38"} {
		for crashAt, steps := 1, 1; crashAt <= steps; crashAt++ {
			r := Unpack(t, name)
			if len(r.Removals) > 0 {
				r.Removals = append(r.Removals, Removal{Call: "elsewhere"})
				Must(t, os.WriteFile(r.Dir+"/disk0/"+removalsFile, []byte(`{"call":"elsewhere","at":1,"until":2}`+"\n{\"call\":\"torn"), 0o600))
			}
			Must(t, durable.WriteFile(r.Dir+"/disk1/"+draftFolder+"/reports/left by a crash", nil))
			steps, rename = 0, func(from, to string) error {
				if steps++; steps == crashAt {
					return errCrash
				}
				return durable.Rename(from, to)
			}
			for rounds := 0; !round(t, r); rounds++ {
				if rounds > 5 {
					t.Fatalf("%s: it never ends after a crash at step %d", name, crashAt)
				}
			}
			holdsAll(t, r)
		}
	}
}

func holdsAll(t *testing.T, r Release) {
	t.Helper()
	dir, all := founder(t, r)
	if int(all.Last-all.Expired) != len(r.Reports) || all.Records[len(all.Records)-1].ID != r.Reports[len(r.Reports)-1].ID {
		t.Fatalf("%s: of %d reports, it has %+v", r.Name, len(r.Reports), all.Summary)
	}
	for _, want := range r.Removals {
		if !slices.ContainsFunc(all.Removals, func(kept archive.Record) bool {
			var got Removal
			return json.Unmarshal(kept.Body, &got) == nil && got.Call == want.Call && got.Party == want.Party
		}) || len(all.Removals) != len(r.Removals) {
			t.Fatalf("%s: its %d removals are not %+v", r.Name, len(all.Removals), r.Removals)
		}
	}
	owed := map[string]bool{}
	for _, rec := range all.Records {
		owed[rec.ID] = all.Untold > 0 && rec.Position >= all.Untold
	}
	for _, e := range waiting(t, dir) {
		owed[e.Data.ReportID], owed[e.Type] = true, true
	}
	for _, id := range r.Untold {
		if !owed[id] || !owed[backend.PartyJoined] {
			t.Fatalf("%s: the webhook of %s, or of its party's joining, is not among %v", r.Name, id, owed)
		}
	}
}

// waiting returns the webhooks that today's sender finds in a folder.
func waiting(t *testing.T, dir string) (all []backend.Event) {
	s, err := webhooks.Open(webhooks.Config{URL: "http://127.0.0.1:9", Secret: backend.WebhookSecret("whsec_" + strings.Repeat("A", 32)), Outbox: noOutbox{}, Coordinators: 1, Dates: func() (d consensus.Dates) { return }, Dir: dir + "/" + webhookFolder, Log: slog.New(slog.DiscardHandler)})
	Must(t, err)
	Must(t, s.Files(t.Context(), func(_ string, text []byte) bool {
		var some []backend.Event
		Must(t, json.Unmarshal(durable.ReadLine(text), &some))
		all = append(all, some...)
		return true
	}))
	return all
}

// If they did not, the tests would show less than they say.
func TestTheOlderDisksDifferAndHaveReportsThatAreOnlyInTheirLogs(t *testing.T) {
	for _, name := range []string{"008c406", "a965b38"} {
		r := Unpack(t, name)
		behind, ahead := openOldDisk(r.Dir+"/disk0"), openOldDisk(r.Dir+"/disk1")
		defer behind.close()
		defer ahead.close()
		n, err := reports.Found(t.TempDir(), 3, func(a *archive.Archive) error { return ahead.archive.CopyTo(t.Context(), a) })
		if Must(t, err); n >= len(r.Reports) || !behind.Last.Before(ahead.Last) {
			t.Errorf("%s: %d of %d reports were applied, and the logs end at %v and %v", name, n, len(r.Reports), behind.Last, ahead.Last)
		}
	}
}

func TestOnlyAFolderThatMustHaveEveryAcknowledgedReportFounds(t *testing.T) {
	old := func(term, index uint64, edit ...func(*Answer)) Answer {
		a := Answer{Format: archive.SealingFormat, History: History{7, raftlog.Point{Term: term, Index: index}}, Whole: true}
		for _, e := range edit {
			e(&a)
		}
		return a
	}
	empty, upgraded := Answer{Format: archive.Format}, Answer{Format: archive.Format, Upgraded: new(old(2, 9).History)}
	refilling, witness := func(a *Answer) { a.Whole = false }, func(a *Answer) { a.Heard = [5]uint64{1, 1} }
	// For each coordinator: f if it founds, j if it joins, and - if it waits.
	for name, c := range map[string]struct {
		answers []Answer
		want    string
	}{
		"the longest log":             {[]Answer{old(2, 5), old(2, 9), old(2, 8)}, "-f-"},
		"the later term":              {[]Answer{old(2, 50), old(3, 9), old(3, 10)}, "--f"},
		"equals":                      {[]Answer{old(2, 9), old(2, 9), old(2, 9)}, "f--"},
		"alone":                       {[]Answer{old(2, 9)}, "f"},
		"one empty":                   {[]Answer{empty, old(2, 9), old(2, 5)}, " f-"},
		"two empty":                   {[]Answer{empty, old(2, 9), empty}, " - "},
		"just restored":               {[]Answer{empty, old(1, 9), empty}, " f "},
		"the longest is refilling":    {[]Answer{old(2, 10, refilling), old(2, 9), old(2, 5)}, "-f-"},
		"one refilling and one empty": {[]Answer{old(2, 10, refilling), old(2, 9), empty}, "-- "},
		"two rolled back":             {[]Answer{old(2, 9), old(2, 9), old(2, 5, witness)}, "---"},
		"an entry on no log":          {[]Answer{old(2, 5), old(2, 5), old(2, 4, func(a *Answer) { a.Applied = 8 })}, "---"},
		"another cluster's":           {[]Answer{old(2, 9), old(2, 9), old(2, 5, func(a *Answer) { a.Cluster = 8 })}, "---"},
		"founded":                     {[]Answer{old(2, 5), upgraded, old(2, 9)}, "j j"},
		"the old release ran on":      {[]Answer{old(3, 12), upgraded, old(3, 12)}, "- -"},
	} {
		got := ""
		for id, a := range c.answers {
			switch p, err := choose(c.answers, id); {
			case a.Format == archive.Format:
				got += " "
			case err != nil:
				got += "-"
			case p.founds:
				got += "f"
			default:
				got += "j"
			}
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestALaterFormatIsRefusedByNameAndNeverAsDamage(t *testing.T) {
	const later = archive.Format + 1
	dir := t.TempDir()
	Must(t, label{Format: later}.write(dir))
	_, folder := Open(dir)
	frame := append(binary.BigEndian.AppendUint32([]byte{0, 0, 0, 1}, crc32.ChecksumIEEE([]byte{later})), later)
	_, backup := reports.Restore(t.TempDir(), 3, bytes.NewReader(frame))
	_, page := archive.ReadPage(bytes.NewReader(frame))
	_, entry := archive.ParseCommand([]byte{later})
	for what, err := range map[string]error{"folder": folder, "accept-loss": Alone(t.Context(), dir, 3), "backup": backup, "page": page, "entry": entry} {
		if text := fmt.Sprint(err); !strings.Contains(text, fmt.Sprint("format ", later)) || errors.Is(err, archive.ErrCorrupt) || strings.Contains(text, "empty") {
			t.Errorf("%s: %v", what, err)
		}
	}
}

// As when an operator copies an old release's databases into a folder that today's has labelled.
func TestAnOlderStoreIsNeverCalledCorrupt(t *testing.T) {
	r := Unpack(t, "a965b38")
	_, err := reports.Open(reports.Config{Peers: []string{"127.0.0.1:9"}, Dir: r.Dir + "/disk1", Retention: 1, Log: slog.New(slog.DiscardHandler)})
	if !strings.Contains(fmt.Sprint(err), "format 3") {
		t.Error(err)
	}
}

func TestAnOlderBackupThatIsCutShortIsRefused(t *testing.T) {
	EachRelease(t, func(t *testing.T, r Release) {
		text, err := os.ReadFile(r.Dir + "/late.bak")
		Must(t, err)
		if _, err := reports.Restore(t.TempDir(), 3, bytes.NewReader(text[:len(text)/2])); !strings.Contains(fmt.Sprint(err), "cut short") {
			t.Error(err)
		}
	})
}

type noOutbox struct{ webhooks.Outbox }

func (noOutbox) Webhooks() (uint64, []byte)        { return 0, nil }
func (noOutbox) Events(uint64, int) []roster.Event { return nil }

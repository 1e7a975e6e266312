package client

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/report"
)

func TestADevicesNextReportOfACallNamesItsStayThatCrashed(t *testing.T) {
	dir, box := t.TempDir(), Outbox{Dir: t.TempDir()}
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	keys, _ := auth.Load(dir, auth.Coordinator)
	stay := func(call string, id uint64, crashes bool) []string {
		token, _ := keys.JoinToken(call, "tech", time.Now(), time.Hour)
		if err := box.Mark(token, report.StayName(id)); err != nil {
			t.Fatal(err)
		} else if crashes {
			return nil
		}
		l, _ := box.Put(nil, token, report.Report{Call: call, Party: "tech", Stay: report.StayName(id)})
		return l.Report.Others
	}
	stay("c1", 1, true)
	if others := stay("c2", 2, false); len(others) > 0 {
		t.Errorf("another call's report names %v", others)
	}
	if others := stay("c1", 3, false); !slices.Equal(others, []string{report.StayName(1)}) {
		t.Errorf("the next report names %v", others)
	}
	if files, _ := os.ReadDir(box.Dir); len(files) != 2 {
		t.Errorf("two letters wait, and the outbox has %v", files)
	}
}

func TestAHangupThatWasKilledHoldsUpNoRedial(t *testing.T) {
	box, who := Outbox{Dir: t.TempDir()}, auth.Claims{Call: "c1", Party: "tech"}
	if err := os.WriteFile(box.leavingPath(who), nil, 0o600); err != nil || box.IsLeaving(who) {
		t.Error("what it left behind is waited for", err)
	}
}

package lab

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func TestPartiesPlayTheirTracksLimitsAndFiles(t *testing.T) {
	need.TimeOrCI(t)
	run := keepsPromises(t, "extras")
	verdict, err := check.Run(simtest.Load(t, "testdata/extras.yaml"), run)
	if err != nil {
		t.Fatal(err)
	}
	if len(verdict.Files) != 1 || !verdict.Files[0].Done {
		t.Errorf("the files are %+v", verdict.Files)
	}
	if len(verdict.Tracks) != 1 || verdict.Tracks[0].Kbps == 0 {
		t.Errorf("the tracks are %+v", verdict.Tracks)
	}
	var sent int64
	for _, line := range record.All[record.Link](run[record.LinksFile]) {
		if line.Link == "tech/line/up" {
			sent += line.OfferedBytes
		}
	}
	if sent > 10*1000*125 {
		t.Errorf("%d bytes were sent in 8 s, under a limit of 1,000 kbit/s", sent)
	}
}

package lab

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
)

// It leaves the verdict aside, since one cut leaves its party no way at all. scripts/audit times such calls.
func TestPartiesOnEveryKindOfNetworkHearEachOther(t *testing.T) {
	need.Time(t)
	for _, program := range []string{"ip", "unshare", "tayga", "tinyproxy"} {
		need.Program(t, program)
	}
	cmd, out := command(t, "networks")
	said, _ := cmd.CombinedOutput()
	t.Logf("%s", said)
	run, err := record.Read(out)
	if err != nil {
		t.Fatal(err)
	}
	var healed int64 // the last event
	for at := range record.All[record.Event](run[record.RunFile]) {
		healed = at
	}
	for _, party := range []string{"translated", "walled", "dual", "six"} {
		heard := map[string]bool{}
		for at, play := range record.All[record.Play](run[party]) {
			if at >= healed {
				heard[play.From] = true
			} else if party == "six" {
				t.Fatalf("%s heard %s while its only family was cut", party, play.From)
			}
			if party == "walled" && play.Path == "direct" {
				t.Fatalf("%s got past the proxy", play.From)
			}
		}
		if len(heard) != 3 {
			t.Errorf("after the faults, %s heard only %v", party, heard)
		}
	}
}

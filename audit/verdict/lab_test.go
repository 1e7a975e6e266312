package verdict_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/harborline/audit/verdict"
)

// labParty is the file of one of two parties, in a call in which all goes well.
func labParty(me, other string) string {
	text := fmt.Sprintf(`{"t_us":1,"ev":"join","party":%q}`+"\n", me)
	for _, kind := range []string{"video", "audio"} {
		for n := range frames {
			text += fmt.Sprintf(`{"t_us":%d,"ev":"capture","kind":%q,"frame":%d,"key":true,"sum":"s"}`+"\n", (n+1)*100_000, kind, n)
			text += fmt.Sprintf(`{"t_us":%d,"ev":"play","from":%q,"kind":%q,"frame":%d,"sum":"s"}`+"\n", (n+1)*100_000+50_000, other, kind, n)
		}
		for _, way := range [][2]string{{me, other}, {other, me}} {
			text += fmt.Sprintf(`{"t_us":4000000,"ev":"ledger","from":%q,"to":%q,"kind":%q,"captured":30,"played":30,"lost":0,"confirmed":true}`+"\n", way[0], way[1], kind)
		}
	}
	return text
}

func TestTheLabsSpoiledRecordsAreCaught(t *testing.T) {
	const last = `{"t_us":3050000,"ev":"play","from":"b","kind":"video","frame":29,"sum":"s"}`
	for promise, spoiled := range map[string]string{
		"":            last,
		"deadline":    strings.Replace(last, "3050000", "3401000", 1),
		"order, once": last + "\n" + last,
		"real":        strings.Replace(last, `"s"}`, `"t"}`, 1),
		"accounted":   last + "\n" + strings.Replace(last, "play", "lost", 1),
		"reconciled":  strings.Replace(last, "play", "lost", 1),
	} {
		dir := t.TempDir()
		os.WriteFile(filepath.Join(dir, "a.jsonl"), []byte(strings.Replace(labParty("a", "b"), last, spoiled, 1)), 0o644)
		os.WriteFile(filepath.Join(dir, "b.jsonl"), []byte(labParty("b", "a")), 0o644)
		v, err := verdict.CheckLab(dir)
		if err != nil || promise == "" && len(v.Broken) > 0 || promise != "" && v.Broken[promise] == nil {
			t.Errorf("%q: %v, %v", promise, v, err)
		}
	}
	if v, _ := verdict.CheckLab(t.TempDir()); v.Broken["audit"] == nil {
		t.Error("an empty record passes")
	}
}

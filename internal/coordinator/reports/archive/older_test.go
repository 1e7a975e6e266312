package archive

import (
	"fmt"
	"testing"
)

// internal/coordinator/upgrade opens what the releases wrote. These are the cases that their small data lacks.

func TestAnOlderIndexFindsEachCallsReportsInItsOwnGroup(t *testing.T) {
	a, file := newArchive(t), File{Name: "f", First: 1, Last: 3 * GroupRows}
	must(t, a.Absorb(Page{Summary: Summary{Cluster: 1, Sealed: file.Last, Last: file.Last}, Files: []File{file}}))
	var index []byte
	for group := range byte(3) {
		h := hashOf(fmt.Sprint("call", group))
		index = append(append(index, h[:callBytes]...), group)
	}
	must(t, a.Index(file, RenewIndex(index)))
	for group := range 3 {
		one, err := a.Find(fmt.Sprint("call", group, "/anyone"))
		must(t, err)
		all, err := a.FindCall(fmt.Sprint("call", group))
		must(t, err)
		for _, found := range []Found{one, all} {
			if len(found.Parts) != 1 || found.Parts[0].Group != group {
				t.Errorf("group %d: it looks in %+v", group, found.Parts)
			}
		}
	}
}

func TestAFirstBackupWhoseReportExpiredAndCameAgainKeepsTheLaterOne(t *testing.T) {
	a := newArchive(t)
	must(t, a.appendFirst(firstState{}, []Record{{1 << 16, 10, "c/a", []byte("old")}, {2 << 16, 20, "c/b", []byte("b")}}))
	must(t, a.appendFirst(firstState{forgotten: 11}, []Record{{9 << 16, 90, "c/a", []byte("new")}}))
	listed, err := a.List(0, PageBytes)
	must(t, err)
	found, err := a.Find("c/a")
	if must(t, err); len(listed.Records) != 2 || listed.Records[0].ID != "c/b" || string(found.Records[0].Body) != "new" {
		t.Errorf("it lists %v, and finds %v", listed.Records, found.Records)
	}
}

// The first release packed an entry of over 8 kB.
func TestAPackedEntryOfTheFirstFormatIsReplayed(t *testing.T) {
	a := newArchive(t)
	plain := appendBytes(appendBytes(appendNumbers(nil, FirstFormat, 100, 0, 0, 90), "c/a"), "body")
	entry := packer().EncodeAll(plain, []byte{firstPacked})
	must(t, a.Replay(entry))
	if found, err := a.Find("c/a"); err != nil || len(found.Records) != 1 || found.Records[0].Stored != 100 || EntryFormat(entry) != FirstFormat {
		t.Errorf("got %v, %v", found, err)
	}
}

func FuzzOlderEntriesNeverPanic(f *testing.F) {
	f.Add(appendBytes(appendBytes(appendNumbers(nil, FirstFormat, 100, 0, 1, 90), "c/a"), "body"))
	f.Add(append(appendJSON(appendNumbers(nil, SealingFormat, 100, 0, 0), nil), Pack([]Submission{{ID: "c/a"}})...))
	f.Fuzz(func(t *testing.T, entry []byte) { newArchive(t).Replay(entry) })
}

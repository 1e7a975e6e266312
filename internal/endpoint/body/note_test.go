package body

import "testing"

func TestANoteIsReadWithOrWithoutItsHolders(t *testing.T) {
	all := []Goodbye{{For: 1}, {For: 1, Leaving: true}}
	if got := ParseNote(AppendNote(nil, all, []uint64{7, 9}), 9); len(got) != 1 || !got[0].Leaving {
		t.Errorf("one device reads %+v", got)
	}
	if got := ParseNote(all[1].Append(all[0].Append(nil)), 9); len(got) != 2 {
		t.Errorf("of an earlier release's, it reads %+v", got)
	}
	if _, _, err := ParseGoodbye(AppendNote(nil, nil, []uint64{0, 0, 0})); err == nil {
		t.Error("an earlier release takes the holders for a goodbye")
	}
}

package registrar

import (
	"encoding/json"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestABatchKeepsEveryFieldAndIsRefusedIfCutShort(t *testing.T) {
	err := quick.Check(func(from int, id string, members [2]sharedMember) bool {
		for i, m := range members { // a registrar shares no more of a note
			members[i].Note = meet.Note{Key: m.Note.Key, Version: m.Note.Version, Where: m.Note.Where, Sealed: m.Note.Sealed, AgeMs: m.Note.AgeMs}
		}
		sent := Batch{from, []sharedCall{{id, members[:]}, {ID: "empty"}}}
		b := sent.Encode()
		for size := range b {
			if _, err := ParseBatch(b[:size]); err == nil {
				return false
			}
		}
		read, err := ParseBatch(b)
		want, _ := json.Marshal(sent)
		got, _ := json.Marshal(read)
		return err == nil && string(got) == string(want)
	}, nil)
	if err != nil {
		t.Error(err)
	}
}

func FuzzParseBatch(f *testing.F) {
	f.Add(Batch{1, []sharedCall{{"c", []sharedMember{{Region: "eu"}}}}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if read, err := ParseBatch(b); err == nil {
			if again, _ := ParseBatch(read.Encode()); !reflect.DeepEqual(read, again) {
				t.Errorf("%+v becomes %+v", read, again)
			}
		}
	})
}

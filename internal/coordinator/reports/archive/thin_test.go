package archive

import (
	"slices"
	"testing"
)

func TestOnePartysReportsDoNotCrowdOutAnothers(t *testing.T) {
	for most, want := range map[int][]int{50: {10, 10, 10, 10, 10}, 49: {10, 10, 10, 0, 10}, 20: {10, 0, 0, 0, 10}} {
		var records []Record
		for _, id := range []string{"c/a~1", "c/a~2", "c/a~3", "c/a~4", "c/b~1"} {
			var r Record
			r.ID, r.Body = id, make([]byte, 10)
			records = append(records, r)
		}
		var got []int
		for _, r := range Thin(records, most) {
			got = append(got, len(r.Body))
		}
		if !slices.Equal(got, want) {
			t.Errorf("with room for %d bytes, the bodies have %v", most, got)
		}
	}
}

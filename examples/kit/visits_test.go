package kit

import (
	"slices"
	"testing"
	"time"
)

func TestWhoeverComesAgainBeginsANewVisit(t *testing.T) {
	var v visits
	var got []int64
	for _, person := range []string{"doctor", "nurse", "nurse", "interpreter", "doctor", "doctor"} {
		got = append(got, v.enter(person, time.Unix(100, 0)).Unix())
	}
	if want := []int64{100, 100, 101, 101, 101, 102}; !slices.Equal(got, want) {
		t.Errorf("their visits began at %v, want %v", got, want)
	}
}

package roster

import (
	"bytes"
	"os"
	"testing"
	"time"
)

func TestAGapRemainsAfterMoreUnsettledHistoriesThanAreAccountedFor(t *testing.T) {
	s := New()
	s.Found(time.Hour)
	s.Apply(s.Founded, Entry{Settled: &Settled{History: s.Founded, First: true}})
	for between := range mostUnsettled + 3 {
		held := s.Founded
		s.Found(held + time.Second)
		s.Apply(s.Founded, Entry{Handed: &Handed{History: s.Founded, Held: held}})
		if closed := s.Missing.Closed(1); closed != (between <= mostUnsettled) {
			t.Errorf("after %d, closed is %v", between, closed)
		}
	}
}

// The snapshot is from before Missing had Between. Its first history was settled, and 0 has handed that in to its second.
func TestAGapClosesOnlyIfMostDisksHadEachHistorySinceTheLastThatWasSettled(t *testing.T) {
	const first, second = time.Hour, 2 * time.Hour
	stored, err := os.ReadFile("testdata/unsettled-1.snapshot")
	if err != nil {
		t.Fatal(err)
	}
	for held, want := range map[[3]time.Duration]bool{
		{second, second, first}: true,
		{second, first, first}:  false, // one that took part in the second has an old disk
		{second, second, 0}:     false, // only 0 vouches for the first
	} {
		s, err := Restore(bytes.NewReader(stored))
		if err != nil {
			t.Fatal(err)
		}
		s.Found(3 * time.Hour)
		for id, history := range held {
			s.Apply(s.Founded, Entry{Handed: &Handed{By: id, History: s.Founded, Held: history}})
		}
		if s.Missing.Closed(len(held)) != want {
			t.Errorf("with disks that had %v, closed is not %v", held, want)
		}
	}
}

func TestAGapClosesAfterAnyNumberOfHistoriesThatMostVouchFor(t *testing.T) {
	s := New()
	s.Found(time.Hour)
	s.Apply(s.Founded, Entry{Settled: &Settled{History: s.Founded, First: true}})
	for range 10 * mostUnsettled {
		held := s.Founded
		s.Found(held + time.Second)
		for id := range 2 {
			s.Apply(s.Founded, Entry{Handed: &Handed{By: id, Of: 3, History: s.Founded, Held: held}})
		}
	}
	s.Apply(s.Founded, Entry{Handed: &Handed{By: 2, Of: 3, History: s.Founded, Held: time.Hour}})
	if !s.Missing.Closed(3) {
		t.Error("the backend would be told that events may have been lost")
	}
}

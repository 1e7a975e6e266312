package roster

import (
	"bytes"
	"testing"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// expectNumberKept has so many other stays join after one, and then a snapshot read.
func expectNumberKept(t *testing.T, others uint64) {
	s, j := New(), &Join{Call: "c", Badge: meet.Certificate{Party: "a"}, Number: 7}
	s.Apply(epoch, Entry{Join: j})
	for n := range others {
		s.noteNumber("other", &Member{Number: n})
	}
	var b bytes.Buffer
	s.Snapshot()(&b)
	if s, err := Restore(&b); err != nil || s.NextReturns(j) != 1 {
		t.Errorf("its next join would have the id of its first: %v", err)
	}
}

func TestAStaysNumberIsKeptInASnapshot(t *testing.T) { expectNumberKept(t, 2*chunkSize) }

func TestAStaysNumberIsKeptHoweverManyJoinAfterIt(t *testing.T) {
	need.Time(t)
	need.Fix(t, "CR3")
	expectNumberKept(t, generations*numbersInGeneration)
}

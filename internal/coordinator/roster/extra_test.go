package roster

import (
	"bytes"
	"encoding/gob"
	"reflect"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func knowing(party string, noPicture bool) *Join {
	j := joinOf("c", party, "phone", 1)
	j.KnowsExtra, j.NoPicture = true, noPicture
	return j
}

func TestTheStateIsAnEarlierReleasesUntilEveryCoordinatorHasExtraPlaces(t *testing.T) {
	ours, theirs := New(), New()
	ours.admit(knowing("a", false))
	theirs.admit(joinOf("c", "a", "phone", 1)) // as it reads that entry
	if !reflect.DeepEqual(ours.calls, theirs.calls) {
		t.Errorf("they have %+v and %+v", ours.Call("c").Slots[0], theirs.Call("c").Slots[0])
	}
	j := NewJudge(epoch, ours, 3)
	for id, release := range []int{ThisRelease, 1, ThisRelease, ThisRelease} {
		j.Hear(epoch, Testimony{From: []int{0, 1, 2, 1}[id], Release: release, WantsExtra: true})
		for _, e := range j.Decide(epoch, epoch) {
			ours.Apply(epoch, e)
		}
		if last := id == 3; ours.TakesExtra("c") != last {
			t.Errorf("after testimony %d, TakesExtra is %v", id, !last)
		}
	}
	if Encode(Entry{Join: knowing("a", false)})[0] != plainFormat || Encode(Entry{Join: knowing("x", true)})[0] == plainFormat {
		t.Error("an earlier release must read a main place's Join, and must not take an extra one's for that")
	}
}

func TestASnapshotKeepsExtraPlacesWhereAnEarlierReleaseDoesNotTripOnThem(t *testing.T) {
	s := New()
	s.sweeps(3, epoch)
	s.Apply(epoch, Entry{Release: ThisRelease})
	offered := knowing("y", true)
	offered.Offer = true
	for _, j := range []*Join{knowing("a", false), knowing("x", true), offered} {
		if m := s.admit(j); m == nil || m.Slot.Extra() != j.NoPicture {
			t.Fatalf("%s has %+v", j.Badge.Party, m)
		}
	}
	var snapshot bytes.Buffer
	s.Snapshot()(&snapshot)
	in := gob.NewDecoder(bytes.NewReader(snapshot.Bytes()[len(snapshotFormat):]))
	if restored, err := Restore(&snapshot); err != nil || !reflect.DeepEqual(restored.calls, s.calls) || !restored.TakesExtra("other") {
		t.Errorf("it was restored as %+v (%v)", restored, err)
	}
	var earlier struct {
		Calls []struct {
			Members []struct{ Place Place }
			Heard   [4]uint32
		}
	}
	in.Decode(new(struct{ Date time.Duration }))
	if err := in.Decode(&earlier); err != nil || len(earlier.Calls[0].Members) != 1 {
		t.Errorf("an earlier release reads %+v (%v)", earlier, err)
	}
}

func TestADeviceThatDialsAgainForAKindThatIsFullLosesItsEarlierStay(t *testing.T) {
	s := New()
	s.Apply(epoch, Entry{Release: ThisRelease})
	for _, party := range []string{"w", "x", "y", "z"} {
		s.admit(knowing(party, true))
	}
	again := knowing("a", true)
	again.Number, again.Replaces = 2, s.admit(knowing("a", false)).Version
	if m := s.admit(again); m != nil || s.Call("c").Named("a") != nil || len(s.Call("c").rivals(again)) != wire.MainPlaces {
		t.Errorf("it has %+v, and the call %+v", m, s.Call("c").Named("a"))
	}
}

package meet

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestAHelloNamesExtraPlacesOnlyOnceItKnowsOfOne(t *testing.T) {
	for want, seen := range map[string]BySlot[uint64]{"[1,0,0,4]": {1, 3: 4}, "[1,0,0,0,0,6,0,0]": {1, 5: 6}} {
		var back BySlot[uint64]
		text, _ := json.Marshal(seen)
		if err := json.Unmarshal(text, &back); string(text) != want || back != seen {
			t.Errorf("%v is written as %s, want %s, and read as %v (%v)", seen, text, want, back, err)
		}
	}
}

func TestAQuietIsUnderstoodBetweenReleases(t *testing.T) {
	sent := Quiet{Seat: 7, Lanes: wire.Slot(1).Lanes() | wire.Slot(5).Lanes()}
	text, _ := json.Marshal(sent)
	var got Quiet
	if err := json.Unmarshal(text, &got); !reflect.DeepEqual(got, sent) {
		t.Errorf("sent %+v, got %+v (%v)", sent, got, err)
	}
	var older struct{ Lanes uint16 }
	if err := json.Unmarshal(text, &older); err != nil || older.Lanes != 0xf0 {
		t.Errorf("an older coordinator reads %s as %+v (%v)", text, older, err)
	}
	if err := json.Unmarshal([]byte(`{"seat":7,"lanes":240}`), &got); got.Lanes != 0xf0|wire.ExtraLanes {
		t.Errorf("an older relay, which has heard no extra place, is read as %+v (%v)", got, err)
	}
}

package meet

import (
	"encoding/json"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// BySlot has something for each of a call's places. Its JSON has only the main ones while the rest are zero, as it had before there were more.
type BySlot[T comparable] [wire.Places]T

func (b BySlot[T]) MarshalJSON() ([]byte, error) {
	if [wire.Places - wire.MainPlaces]T(b[wire.MainPlaces:]) == [wire.Places - wire.MainPlaces]T{} {
		return json.Marshal(b[:wire.MainPlaces])
	}
	return json.Marshal(b[:])
}

// A Quiet says which of a call's slots a relay has not heard for QuietAfter, by their lanes.
type Quiet struct {
	Seat  uint32
	Lanes wire.Mask
	// Heard are those seated there that it has heard within FreeAfter.
	Heard []Silence
}

// quietJSON lists the extra lanes that are not quiet, since a relay that knows of none has heard none, and an older coordinator takes only 16 bits of Lanes.
type quietJSON struct {
	Seat     uint32    `json:"seat"`
	Lanes    wire.Mask `json:"lanes,omitempty"`
	NotQuiet wire.Mask `json:"not_quiet,omitempty"`
	Heard    []Silence `json:"heard,omitempty"`
}

func (q Quiet) MarshalJSON() ([]byte, error) {
	return json.Marshal(quietJSON{q.Seat, q.Lanes & wire.MainLanes, wire.ExtraLanes &^ q.Lanes, q.Heard})
}

func (q *Quiet) UnmarshalJSON(text []byte) error {
	var j quietJSON
	err := json.Unmarshal(text, &j)
	*q = Quiet{j.Seat, j.Lanes&wire.MainLanes | wire.ExtraLanes&^j.NotQuiet, j.Heard}
	return err
}

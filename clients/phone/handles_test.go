package phone

import (
	"reflect"
	"testing"
)

func TestEveryHandleHasAFieldThatJavaCanTellItApartBy(t *testing.T) {
	for _, handle := range []any{&Call{}, &Track{}, &OutgoingFile{}, &IncomingFile{}, &Networks{}, &Picture{}, &Orders{}} {
		if _, has := reflect.TypeOf(handle).Elem().FieldByName("Serial"); !has {
			t.Errorf("%T has none", handle)
		}
	}
	if a, b := NewPicture(), NewPicture(); a.Serial == b.Serial {
		t.Error("two pictures are equal")
	}
}

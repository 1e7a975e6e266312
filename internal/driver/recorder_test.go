package driver

import (
	"reflect"
	"testing"

	"github.com/harborline/harborline/internal/endpoint"
)

// The endpoint's own tests show that the others learn what SetDecoders is given.
func TestARecorderSaysThatItTakesEveryCodec(t *testing.T) {
	ctx, _ := WithRecorder(t.Context())
	d := Start(Config{Networks: noNetworks()})
	defer d.Stop()
	d.ServeRecorder(ctx)
	want := new(endpoint.Endpoint)
	want.SetDecoders(endpoint.H264 | endpoint.VP8 | endpoint.AV1)
	decoders := func(e *endpoint.Endpoint) reflect.Value { return reflect.ValueOf(e).Elem().FieldByName("decoders") }
	if !decoders(d.endpoint).Equal(decoders(want)) {
		t.Error("it would cost a call its AV1")
	}
}

package sealed

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/report"
)

// without returns a type as it was before some fields were added, at any depth.
func without(t reflect.Type, added ...string) reflect.Type {
	if t.Kind() == reflect.Slice {
		return reflect.SliceOf(without(t.Elem(), added...))
	} else if t.Kind() != reflect.Struct || t == reflect.TypeFor[time.Time]() {
		return t
	}
	var kept []reflect.StructField
	for _, f := range reflect.VisibleFields(t) {
		if !f.Anonymous && !slices.Contains(added, f.Name) {
			kept = append(kept, reflect.StructField{Name: f.Name, Type: without(f.Type, added...), Tag: f.Tag})
		}
	}
	return reflect.StructOf(kept)
}

// The reader has to make up a list within a list.
func TestAFileFromBeforeSpellsGivesItsReportsByteForByte(t *testing.T) {
	older := without(reflect.TypeFor[row](), "Spells", "Troubles", "Dialled", "Client")
	var data bytes.Buffer
	var want []string
	writer := parquet.NewWriter(&data, parquet.SchemaOf(reflect.New(older).Interface()))
	for n := range 12 {
		r := report.Report{Call: "c", Party: "p", Started: time.Unix(1e9, 0)}
		for i := range n % 4 {
			r.Streams = append(r.Streams, report.Stream{From: fmt.Sprint(i), BadSeconds: n})
			r.Moves = append(r.Moves, report.Move{AtMs: n})
		}
		body, _ := r.Canonical()
		w := reflect.New(older)
		must(t, json.Unmarshal(body, w.Interface()))
		w.Elem().FieldByName("Position").SetInt(int64(n + 1))
		must(t, writer.Write(w.Interface()))
		want = append(want, string(body))
	}
	must(t, writer.Close())
	file, err := open("older", bytes.NewReader(data.Bytes()), int64(data.Len()))
	must(t, err)
	got, err := readPart(file, archive.File{First: 1, Last: 12}.PartAt(1), "")
	must(t, err)
	for n := range want {
		if string(got[n].Body) != want[n] {
			t.Errorf("got %s\nwant %s", got[n].Body, want[n])
		}
	}
}

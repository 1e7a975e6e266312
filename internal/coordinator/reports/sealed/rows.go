package sealed

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/report"
)

// A row is a report in typed columns, which are named as in its JSON. docs/sealed-reports.md lists them.
type row struct {
	Position int64 `parquet:"position,delta"`
	Stored   int64 `parquet:"stored,delta,timestamp(millisecond)"`
	report.Report
	// These are set only if the other columns would not give back the same bytes, as for a report from a newer coordinator.
	RawID   string `parquet:"raw_id,optional"`
	RawJSON []byte `parquet:"raw_json,optional"`
}

var schema = parquet.SchemaOf(row{})

func rowOf(r archive.Record) row {
	w := row{Position: int64(r.Position), Stored: r.Stored}
	// What Parquet keeps of a time is its nanoseconds since 1970.
	json.Unmarshal(r.Body, &w.Report) // if this fails, so does the comparison
	w.Started = time.Unix(0, w.Started.UnixNano())
	if back := w.record(); back.ID != r.ID || !bytes.Equal(back.Body, r.Body) {
		w.RawID, w.RawJSON, w.Call = r.ID, r.Body, archive.CallOf(r.ID)
	}
	return w
}

func (w *row) record() archive.Record {
	r := archive.Record{Position: archive.Position(w.Position), Stored: w.Stored, ID: w.RawID, Body: w.RawJSON}
	if w.RawID == "" {
		if w.Started = w.Started.UTC(); w.Ledgers == nil {
			w.Ledgers = []report.Ledger{}
		}
		r.ID = w.ID()
		r.Body, _ = json.Marshal(w.Report) // only a year beyond 9999 can fail, and nanoseconds do not reach it
	}
	return r
}

// renew takes a row of archive.SealingFormat. Its stay was 0 for a party's first report in a call, and counted on from 2, in the id too.
func (w *row) renew() {
	n, _ := strconv.ParseUint(w.Stay, 10, 64)
	if w.Stay = ""; w.RawID != "" {
		w.RawJSON = archive.Renew(w.RawJSON)
	} else if n > 0 {
		id := fmt.Sprint(w.ID(), ".", n)
		w.Stay = report.StayName(n)
		w.RawJSON, w.RawID = w.record().Body, id
	}
}

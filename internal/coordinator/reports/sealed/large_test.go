package sealed

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Every string in these is short and sound, so no limit on strings would keep them out.
func TestLargeReportsDoNotMakeTheirNeighboursCostlyToRead(t *testing.T) {
	need.Time(t)
	records := someRecords(300)
	for n := 1; n < len(records); n++ {
		r := report.Report{Call: "large", Party: rand.Text(), Started: time.Unix(1e9, 0).UTC(), Ledgers: []report.Ledger{}}
		for range 350 {
			r.Moves = append(r.Moves, report.Move{To: rand.Text(), Path: rand.Text(), Network: rand.Text(), Why: rand.Text()})
		}
		records[n].ID = r.ID()
		records[n].Body, _ = json.Marshal(r)
	}
	storage := s3test.Start(t, nil)
	b, f, err := put(t, storage, records)
	must(t, err)
	var fetched atomic.Int64
	storage.Harm(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		seen := httptest.NewRecorder()
		next.ServeHTTP(seen, r)
		fetched.Add(int64(seen.Body.Len()))
		next.ServeHTTP(w, r)
	})
	got, err := b.Read(t.Context(), f.PartAt(f.First), "c")
	if err != nil || !reflect.DeepEqual(got, records[:1]) || fetched.Load() > 4<<20 {
		t.Errorf("got %d reports and %v, by fetching %d bytes of %d", len(got), err, fetched.Load(), f.Size)
	}
	last, err := b.Read(t.Context(), f.PartAt(f.Last), "")
	if err != nil || !reflect.DeepEqual(last, records[len(records)-len(last):]) {
		t.Errorf("the last part has %d other reports, %v", len(last), err)
	}
	index, err := b.Index(t.Context(), f)
	must(t, err)
	if again, err := b.Reindex(t.Context(), f); err != nil || !reflect.DeepEqual(again, index) {
		t.Errorf("the file gives another index, %v", err)
	}
}

func TestASlowDownloadGoesOnWhileBytesCome(t *testing.T) {
	t.Setenv("AWS_REGION", "test")
	synctest.Test(t, func(t *testing.T) {
		b, err := Open("http://127.0.0.1:9/reports")
		must(t, err)
		for pause, ends := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
			b.transport.RoundTripper = trickle(pause)
			if _, err := b.get(t.Context(), "file", 0, 0); (err == nil) != ends {
				t.Errorf("with %v between pieces: %v", pause, err)
			}
		}
	})
}

// A trickle answers in a hundred pieces, so far apart.
type trickle time.Duration

func (pause trickle) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		for n := 0; n < 100 && wait.For(r.Context(), time.Duration(pause)); n++ {
			w.Write(make([]byte, 50_000))
		}
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body, Header: http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}}, nil
}

func TestLongStringsStayOutOfTheFooterAndALongOneTakesOneRequest(t *testing.T) {
	records := someRecords(40)
	for n := range records {
		noise := make([]byte, 30_000)
		rand.Read(noise)
		r := report.Report{Call: "c", Party: "p", Region: hex.EncodeToString(noise), Started: time.Unix(1e9, 0).UTC(), Ledgers: []report.Ledger{}}
		records[n].ID = r.ID()
		records[n].Body, _ = json.Marshal(r)
	}
	storage := s3test.Start(t, nil)
	b, f, err := put(t, storage, records)
	must(t, err)
	data := storage.Read(f.Name)
	if footer := binary.LittleEndian.Uint32(data[len(data)-8:]); footer > 50_000 {
		t.Errorf("the footer has %d bytes", footer)
	}
	var requests atomic.Int32
	storage.Harm(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		requests.Add(1)
		next.ServeHTTP(w, r)
	})
	if _, err := b.blocksOf(t.Context(), f).ReadAt(data, 0); err != nil || requests.Load() > 1 || f.Size <= blockBytes {
		t.Errorf("%d bytes took %d requests: %v", f.Size, requests.Load(), err)
	}
}

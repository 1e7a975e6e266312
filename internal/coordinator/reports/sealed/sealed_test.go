package sealed

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fill gives every field of a value something other than zero.
func fill(v reflect.Value, n int) {
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(1e9, int64(n)).UTC()))
	case v.CanInt():
		v.SetInt(int64(n))
	case v.CanUint():
		v.SetUint(uint64(n))
	case v.CanFloat():
		v.SetFloat(float64(n) / 3)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint("<é", n))
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0), n)
		fill(v.Index(1), n+1)
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field, n)
		}
	}
}

// someRecords starts with a bare report, and two that the columns cannot hold. The rest use every field.
func someRecords(count int) (records []archive.Record) {
	for n := range count {
		r := report.Report{Call: "c", Party: "p", Started: time.Unix(1e9, 0).UTC(), Ledgers: []report.Ledger{}}
		if n == 1 {
			r.Started = time.Date(2400, 1, 1, 0, 0, 0, 0, time.UTC)
		} else if n > 2 {
			fill(reflect.ValueOf(&r).Elem(), n)
		}
		body, _ := json.Marshal(r)
		if n == 2 {
			body = append([]byte(`{"of_the_future":1,`), body[1:]...)
		}
		records = append(records, archive.Record{Position: archive.Position(n + 7), Stored: 1e12 + int64(n), ID: r.ID(), Body: body})
	}
	return records
}

func put(t *testing.T, storage *s3test.Storage, records []archive.Record) (*Bucket, archive.File, error) {
	b, err := Open(storage.URL)
	must(t, err)
	draft := NewDraft()
	for _, r := range records {
		must(t, draft.Add(r))
	}
	f, err := b.Put(t.Context(), draft, 1)
	return b, f, err
}

func TestReportsComeBackByteForByteFromTypedColumns(t *testing.T) {
	storage, want := s3test.Start(t, nil), someRecords(archive.GroupRows+100)
	b, f, err := put(t, storage, want)
	must(t, err)
	first, err := b.Read(t.Context(), f.PartAt(f.First), "")
	must(t, err)
	second, err := b.Read(t.Context(), f.PartAt(f.Last), "")
	must(t, err)
	if !reflect.DeepEqual(append(first, second...), want) {
		t.Errorf("got %d and %d records, starting with %s", len(first), len(second), first[0].Body)
	}
	for call, want := range map[string][]archive.Record{"c": want[:3], archive.CallOf(want[1500].ID): want[1500:1501], "none": nil} {
		if got, err := b.Read(t.Context(), f.PartAt(f.First), call); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("call %s: got %d records, %v", call, len(got), err)
		}
	}
	for n, r := range want[:5] {
		if raw := rowOf(r).RawJSON != nil; raw != (n == 1 || n == 2) {
			t.Errorf("kept as raw JSON: %v: %s", raw, r.Body)
		}
	}
	if _, again, _ := put(t, storage, want); again.Name != f.Name {
		t.Errorf("the same reports made %s and %s", f.Name, again.Name)
	}
}

func TestADamagedFileGivesAnErrorOrTheRightReports(t *testing.T) {
	storage, want := s3test.Start(t, nil), someRecords(10)
	b, f, err := put(t, storage, want)
	must(t, err)
	sound := storage.Read(f.Name)
	damaged := [][]byte{nil, {}, sound[:len(sound)-1]}
	for at := 0; at < len(sound); at += len(sound) / 20 {
		flipped := bytes.Clone(sound)
		flipped[at] ^= 1
		damaged = append(damaged, flipped)
	}
	for i, data := range damaged {
		storage.Write(f.Name, data)
		if got, err := b.Read(t.Context(), f.PartAt(f.First), ""); err == nil {
			t.Errorf("damage %d went unnoticed, and gave %d reports", i, len(got))
		}
	}
	storage.Write(indexName(f.Name), []byte("1234567"))
	if _, err := b.Index(t.Context(), f); err == nil {
		t.Error("another index was believed")
	}
}

func TestStorageThatLosesWhatItTookGetsNoManifest(t *testing.T) {
	for _, lost := range []string{".parquet", indexFolder} {
		storage := s3test.Start(t, nil)
		storage.Harm(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodPut && strings.Contains(r.URL.Path, lost) {
				return
			}
			next.ServeHTTP(w, r)
		})
		if _, _, err := put(t, storage, someRecords(10)); err == nil {
			t.Errorf("a file was verified without its %s", lost)
		}
	}
}

// A column that went would make every old file unreadable.
func TestEveryDocumentedColumnIsThere(t *testing.T) {
	text, err := os.ReadFile("../../../../docs/sealed-reports.md")
	must(t, err)
	lines := regexp.MustCompile("(?m)^\\| (`.*?) \\|").FindAllStringSubmatch(string(text), -1)
	for _, line := range lines {
		for name := range strings.SplitSeq(strings.ReplaceAll(line[1], "`", ""), ", ") {
			if _, ok := schema.Lookup(strings.Split(strings.ReplaceAll(name, "[]", ".list.element"), ".")...); !ok {
				t.Errorf("no column %s", name)
			}
		}
	}
	for _, path := range schema.Columns() {
		if name := strings.Join(path, "."); name != strings.ToLower(name) {
			t.Errorf("%s needs a parquet tag", name)
		}
	}
	if len(lines) < 5 {
		t.Errorf("found only %d lines of columns", len(lines))
	}
}

// A cluster sealed them all. It is then restored, from a backup or snapshots that have only some, or others in their places.
func TestARestoredClusterTakesTheStartOfAFileOnlyIfThatHasItsReports(t *testing.T) {
	all, other := someRecords(archive.GroupRows+100), someRecords(10)
	other[4].Stored++
	for _, c := range []struct {
		cluster        uint64
		records        []archive.Record
		hasRest, takes bool
	}{
		{2, all[:10], false, true}, {1, all[:archive.GroupRows], false, true}, {2, all[:archive.GroupRows+1], false, true},
		{2, other, false, false}, {1, all[:10], true, false}, {1<<32 | 2, all[:10], false, false},
	} {
		storage := s3test.Start(t, nil)
		b, whole, err := put(t, storage, all)
		must(t, err)
		draft := NewDraft()
		draft.Repeats = func(string) bool { return c.hasRest }
		for _, r := range c.records {
			must(t, draft.Add(r))
		}
		f, err := b.Put(t.Context(), draft, c.cluster)
		if must(t, err); (f.Name == whole.Name) != c.takes {
			t.Errorf("cluster %x sealed %d reports as %s", c.cluster, len(c.records), f.Name)
		}
		var got []archive.Record
		for first := f.First; first <= f.Last; first = f.PartAt(first).Last + 1 {
			some, err := b.Read(t.Context(), f.PartAt(first), "")
			must(t, err)
			got = append(got, some...)
		}
		index, err := b.Index(t.Context(), f)
		if err != nil {
			index, err = b.Reindex(t.Context(), f)
		}
		if must(t, err); !reflect.DeepEqual(got, c.records) || !bytes.Equal(index, draft.index.Encode()) {
			t.Errorf("of %d reports, %d come back, with an index of %d bytes", len(c.records), len(got), len(index))
		}
		_, err = b.Index(t.Context(), whole) // a later backup names it
		must(t, err)
	}
}

// It has a longer --seal-after than before, or the backup has more of that hour than the file has.
func TestARestoredClusterThatMakesALongerFileRepeatsNoReport(t *testing.T) {
	need.Fix(t, "G8b")
	storage, all := s3test.Start(t, nil), someRecords(15)
	b, _, err := put(t, storage, all[:10])
	must(t, err)
	draft := NewDraft()
	for _, r := range all {
		must(t, draft.Add(r))
	}
	f, err := b.Put(t.Context(), draft, 2)
	if must(t, err); len(storage.Files()) > 1 && f.Last > all[9].Position {
		t.Errorf("the first ten are in both of %q", storage.Files())
	}
}

func TestADamagedFileThatNoManifestVouchesForIsNotParsed(t *testing.T) {
	all := someRecords(15)
	b, whole, err := put(t, s3test.Start(t, nil), all)
	must(t, err)
	data, err := b.get(t.Context(), whole.Name, 0, 0)
	must(t, err)
	for at := 0; at < len(data); at += len(data) / 20 {
		damaged, draft := bytes.Clone(data), NewDraft()
		damaged[at] ^= 1
		must(t, b.put(t.Context(), whole.Name, damaged))
		if _, err := b.Last(t.Context(), whole.Name); err == nil {
			t.Fatalf("it was read though byte %d is damaged", at)
		}
		for _, r := range all[:10] {
			must(t, draft.Add(r))
		}
		if _, took := b.startOf(t.Context(), []string{whole.Name}, draft.file, draft); took {
			t.Fatalf("it was taken though byte %d is damaged", at)
		}
	}
}

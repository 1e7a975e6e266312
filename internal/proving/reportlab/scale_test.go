package reportlab

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/s3test"
)

// wordy is report n at its least compressible: every name is a UUID, and its start and meetings are as random as real ones.
func (s samples) wordy(n int) report.Report {
	r, random, names, meetings := s.report(n, 1), rand.New(rand.NewPCG(s.seed, ^uint64(n))), map[string]string{}, map[string]uint32{}
	uuid := func(name *string) {
		if names[*name] == "" {
			x := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
			names[*name] = x[:8] + "-" + x[8:12] + "-" + x[12:16] + "-" + x[16:20] + "-" + x[20:]
		}
		*name = names[*name]
	}
	for i := range r.Ledgers {
		l := &r.Ledgers[i]
		pair := min(l.From, l.To) + max(l.From, l.To)
		meetings[pair] = cmp.Or(meetings[pair], random.Uint32())
		l.Meeting = meetings[pair]
		uuid(&l.From)
		uuid(&l.To)
	}
	for i := range r.Streams {
		uuid(&r.Streams[i].From)
	}
	for i := range r.Moves {
		uuid(&r.Moves[i].To)
	}
	uuid(&r.Call)
	uuid(&r.Party)
	r.Started, r.Seconds = r.Started.Add(-time.Duration(random.Int64N(int64(time.Hour)))), r.Ledgers[0].Captured/30
	return r
}

// wordyEvery is how many files there are for each one of wordy reports.
const wordyEvery = 8

// mixed is report n of a store whose files are of either kind.
func (s samples) mixed(n int) report.Report {
	if n/archive.FileRows%wordyEvery == 1 {
		return s.wordy(n)
	}
	return s.report(n, 1)
}

// BenchmarkReadingASealedReport reads at random through the API of a coordinator that has HARBORLINE_SEALED sealed reports, a million unless set.
// Nothing of a file is cached between reads. A hundred million take 15 GB, and two hours of CPU to seal.
func BenchmarkReadingASealedReport(b *testing.B) {
	count, _ := strconv.Atoi(cmp.Or(os.Getenv("HARBORLINE_SEALED"), "1000000"))
	storage, fresh, files := s3test.Start(b, nil), newSamples(Target{}), max(count/archive.FileRows+1, 2)
	last := archive.Position(files * archive.FileRows)
	page := archive.Page{Summary: archive.Summary{Cluster: 1, Applied: 10, Sealed: last, Last: last}, Files: make([]archive.File, files)}
	var sealers errgroup.Group
	sealers.SetLimit(runtime.GOMAXPROCS(0))
	for f := range files {
		sealers.Go(func() (err error) {
			page.Files[f], err = sealFile(b, storage, f, fresh.mixed)
			return err
		})
	}
	if err := sealers.Wait(); err != nil {
		b.Fatal(err)
	}

	began := time.Now()
	cluster, err := Layout{Size: 1, Patience: time.Hour, Flags: func(c *Cluster) []string {
		if _, err := reports.Restore(c.data(0), 1, bytes.NewReader(page.Encode())); err != nil {
			b.Fatal(err)
		}
		return []string{"--bucket", storage.URL}
	}}.Form(b.Context(), build(b, ""), b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer cluster.Close()
	b.Logf("indexed %d reports in %v, in %.1f bytes of disk each", page.Last, time.Since(began).Round(time.Second), float64(cluster.DiskUse(0))/float64(page.Last))

	c, operator := cluster.client(), newSamples(cluster.Target).operator()
	defer c.Close()
	var took []time.Duration
	for b.Loop() {
		want := fresh.mixed(rand.N(int(last)))
		began := time.Now()
		if got, err := c.Get(b.Context(), cluster.Addrs[0], operator, want.ID()); err != nil || !reflect.DeepEqual(got, want) {
			b.Fatal(got, err)
		}
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(milliseconds(took[len(took)/2]), "median-ms")
	b.ReportMetric(milliseconds(took[len(took)*99/100]), "p99-ms")
	b.ReportMetric(float64(cluster.PeakMemory())/1e6, "peak-MB")
}

func sealFile(b *testing.B, storage *s3test.Storage, f int, sample func(int) report.Report) (archive.File, error) {
	bucket, err := sealed.Open(storage.URL)
	draft, text, began := sealed.NewDraft(), 0, time.Now()
	for n := f * archive.FileRows; n < (f+1)*archive.FileRows && err == nil; n++ {
		r := sample(n)
		body, _ := json.Marshal(r)
		text, err = text+len(body), draft.Add(archive.Record{Position: archive.Position(n + 1), Stored: time.Now().UnixMilli(), ID: r.ID(), Body: body})
	}
	if err != nil {
		return archive.File{}, err
	}
	file, err := bucket.Put(b.Context(), draft, 1)
	b.Logf("file %d: %d bytes of JSON a report, %d in the file and 11 in its index; made, sealed and verified at %.0f a second",
		f, text/archive.FileRows, file.Size/archive.FileRows, archive.FileRows/time.Since(began).Seconds())
	return file, err
}

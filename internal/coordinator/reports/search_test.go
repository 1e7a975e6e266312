package reports

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/s3test"
)

var searched = flag.Int("searched", 100, "how many thousand reports BenchmarkSearch stores")

func twoPartyReport(party, other string) archive.Submission {
	r := report.Report{Call: fmt.Sprintf("%x", rand.Uint64()), Party: party, Stay: report.StayName(rand.Uint64()), Started: time.Now(), Client: "js v1.2.0 Chrome/140 Windows"}
	meeting := rand.Uint32()
	for i, kind := range []string{"audio", "video", "audio", "video"} {
		ends := [...]string{party, other, party}
		r.Ledgers = append(r.Ledgers, report.Ledger{From: ends[i/2], To: ends[i/2+1], Kind: kind, Captured: rand.N(30_000), Played: rand.N(30_000), Lost: rand.N(999), Meeting: meeting})
	}
	spells := report.Spells{{At: rand.N(300), Seconds: 1, Cause: report.Uplink, Leg: report.Sender}, {At: 300 + rand.N(300), Seconds: 2, Cause: report.Downlink, Leg: report.Receiver}}
	r.Streams = []report.Stream{{From: other, Seconds: 600, BadSeconds: 3, Kbps: rand.N(2500), Spells: spells, Meeting: meeting}}
	body, _ := r.Canonical()
	return archive.Submission{ID: r.ID(), Born: 1 << 50, Body: body}
}

// Each thousand reports are stored a minute after the last. One party has ten of them all.
func BenchmarkSearch(b *testing.B) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	d, err := openOffline(b.TempDir())
	must(err)
	defer d.Close(new(sync.WaitGroup))
	s, a := &Store{disk: d}, d.archive
	s.config.Bucket, _ = sealed.Open(s3test.Start(b, nil).URL)
	apply := func(c archive.Command) {
		_, err := a.Apply(a.State().Applied+1, c)
		must(err)
	}
	someone := func() string { return fmt.Sprintf("auth0|%x", rand.Uint64()) }
	for n := range *searched {
		c := archive.Command{Now: int64(n) * 60_000}
		if n%(*searched/10) == 0 {
			c.Reports = append(c.Reports, twoPartyReport("anna", someone()))
		}
		for len(c.Reports) < 1000 {
			c.Reports = append(c.Reports, twoPartyReport(someone(), someone()))
		}
		apply(c)
	}
	search := func(where string) {
		for _, tenths := range []int{10, 1} {
			q := archive.Query{Party: "anna", From: int64(*searched*(10-tenths)) * 6000, Until: 1 << 50}
			b.Run(fmt.Sprint(where, "/", tenths, "-tenths"), func(b *testing.B) {
				for b.Loop() {
					found := 0
					for run := (archive.Run{Last: 1}); run.UpTo < run.Last; found += len(run.Records) {
						run, err = a.Search(q, run.UpTo)
						must(err)
						must(s.searchFiles(b.Context(), q, &run))
					}
					if found != tenths {
						b.Fatal("found", found)
					}
				}
			})
		}
	}
	search("disk")
	for at := a.State().Sealed; at < a.State().Last; {
		draft := sealed.NewDraft()
		for !draft.Full() && at < a.State().Last {
			page, err := a.List(at, 1<<16)
			must(err)
			for i := 0; i < len(page.Records) && !draft.Full(); i, at = i+1, at+1 {
				must(draft.Add(page.Records[i]))
			}
		}
		f, err := s.config.Bucket.Put(b.Context(), draft, 1)
		must(err)
		b.Logf("%d bytes a report", f.Size/int64(f.Last-f.First+1))
		apply(archive.Command{Now: a.State().Now, Seal: &f})
	}
	for a.State().Dropped < a.State().Sealed {
		apply(archive.Command{Now: a.State().Now})
	}
	search("sealed")
}

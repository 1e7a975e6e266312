package cluster

import (
	"errors"
	"log"
	"log/slog"
	"math"
	"net/url"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/distances"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/sys/settings"
)

// coordinatorFlags are what the command reads into a coordinator.Config.
type coordinatorFlags struct {
	coordinator.Config
	keys, distances string
	bucket          string
	verbose         bool
}

func coordinatorCommand() *cobra.Command {
	var f coordinatorFlags
	cmd := &cobra.Command{
		Use:         "coordinator",
		Short:       "Run one coordinator, which sets up calls and stores their reports",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{settings.Strict: ""},
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.complete(); err != nil {
				return err
			}
			// With GOMEMLIMIT the heap may grow to four times what is live, which saves a tenth of the CPU. It is off because only the operator
			// knows what memory there is to spare. Set it above 100,000 calls. See journal/coordinators-at-scale.md.
			if debug.SetMemoryLimit(-1) < math.MaxInt64 && os.Getenv("GOGC") == "" {
				debug.SetGCPercent(300)
			} else {
				go cli.PaceCollector(cmd.Context(), 128<<20) // any stranger can make garbage. See journal/bugs/a-flood-bought-garbage.md.
			}
			f.Log.Info("keeping reports", "retention", f.Store.Retention, "bucket", f.Store.Bucket.Folder())
			return coordinator.Run(cmd.Context(), f.Config)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.Store.Peers, "peers", []string{"127.0.0.1:7400"}, "the `host:port` of every coordinator of this cell, this one's too, in the same order at each")
	flags.IntVar(&f.Store.ID, "id", 0, "this coordinator's place in --peers, from 0")
	flags.StringVar(&f.Cell, "cell", "", "the `name` of this coordinator's cell in cells.yaml, which lies among its keys (default: cell 0, which needs no such file)")
	flags.StringVar(&f.Listen, "listen", "", "the `host:port` to serve on, TCP and UDP (default: its own among --peers)")
	// This is off because it opens a port with no TLS. Give it a private address wherever the cluster is monitored. There is no gain to measure.
	// See journal/operations.md.
	flags.StringVar(&f.Metrics, "metrics", "", "also serve /metrics, /healthz, /readyz and /fleet on this `host:port`, without TLS")
	// Pages cannot check the cluster's own certificate, so they need this port. It is off because it wants a public one. Give it wherever people
	// call from browsers. There is no gain to measure. See journal/browser.md.
	flags.StringVar(&f.Web, "web", "", "also take browsers' hellos and reports on this `host:port`")
	publicFlags(flags, &f.Public)
	// This spares a backend from polling. It is off because there is no receiver until you write one. Under faults each event came 1.2 to 1.4
	// times, and none was missing; the gain over polling was not measured. See journal/doors.md.
	flags.StringVar(&f.Webhook, "webhook", "", "the `URL` to tell of joins, leaves and stored reports; the same at every coordinator")
	flags.IntVar(&f.MaxConnections, "max-connections", coordinator.DefaultMaxConnections, "how many to keep open, at about 70 kB each")
	// With three hours or less, a backend can end 1,000 calls a second for ever; with the default, 6. It is off because it refuses tokens that
	// were made days ahead. Give it if the backend ends every call, and there are more than that. See journal/removals-for-ever.md.
	flags.DurationVar(&f.TokenLife, "token-life", 0, "how long after it was made a token can join, and so how long removals are kept; the same at every coordinator (default: 30 days)")
	cli.KeysFlag(flags, &f.keys)
	flags.StringVar(&f.Store.Dir, "data", "", "the `folder` for reports (required)")
	// Only this or a restore forms a cluster. It is off so that one which has lost every disk waits for its restore, and does not start afresh. Give it for
	// the first start only. There is no gain to measure. journal/report-store.md says why an empty disk is not trusted.
	flags.BoolVar(&f.Store.Bootstrap, "bootstrap", false, "form a new cluster if every coordinator is empty")
	// Sealed, a report takes 125 to 278 bytes for 1,046 to 1,590 of JSON, and the disks keep a day in place of up to 4.5 TB each. It is off
	// because it needs object storage. Give it once the retention would outgrow the disks. See journal/store-thirty-days.md.
	flags.StringVar(&f.bucket, "bucket", "", "seal old reports into Parquet at this S3 `URL`, https://HOST/BUCKET/FOLDER, with the key from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY")
	flags.DurationVar(&f.Store.SealAfter, "seal-after", reports.DefaultSealAfter, "how long reports stay on the coordinators' disks, with --bucket")
	flags.DurationVar(&f.Store.Retention, "retention", reports.DefaultRetention, "how long reports are kept")
	// With this a call that its region cannot seat goes to the nearest that can; without it all regions count alike. It is off because only the
	// operator knows the round trips. Give it with three regions or more. The gain was not measured. See journal/fleet-policy.md.
	flags.StringVar(&f.distances, "distances", "", "a YAML `file` of round trips between regions in ms, as {eu: {us: 90}}")
	// This is off because any stranger can fail a handshake, and so fill the log. Give it while coordinators cannot reach each other. There is no
	// gain to measure, and no journal entry.
	flags.BoolVarP(&f.verbose, "verbose", "v", false, "also log Raft's troubles and failed handshakes")
	cmd.MarkFlagRequired("data")
	return cmd
}

func (f *coordinatorFlags) complete() (err error) {
	if f.Store.Peers, err = client.ParseURL(strings.Join(f.Store.Peers, ",")); err != nil {
		return err
	}
	if f.Cell != "" && f.Cell != backend.FirstCell && f.bucket != "" { // so that every cell may be given the same
		f.bucket = strings.TrimRight(f.bucket, "/") + "/cell-" + f.Cell
	}
	if f.bucket != "" {
		if f.Store.Bucket, err = sealed.Open(f.bucket); err != nil {
			return err
		}
	}
	if err := f.Store.Check(); err != nil {
		return err
	}
	if f.MaxConnections < 1 {
		return errors.New("--max-connections must be positive")
	}
	if f.TokenLife != 0 && (f.TokenLife < time.Minute || f.TokenLife > cell.MaxTokenLife) {
		return errors.New("--token-life must be from 1m to 720h")
	}
	if u, err := url.Parse(f.Webhook); f.Webhook != "" && (err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http") {
		return errors.New("--webhook must be an https or http URL")
	}
	if f.Listen == "" {
		f.Listen = f.Store.Peers[f.Store.ID]
	}
	level := slog.LevelInfo
	if f.verbose {
		level = slog.LevelDebug
	}
	f.Log = slog.New(slog.NewTextHandler(log.Writer(), &slog.HandlerOptions{Level: level}))
	if f.distances != "" {
		if f.Distances, err = distances.Load(f.distances); err != nil {
			return err
		}
	}
	f.Keys, err = auth.Load(f.keys, auth.Coordinator)
	return err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/clients/web"
	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/ops/local"
)

func init() {
	cmd := &cobra.Command{
		Use:   "web --url URLS --out DIR",
		Short: "Write the call page and the JavaScript API into a folder, for any web server",
		Long: "Web compiles the endpoint to WebAssembly, which needs Go and the source, and writes it with the call page.\n" +
			"A link to a call is then the page's address, a #, and a token.",
		Example: "  harborline web --url https://c0.example.org,https://c1.example.org,https://c2.example.org --out /var/www/call",
		Args:    cobra.NoArgs,
	}
	urls := cmd.Flags().StringSlice("url", nil, "the coordinators' `URLs` for browsers (required)")
	out := cmd.Flags().String("out", "", "the `folder` to write (required)")
	cmd.MarkFlagRequired("url")
	cmd.MarkFlagRequired("out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for _, url := range *urls {
			if !strings.HasPrefix(url, "https://") && !strings.HasPrefix(url, "http://") {
				return fmt.Errorf("--url %q: want https://HOST[:PORT]", url)
			}
		}
		site, err := web.Build(cmd.Context())
		if err == nil {
			err = site.Bundle()
		}
		if err != nil {
			return cli.Failure(err)
		}
		site.Point(*urls)
		site.Compress()
		if err := site.Write(*out); err != nil {
			return cli.Failure(err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. A first call downloads %.2f MB with Brotli, or %.2f with gzip.\n",
			*out, float64(site.Size(".br"))/1e6, float64(site.Size(".gz"))/1e6)
		return nil
	}
	root.AddCommand(cmd)
}

// servePage serves the call page for a local cluster until ctx ends. It is built
// meanwhile, so that nobody waits for the compiler but a browser that comes early.
func servePage(ctx context.Context, c *local.Cluster, complaints io.Writer) error {
	listener, err := net.Listen("tcp", c.PageAddr)
	if err != nil {
		return err
	}
	build := sync.OnceValues(func() (web.Site, error) {
		site, err := web.Build(ctx)
		if err == nil {
			site.Point(c.WebURLs)
		} else if ctx.Err() == nil {
			fmt.Fprintln(complaints, "The links will not work:", err)
		}
		return site, err
	})
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if site, err := build(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else {
			site.ServeHTTP(w, r)
		}
	})}
	context.AfterFunc(ctx, func() { server.Close() })
	go build()
	go server.Serve(listener)
	return nil
}

// printLinks names the call by the time, since the store remembers those of earlier runs.
func printLinks(w io.Writer, c *local.Cluster) error {
	now := time.Now()
	call := "call-" + now.Format("0102-150405")
	tech, techErr := c.Keys.JoinToken(call, "tech", now, 24*time.Hour)
	clinic, clinicErr := c.Keys.JoinToken(call, "clinic", now, 24*time.Hour)
	if err := errors.Join(techErr, clinicErr); err != nil {
		return err
	}
	fmt.Fprintf(w, `
The cluster is up. For a call, open each of these links in its own window. Wear headphones, or they will hear each other.

  tech:    http://%[1]s/#%[2]s

  clinic:  http://%[1]s/#%[3]s

In a page of your own: new Call({url: '%[4]s', token})
`, c.PageAddr, tech, clinic, strings.Join(c.WebURLs, ","))
	return nil
}

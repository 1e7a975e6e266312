package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

// A Party is a scripted party in a browser, on the JavaScript API. Its JSON is what pages/party.html is told.
type Party struct {
	Browser string `json:"browser"`
	// URL lists the coordinators' ports for browsers.
	URL         string `json:"url"`
	Token       string `json:"token"`
	Region      string `json:"region"`
	LongLink    bool   `json:"longLink"`
	LongDelayMs int64  `json:"longDelayMs"`
	Vouch       bool   `json:"vouch"`
	ReceiveOnly bool   `json:"receiveOnly"`

	Start            time.Time     `json:"start"`
	Duration, Linger time.Duration `json:"-"`
}

// SiteIn returns where the client's files are, in the folder that a run's browsers share.
func SiteIn(shared string) string { return filepath.Join(shared, "site") }

// Play appends the party's records to a file, and returns once its report is acknowledged.
func (p Party) Play(ctx context.Context, shared, records string) error {
	file, err := os.OpenFile(records, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	ctx, cancel := context.WithDeadline(ctx, p.Start.Add(p.Duration+p.Linger))
	defer cancel()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)

	mux := http.NewServeMux()
	mux.Handle("GET /src/", http.FileServer(http.Dir(SiteIn(shared))))
	mux.HandleFunc("POST /records", func(_ http.ResponseWriter, r *http.Request) {
		if lines, err := io.ReadAll(r.Body); err == nil {
			file.Write(lines)
		}
	})
	mux.HandleFunc("POST /end", func(_ http.ResponseWriter, r *http.Request) {
		switch trouble, _ := io.ReadAll(r.Body); string(trouble) {
		case "":
			end(nil)
		case "late":
			end(ErrUnfair)
		default:
			end(fmt.Errorf("in %s: %s", p.Browser, trouble))
		}
	})
	script, _ := json.Marshal(p)
	query := url.Values{"script": {string(script)}, "ms": {fmt.Sprint(p.Duration.Milliseconds())}}
	if err := show(ctx, mux, "party.html?"+query.Encode(), Window{Browser: p.Browser, Film: FilmIn(shared)}); err != nil {
		return err
	}
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

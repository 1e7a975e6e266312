// Package web builds and serves the browser's client: the call page, the JavaScript API under it,
// and the endpoint as WebAssembly. The last is compiled from source when it is wanted, so it needs Go.
package web

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"mime"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/andybalholm/brotli"

	"github.com/harborline/harborline/clients/web/strip"
	"github.com/harborline/harborline/internal/sys/release"
)

//go:embed src page index.html example.html selftest.html
var sources embed.FS

// Module is the endpoint's path in a Site.
const Module = "src/worker/endpoint.wasm"

// A Site is files by their paths. Any static web server can serve it.
type Site map[string][]byte

// Build compiles the endpoint, and returns it among the other files.
func Build(ctx context.Context) (Site, error) {
	wasm, err := compile(ctx)
	if err != nil {
		return nil, err
	}
	site, err := readSources()
	site[Module] = wasm
	return site, err
}

func readSources() (Site, error) {
	site := Site{}
	return site, fs.WalkDir(sources, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			site[name], err = sources.ReadFile(name)
		}
		return err
	})
}

// Point tells the page where the coordinators are.
func (s Site) Point(coordinators []string) {
	url, _ := json.Marshal(strings.Join(coordinators, ","))
	s["page/cluster.js"] = fmt.Appendf(nil, "export const url = %s;\n", url)
}

// compile looks for the source where this program was built from.
func compile(ctx context.Context) ([]byte, error) {
	out, err := os.MkdirTemp("", "harborline-web")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(out)
	out = filepath.Join(out, "endpoint.wasm")
	cmd := exec.CommandContext(ctx, "go", "build", "-buildmode=c-shared", "-trimpath", "-buildvcs=false", "-o", out,
		"-ldflags=-s -w -X github.com/harborline/harborline/internal/sys/release.builder="+release.Version(), "github.com/harborline/harborline/clients/web/endpoint")
	cmd.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=")
	if _, file, _, _ := runtime.Caller(0); filepath.IsAbs(file) {
		cmd.Dir = filepath.Dir(file)
	}
	if said, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("the browser's endpoint is compiled from source, which needs Go and a clone of Harborline: %w\n%s", err, said)
	}
	wasm, err := os.ReadFile(out)
	if err == nil {
		wasm, err = strip.Module(wasm)
	}
	if err != nil {
		return nil, err
	}
	return strip.Pack(wasm)
}

// Compress adds each file's .br and .gz, for servers that can use them. It takes many seconds.
func (s Site) Compress() {
	for name, data := range maps.Clone(s) {
		s[name+".br"] = pack(data, func(w io.Writer) io.WriteCloser {
			return brotli.NewWriterOptions(w, brotli.WriterOptions{Quality: brotli.BestCompression, LGWin: 24})
		})
		s[name+".gz"] = pack(data, func(w io.Writer) io.WriteCloser {
			z, _ := gzip.NewWriterLevel(w, gzip.BestCompression)
			return z
		})
	}
}

// Size adds up the files whose names end so.
func (s Site) Size(suffix string) (bytes int) {
	for name, data := range s {
		if strings.HasSuffix(name, suffix) {
			bytes += len(data)
		}
	}
	return bytes
}

// Write puts the site in a folder.
func (s Site) Write(dir string) (err error) {
	for name, data := range s {
		name = filepath.Join(dir, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, data, 0o644))
	}
	return err
}

func pack(data []byte, compressor func(io.Writer) io.WriteCloser) []byte {
	var packed bytes.Buffer
	w := compressor(&packed)
	w.Write(data)
	w.Close()
	return packed.Bytes()
}

// ServeHTTP is for loopback, and so compresses nothing.
func (s Site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(r.URL.Path, "/")
	if name == "" {
		name = "index.html"
	}
	data, ok := s[name]
	if !ok {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(data)))
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(data))
}

// Package s3test gives a test some object storage that it can harm. That is gofakes3, in memory,
// unless HARBORLINE_TEST_BUCKET names a real bucket, whose key is then in the usual variables.
package s3test

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

func init() {
	// Set for the whole process, since parallel tests may not, and inherited by the coordinators that it starts.
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		os.Setenv(name, cmp.Or(os.Getenv(name), "test"))
	}
}

// A Fault stands in front of the storage. It may answer for itself, or call next.
type Fault func(w http.ResponseWriter, r *http.Request, next http.Handler)

// Refuse answers every request with one of S3's errors.
func Refuse(status int, code string) Fault {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
	}
}

// Faults are the ways in which storage fails as a whole.
var Faults = map[string]Fault{
	"down":        func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
	"refuses key": Refuse(http.StatusForbidden, "InvalidAccessKeyId"),
	"hangs": func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	},
	"full": func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPut {
			Refuse(http.StatusForbidden, "QuotaExceeded")(w, r, next)
		} else {
			next.ServeHTTP(w, r)
		}
	},
}

// Impostors are what a proxy answers while the storage behind it is away.
var Impostors = map[string]Fault{
	"a bare 404": func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) },
	"a web page": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		fmt.Fprint(w, "<html><body>Back soon</body></html>")
	},
	"half an error": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set("Content-Length", "100")
		w.WriteHeader(http.StatusInternalServerError)
		fmt.Fprint(w, "<Error><Code>Inter")
	},
}

// A Storage is an empty folder in a bucket.
type Storage struct {
	// URL is for --bucket, and passes through the fault.
	URL string

	t              testing.TB
	fault          atomic.Pointer[Fault]
	direct         *minio.Client
	bucket, folder string
}

// Start serves on a listener, or if that is nil on loopback, until the test ends.
func Start(t testing.TB, listener net.Listener) *Storage {
	s := &Storage{t: t, folder: rand.Text() + "/"}
	serve := func(l net.Listener, h http.Handler) string {
		if l == nil {
			var err error
			l, err = net.Listen("tcp", "127.0.0.1:0")
			s.must(err)
		}
		server := &http.Server{Handler: h, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
		go server.Serve(l)
		t.Cleanup(func() { server.Close() })
		return fmt.Sprint("http://127.0.0.1:", l.Addr().(*net.TCPAddr).Port)
	}
	address := os.Getenv("HARBORLINE_TEST_BUCKET")
	if address == "" {
		memory := s3mem.New()
		s.must(memory.CreateBucket("reports"))
		address = serve(nil, withNoRules(gofakes3.New(memory).Server())) + "/reports"
	}
	target, err := url.Parse(address)
	s.must(err)
	s.bucket, target.Path = strings.Trim(target.Path, "/"), ""
	s.direct, err = minio.New(target.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Secure: target.Scheme == "https"})
	s.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, 0)
	s.URL = serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := s.fault.Load(); fault != nil && *fault != nil {
			(*fault)(w, r, proxy)
		} else {
			proxy.ServeHTTP(w, r)
		}
	})) + "/" + s.bucket + "/" + s.folder
	return s
}

// withNoRules answers for lifecycle rules, which gofakes3 would take for a listing.
func withNoRules(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("lifecycle") {
			Refuse(http.StatusNotFound, "NoSuchLifecycleConfiguration")(w, r, next)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// KeepVersions turns them on, for the whole bucket.
func (s *Storage) KeepVersions() { s.must(s.direct.EnableVersioning(s.t.Context(), s.bucket)) }

// Versions returns the name of each version that has bytes, current or not.
func (s *Storage) Versions() (names []string) {
	for object := range s.direct.ListObjectsIter(s.t.Context(), s.bucket, minio.ListObjectsOptions{Prefix: s.folder, Recursive: true, WithVersions: true}) {
		if s.must(object.Err); !object.IsDeleteMarker {
			names = append(names, strings.TrimPrefix(object.Key, s.folder))
		}
	}
	return names
}

func (s *Storage) must(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

// Harm sets the fault, or with nil ends it.
func (s *Storage) Harm(f Fault) { s.fault.Store(&f) }

// Files returns the names of the Parquet files.
func (s *Storage) Files() (names []string) {
	for object := range s.direct.ListObjectsIter(s.t.Context(), s.bucket, minio.ListObjectsOptions{Prefix: s.folder, Recursive: true}) {
		if s.must(object.Err); strings.HasSuffix(object.Key, ".parquet") {
			names = append(names, strings.TrimPrefix(object.Key, s.folder))
		}
	}
	return names
}

// Read returns a file's bytes, or nil if it is gone.
func (s *Storage) Read(name string) []byte {
	object, err := s.direct.GetObject(s.t.Context(), s.bucket, s.folder+name, minio.GetObjectOptions{})
	s.must(err)
	defer object.Close()
	data, err := io.ReadAll(object)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil
	}
	s.must(err)
	return data
}

// Write replaces a file, or with nil deletes it.
func (s *Storage) Write(name string, data []byte) {
	if data == nil {
		s.must(s.direct.RemoveObject(s.t.Context(), s.bucket, s.folder+name, minio.RemoveObjectOptions{}))
		return
	}
	_, err := s.direct.PutObject(s.t.Context(), s.bucket, s.folder+name, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{DisableContentSha256: true})
	s.must(err)
}

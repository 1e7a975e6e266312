//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/parquet-go/parquet-go"
)

const bucketName = "reports"

// A bucket stands in for S3.
type bucket struct {
	// Flags tell a coordinator of it.
	Flags []string
	// Down makes it refuse every request.
	Down atomic.Bool
	// Missing makes it deny that it has any file.
	Missing atomic.Bool

	files *s3mem.Backend
	out   record
}

// newBucket serves until the process ends. Coordinators that start later inherit the bucket's key.
func newBucket(addr, dir string) *bucket {
	s := &bucket{files: s3mem.New(), out: open(filepath.Join(dir, "clerk.log"))}
	s.Flags = []string{"--bucket", "http://" + addr + "/" + bucketName + "/audit", "--seal-after", "5s"}
	os.Setenv("AWS_ACCESS_KEY_ID", "audit")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "audit")
	s.files.CreateBucket(bucketName)
	storage := gofakes3.New(s.files).Server()
	server := &http.Server{Addr: addr, ErrorLog: log.New(io.Discard, "", 0)} // it would complain of each reader that gives up
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case s.Down.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		case s.Missing.Load() && r.Method == http.MethodGet && r.URL.RawQuery == "":
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		default:
			storage.ServeHTTP(w, r)
		}
	})
	go func() { log.Fatal(server.ListenAndServe()) }()
	return s
}

// Conclude records every row of every Parquet file, as a customer's own query would find it.
func (s *bucket) Conclude() {
	type row struct {
		Position int64  `parquet:"position"`
		Call     string `parquet:"call"`
		Party    string `parquet:"party"`
		Stay     string `parquet:"stay"`
		Issued   int64  `parquet:"issued"`
	}
	s.out.put("bucket")
	all, _ := s.files.ListBucket(bucketName, nil, gofakes3.ListBucketPage{})
	for _, file := range all.Contents {
		object, err := s.files.GetObject(bucketName, file.Key, nil)
		if err != nil || !strings.HasSuffix(file.Key, ".parquet") {
			continue
		}
		data, _ := io.ReadAll(object.Contents)
		rows, err := parquet.Read[row](bytes.NewReader(data), int64(len(data)))
		if err != nil {
			s.out.put("row", 0, word(err), file.Key)
		}
		for _, r := range rows {
			id := r.Call + "/" + r.Party
			if r.Stay != "" {
				id += fmt.Sprintf("~%d-%s", r.Issued, r.Stay)
			}
			s.out.put("row", r.Position, id, file.Key)
		}
	}
}

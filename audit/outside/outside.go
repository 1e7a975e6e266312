// Package outside is what a customer runs beside the cluster: a bucket, and a receiver of webhooks.
package outside

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/harborline/harborline/audit/api"
	"github.com/harborline/harborline/audit/diary"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/parquet-go/parquet-go"
)

const bucket = "reports"

// Services are both on one port.
type Services struct {
	// Flags tell a coordinator of them.
	Flags []string
	// Down makes both refuse every request.
	Down atomic.Bool
	// Missing makes the bucket deny that it has any file.
	Missing atomic.Bool

	keys  string
	files *s3mem.Backend
	diary diary.Diary
}

// Start serves until the process ends. Coordinators that it starts later inherit the bucket's key.
func Start(addr, dir, keys string) *Services {
	s := &Services{keys: keys, files: s3mem.New(), diary: diary.Open(dir, "reports")}
	s.Flags = []string{"--bucket", "http://" + addr + "/" + bucket + "/audit", "--seal-after", "5s", "--webhook", "http://" + addr + "/hook"}
	os.Setenv("AWS_ACCESS_KEY_ID", "audit")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "audit")
	s.files.CreateBucket(bucket)
	storage := gofakes3.New(s.files).Server()
	go func() {
		log.Fatal(http.ListenAndServe(addr, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case s.Down.Load():
				w.WriteHeader(http.StatusServiceUnavailable)
			case r.URL.Path == "/hook":
				s.hook(w, r)
			case s.Missing.Load() && r.Method == http.MethodGet && r.URL.RawQuery == "":
				http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			default:
				storage.ServeHTTP(w, r)
			}
		})))
	}()
	return s
}

// hook records an event, and checks its signature as Standard Webhooks describes.
func (s *Services) hook(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	var event struct {
		Type string
		Data struct {
			Call, Party string
			ReportID    string `json:"report_id"`
			Report      json.RawMessage
		}
	}
	json.Unmarshal(body, &event)
	l := diary.Line{Ev: "webhook", What: event.Type, Who: event.Data.Call + "/" + event.Data.Party}
	if event.Type == "report.stored" {
		l.Who = event.Data.ReportID
		l.Sum, _ = api.Digest(event.Data.Report)
	}
	text, _ := os.ReadFile(filepath.Join(s.keys, "backend", "webhook-secret.txt"))
	secret, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(text)), "whsec_"))
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "%s.%s.%s", r.Header.Get("webhook-id"), r.Header.Get("webhook-timestamp"), body)
	if !strings.Contains(r.Header.Get("webhook-signature"), "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))) {
		l.Failed = "its signature is wrong"
	}
	s.diary.Add(l)
}

// Conclude records every row of every Parquet file, as a customer's own query would find it.
func (s *Services) Conclude() {
	type row struct {
		Position int64  `parquet:"position"`
		Call     string `parquet:"call"`
		Party    string `parquet:"party"`
		Stay     string `parquet:"stay"`
		Issued   int64  `parquet:"issued"`
	}
	s.diary.Add(diary.Line{Ev: "bucket"})
	all, _ := s.files.ListBucket(bucket, nil, gofakes3.ListBucketPage{})
	for _, file := range all.Contents {
		object, err := s.files.GetObject(bucket, file.Key, nil)
		if err != nil || !strings.HasSuffix(file.Key, ".parquet") {
			continue
		}
		data, _ := io.ReadAll(object.Contents)
		rows, err := parquet.Read[row](bytes.NewReader(data), int64(len(data)))
		if err != nil {
			s.diary.Add(diary.Line{Ev: "row", What: file.Key, Failed: err.Error()})
		}
		for _, r := range rows {
			id := r.Call + "/" + r.Party
			if r.Stay != "" {
				id += fmt.Sprintf("~%d-%s", r.Issued, r.Stay)
			}
			s.diary.Add(diary.Line{Ev: "row", Who: id, What: file.Key, Count: int(r.Position)})
		}
	}
}

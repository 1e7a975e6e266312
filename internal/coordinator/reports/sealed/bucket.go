// Package sealed keeps old reports as Parquet files in S3-compatible object storage.
// It trusts nothing that it reads there: the manifests, which Raft keeps, hold the checksums.
package sealed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/harborline/harborline/internal/sys/redial"
)

const (
	// A write has requestTimeout, and more for its size at slowestRate, which is 4 Mbit/s. A read has that for each leastProgress bytes.
	leastProgress  = 32 << 10
	requestTimeout = 10 * time.Second
	slowestRate    = 500_000
	// listTimeout is enough to list 30 days of files.
	listTimeout = 5 * time.Minute
	// mostReaders bounds the memory of reads, at some megabytes each.
	mostReaders = 16
)

// ErrNoBucket is what reading a nil Bucket gives.
var ErrNoBucket = errors.New("some reports are sealed, and this coordinator has no --bucket")

var errCorrupt = errors.New("corrupt")

// Lost reports whether an error says that a file is missing, cut short or corrupt, and not just that the storage is failing.
// That is one answer, and the next may differ.
func Lost(err error) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.Code == minio.NoSuchKey || refusal.Code == minio.InvalidRange || errors.Is(err, errCorrupt)
}

// A Bucket is a folder in object storage. It is safe for concurrent use. Reading a nil one gives an error.
type Bucket struct {
	client       minio.Core
	name, prefix string
	readers      chan struct{}
	transport    *transport
}

// Open takes a URL such as https://s3.eu-west-1.amazonaws.com/BUCKET/FOLDER, and does not connect. The key
// comes from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or else from AWS's credentials file or the machine's role.
func Open(address string) (*Bucket, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.User != nil || strings.Trim(u.Path, "/") == "" {
		return nil, errors.New("--bucket: want https://HOST/BUCKET or https://HOST/BUCKET/FOLDER, with the key in the environment")
	}
	plain, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	plain.ResponseHeaderTimeout = requestTimeout
	checked := &transport{RoundTripper: &redial.Transport{Model: plain}}
	// The variable is often the machine's own region, and the client would change the host to match it.
	region := cmp.Or(s3utils.GetRegionFromURL(*u), os.Getenv("AWS_REGION"))
	client, err := minio.NewCore(u.Host, &minio.Options{
		Secure: u.Scheme == "https", Region: region, MaxRetries: 2, Transport: checked,
		Creds: credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{Client: &http.Client{Transport: plain}}}),
	})
	if err != nil {
		return nil, fmt.Errorf("--bucket: %w", err)
	}
	client.SetS3EnableDualstack(strings.Contains(u.Hostname(), ".dualstack.")) // or it would put that into any host of Amazon's
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/")+"/", "/")
	return &Bucket{*client, name, prefix, make(chan struct{}, mostReaders), checked}, nil
}

// Folder returns the bucket's name and the folder in it, which are the same by any host. It is empty for a nil Bucket.
func (b *Bucket) Folder() string {
	if b == nil {
		return ""
	}
	return path.Join(b.name, b.prefix)
}

func timeFor(bytes int64) time.Duration {
	return requestTimeout + time.Duration(bytes)*time.Second/slowestRate
}

func explain(doing, name string, err error) error {
	if err != nil {
		err = fmt.Errorf("object storage: %s %s: %w", doing, name, err)
	}
	return err
}

func (b *Bucket) put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, timeFor(int64(len(data))))
	defer cancel()
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true})
	return explain("writing", name, err)
}

// get returns an object's bytes from one up to another, or all of them if that is 0. It goes on for as long as bytes come.
func (b *Bucket) get(ctx context.Context, name string, from, end int64) ([]byte, error) {
	if b == nil {
		return nil, ErrNoBucket
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer stalled.Stop()
	var options minio.GetObjectOptions
	most := int64(largestFile)
	if end > 0 {
		most = end - from
		options.SetRange(from, end-1) // it refuses only an empty range
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
	if err != nil {
		return nil, explain("reading", name, err)
	}
	defer body.Close()
	data := bytes.NewBuffer(make([]byte, 0, end-from+bytes.MinRead))
	for rest := io.LimitReader(body, most); err == nil; stalled.Reset(requestTimeout) {
		_, err = io.CopyN(data, rest, leastProgress)
	}
	if err != io.EOF {
		return nil, explain("reading", name, err)
	} else if int64(data.Len()) < end-from {
		return nil, fmt.Errorf("%s is cut short or %w", name, errCorrupt)
	}
	return data.Bytes(), nil
}

// Package sealed keeps old reports as Parquet files in S3-compatible object storage.
// It trusts nothing that it reads there: the manifests, which Raft keeps, hold the checksums.
package sealed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

const (
	// nameFormat is a cluster, the positions of the file's first and last reports, and the start of its digest.
	nameFormat = "%016x-%013d-%013d-%x.parquet"
	// A restore keeps the first lineageDigits of a cluster's id.
	lineageDigits, clusterDigits = 8, 16
	// indexFolder starts with an underscore, which query engines know to skip.
	indexFolder = "_index/"
	// A request has requestTimeout, and more for its size at slowestRate, which is 4 Mbit/s.
	requestTimeout = 10 * time.Second
	slowestRate    = 500_000
	// sweepTimeout is enough to list 30 days of files. A sweep that is cut short loses nothing.
	sweepTimeout = 5 * time.Minute
	// mostReaders bounds the memory of reads, at some megabytes each.
	mostReaders = 16
)

var errNoBucket = errors.New("some reports are sealed, and this coordinator has no --bucket")

var errCorrupt = errors.New("corrupt")

// Lost reports whether an error says that a file is missing, cut short or corrupt, and not just that the storage is failing.
func Lost(err error) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.Code == minio.NoSuchKey || refusal.Code == minio.InvalidRange || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errCorrupt)
}

func indexName(file string) string { return indexFolder + strings.TrimSuffix(file, ".parquet") }

// A Bucket is a folder in object storage. It is safe for concurrent use. Reading a nil one gives an error.
type Bucket struct {
	client       minio.Core
	name, prefix string
	readers      chan struct{}
}

// Open takes a URL such as https://s3.eu-west-1.amazonaws.com/BUCKET/FOLDER, and does not connect. The key
// comes from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or else from AWS's credentials file or the machine's role.
func Open(address string) (*Bucket, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.User != nil || strings.Trim(u.Path, "/") == "" {
		return nil, errors.New("--bucket: want https://HOST/BUCKET or https://HOST/BUCKET/FOLDER, with the key in the environment")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = requestTimeout
	client, err := minio.NewCore(u.Host, &minio.Options{
		Secure: u.Scheme == "https", Region: os.Getenv("AWS_REGION"), MaxRetries: 2, Transport: transport,
		Creds: credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
	})
	if err != nil {
		return nil, fmt.Errorf("--bucket: %w", err)
	}
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/")+"/", "/")
	return &Bucket{*client, name, prefix, make(chan struct{}, mostReaders)}, nil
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

// get returns an object's bytes from one up to another, or all of them if that is 0.
func (b *Bucket) get(ctx context.Context, name string, from, end int64) (data []byte, err error) {
	if b == nil {
		return nil, errNoBucket
	}
	ctx, cancel := context.WithTimeout(ctx, timeFor(end-from))
	defer cancel()
	var options minio.GetObjectOptions
	if end > 0 {
		options.SetRange(from, end-1) // it refuses only an empty range
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
	if err != nil {
		return nil, explain("reading", name, err)
	}
	defer body.Close()
	if end == 0 {
		data, err = io.ReadAll(io.LimitReader(body, mostBytes))
	} else {
		data = make([]byte, end-from)
		_, err = io.ReadFull(body, data)
	}
	return data, explain("reading", name, err)
}

// filesOf lists a folder's files that a cluster made, under its id or one that it had before a restore.
func (b *Bucket) filesOf(ctx context.Context, folder string, cluster uint64) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	lineage := fmt.Sprintf("%016x", cluster)[:lineageDigits]
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder + lineage, Recursive: true}) {
		if object.Err != nil {
			return nil, explain("listing", b.name, object.Err)
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
	}
	return names, ctx.Err()
}

// Sweep deletes the files, and their indexes, that are unwanted. It leaves alone whatever else is in the folder.
func (b *Bucket) Sweep(ctx context.Context, unwanted func(name string, cluster uint64, first, last archive.Position) bool) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true}) {
		if object.Err != nil {
			return explain("listing", b.name, object.Err)
		}
		name := strings.TrimPrefix(object.Key, b.prefix)
		if file, ok := strings.CutPrefix(name, indexFolder); ok {
			name = file + ".parquet"
		}
		var cluster uint64
		var first, last archive.Position
		_, err := fmt.Sscanf(path.Base(name), nameFormat, &cluster, &first, &last, new([]byte))
		if err != nil || !strings.HasPrefix(name, "day=") || strings.Count(name, "/") != 2 || !unwanted(name, cluster, first, last) {
			continue
		}
		if err := b.client.RemoveObject(ctx, b.name, object.Key, minio.RemoveObjectOptions{}); err != nil {
			return explain("deleting", object.Key, err)
		}
	}
	return ctx.Err()
}

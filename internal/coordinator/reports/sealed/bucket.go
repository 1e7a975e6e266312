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
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// A request has requestTimeout, and more for its size at slowestRate, which is 4 Mbit/s.
	requestTimeout = 10 * time.Second
	slowestRate    = 500_000
	// listTimeout is enough to list 30 days of files. A sweep that is cut short loses nothing.
	listTimeout = 5 * time.Minute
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
	// The variable is often the machine's own region, and the client would change the host to match it.
	region := cmp.Or(s3utils.GetRegionFromURL(*u), os.Getenv("AWS_REGION"))
	client, err := minio.NewCore(u.Host, &minio.Options{
		Secure: u.Scheme == "https", Region: region, MaxRetries: 2, Transport: transport,
		Creds: credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
	})
	if err != nil {
		return nil, fmt.Errorf("--bucket: %w", err)
	}
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/")+"/", "/")
	return &Bucket{*client, name, prefix, make(chan struct{}, mostReaders)}, nil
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
		if data, err = io.ReadAll(io.LimitReader(body, largestFile)); errors.Is(err, io.ErrUnexpectedEOF) {
			err = errors.New("the connection ended early") // which is no sign that the file is Lost
		}
	} else {
		data = make([]byte, end-from)
		_, err = io.ReadFull(body, data)
	}
	return data, explain("reading", name, err)
}

// each visits the objects whose names, within the folder, come after one.
func (b *Bucket) each(ctx context.Context, after string, visit func(ctx context.Context, name string) error) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, StartAfter: b.prefix + after, Recursive: true}) {
		if object.Err != nil {
			return explain("listing", b.name, object.Err)
		} else if err := visit(ctx, strings.TrimPrefix(object.Key, b.prefix)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Since lists the files of one file's hour and of later ones, or with no name all.
func (b *Bucket) Since(ctx context.Context, file string) (names []Name, err error) {
	hour, _ := path.Split(file)
	err = b.each(ctx, cmp.Or(strings.TrimSuffix(hour, "/"), "day"), func(_ context.Context, object string) error {
		if name, ok := parseName(object); ok {
			names = append(names, name)
		}
		return nil
	})
	return names, err
}

// Sweep deletes the files, and their indexes, that are unwanted. It leaves alone whatever else is in the folder.
func (b *Bucket) Sweep(ctx context.Context, unwanted func(Name) bool) error {
	return b.each(ctx, "", func(ctx context.Context, object string) error {
		file, isIndex := strings.CutPrefix(object, indexFolder)
		if isIndex {
			file += ".parquet"
		}
		if name, ok := parseName(file); !ok || !unwanted(name) {
			return nil
		}
		return explain("deleting", object, b.client.RemoveObject(ctx, b.name, b.prefix+object, minio.RemoveObjectOptions{}))
	})
}

package sealed

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

// In a bucket with versions, a file that is deleted is only hidden by a marker. See journal/old-versions.md.

const (
	day = 24 * time.Hour
	// ruleLag is how late S3 may apply a rule: it rounds up to midnight, and then takes its time.
	ruleLag = 2 * day
	// advisedUndo is taken for the time of a rule that cannot be read.
	advisedUndo = 7 * day
	// mostPurged keeps a backlog from holding up sealing for more than some seconds at a time.
	mostPurged = 500
)

// A version is one of an object's, or a marker that says when it was deleted.
type version struct {
	name, id       string
	written        time.Time
	marker, latest bool
}

// PurgeVersions deletes for good the files that have been deleted and have expired, and a cluster's earlier claims. It leaves them for as
// long as a lifecycle rule asks, so that a mistake can be undone. It reports whether there may be more.
// It is no error to be refused a listing of versions, if the bucket has none or a rule sees to them.
func (b *Bucket) PurgeVersions(ctx context.Context, cluster uint64, expired func(Entry) bool) (more bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	undo, ruled, err := b.timeToUndo(ctx)
	var due []version
	if err == nil {
		due, err = b.dueVersions(ctx, cluster, time.UnixMilli(b.Now()).Add(-undo), expired)
	}
	if seenTo := ruled && isRefusal(err); seenTo || err != nil && !b.transport.versioned.Load() {
		return false, nil
	}
	for _, v := range due[:min(len(due), mostPurged)] {
		if err := b.removeVersion(ctx, v.name, v.id); err != nil {
			return false, err
		}
	}
	return len(due) >= mostPurged, err
}

// isRefusal tells storage that will not do a thing from storage that is failing.
func isRefusal(err error) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.StatusCode/100 == 4 && refusal.StatusCode != http.StatusTooManyRequests || refusal.StatusCode == http.StatusNotImplemented
}

// timeToUndo returns how long old versions are meant to stay, and whether a rule says so.
func (b *Bucket) timeToUndo(ctx context.Context) (undo time.Duration, ruled bool, _ error) {
	config, err := b.client.GetBucketLifecycle(ctx, b.name)
	switch {
	case minio.ToErrorResponse(err).Code == "NoSuchLifecycleConfiguration":
		return 0, false, nil
	case isRefusal(err):
		return advisedUndo + ruleLag, false, nil
	case err != nil:
		return 0, false, explain("reading the lifecycle rules of", b.name, err)
	}
	for _, rule := range config.Rules {
		days := time.Duration(rule.NoncurrentVersionExpiration.NoncurrentDays)*day + ruleLag
		if b.expiresVersions(rule) && (!ruled || days < undo) {
			undo, ruled = days, true
		}
	}
	return undo, ruled, nil
}

// expiresVersions reports whether a rule takes every old version in the folder.
func (b *Bucket) expiresVersions(rule lifecycle.Rule) bool {
	filter, expiry := rule.RuleFilter, rule.NoncurrentVersionExpiration
	prefix := rule.Prefix + filter.Prefix + filter.And.Prefix // only one is set
	filter.Prefix, filter.And.Prefix = "", ""
	covers := rule.Status == "Enabled" && strings.HasPrefix(b.prefix, prefix) && filter.IsNull()
	return covers && expiry.NoncurrentDays > 0 && expiry.NewerNoncurrentVersions == 0
}

// dueVersions lists them with each object's markers last, since without those its older versions would come back.
func (b *Bucket) dueVersions(ctx context.Context, cluster uint64, before time.Time, expired func(Entry) bool) (due []version, _ error) {
	byName := map[string][]version{}
	for _, folder := range []string{indexFolder, "day="} {
		err := b.eachVersion(ctx, folder, func(v version) bool {
			byName[v.name] = append(byName[v.name], v)
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	for name, all := range byName {
		deleted := slices.ContainsFunc(all, func(v version) bool { return v.latest && v.marker && !v.written.After(before) })
		kept := slices.DeleteFunc(slices.Clone(all), func(v version) bool { return v.marker })
		if e, ok := entryOf(name, kept); ok && deleted && expired(e) {
			due = slices.Concat(due, kept, slices.DeleteFunc(all, func(v version) bool { return !v.marker }))
		}
	}
	err := b.eachVersion(ctx, ClaimName(cluster), func(v version) bool {
		if !v.latest && !v.written.After(before) {
			due = append(due, v)
		}
		return len(due) < mostPurged
	})
	return due, err
}

// entryOf dates a file, or its index, by its name and by when it was last written. None of its reports was stored after that.
func entryOf(name string, kept []version) (_ Entry, ok bool) {
	if file, isIndex := strings.CutPrefix(name, indexFolder); isIndex {
		name = file + ".parquet"
	}
	written := int64(1)
	for _, v := range kept {
		written = max(written, v.written.Add(time.Second).UnixMilli()) // it was rounded down
	}
	s := Merge()
	s.note(name, Entry{Latest: written})
	e, ok := s.Entries[name]
	return e, ok
}

// eachVersion visits those whose names have a prefix, until visit returns false.
func (b *Bucket) eachVersion(ctx context.Context, prefix string, visit func(version) bool) error {
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true, WithVersions: true}) {
		if o.Err != nil {
			return explain("listing the versions in", b.name, o.Err)
		}
		// With no id, to delete it would delete the current one.
		if o.VersionID != "" && !visit(version{strings.TrimPrefix(o.Key, b.prefix), o.VersionID, o.LastModified, o.IsDeleteMarker, o.IsLatest}) {
			break
		}
	}
	return explain("listing the versions in", b.name, ctx.Err())
}

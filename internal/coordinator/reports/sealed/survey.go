package sealed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/wait"
)

// These start with an underscore, as indexFolder does.
const claimFolder, givenUpFolder = "_owner/", "_given-up/"

// GivenUpName returns the name of the object by which an operator gives up a lost file. Deleting it is not enough, since a loss looks the same.
func GivenUpName(file string) string {
	return givenUpFolder + strings.TrimSuffix(path.Base(file), ".parquet")
}

// A Claim is what a cluster that seals into the folder says of itself there. Its times are milliseconds, by the storage's clock.
type Claim struct {
	// It has sealed there Since one time. It was still running when it Renewed the claim, and may be for a Lease more.
	Since     int64 `json:"since"`
	Renewed   int64 `json:"renewed"`
	Lease     int64 `json:"lease"`
	Retention int64 `json:"retention"`
	// File is its last one, and Newest that file's date. They show that it is missing, if it is.
	File   string `json:"file,omitempty"`
	Newest int64  `json:"newest,omitempty"`
	// Expired and Forgotten are as in its archive.Summary.
	Expired   archive.Position `json:"expired"`
	Forgotten int64            `json:"forgotten"`
	// Holes are where it has found files to be missing.
	Holes []Hole `json:"holes,omitempty"`
	// Others are the dates of more files, whose loss would leave no hole.
	Others map[string]int64 `json:"others,omitempty"`
}

// Equal reports whether two claims say the same.
func (c Claim) Equal(other Claim) bool {
	ours, _ := json.Marshal(c)
	theirs, _ := json.Marshal(other)
	return bytes.Equal(ours, theirs)
}

// A Hole is a run of positions that were sealed once. None was stored after Newest.
type Hole struct {
	First  archive.Position `json:"first"`
	Last   archive.Position `json:"last"`
	Newest int64            `json:"newest"`
	// With no Newest, its files have expired. That explains no hole that is newer than Before, since positions may be used again.
	Before int64 `json:"before,omitempty"`
}

// ClaimName returns the name of a cluster's claim, within the folder.
func ClaimName(cluster uint64) string { return fmt.Sprintf("%s%016x", claimFolder, cluster) }

// Claim writes a cluster's.
func (b *Bucket) Claim(ctx context.Context, cluster uint64, c Claim) error {
	text, _ := json.Marshal(c)
	err := b.put(ctx, ClaimName(cluster), text)
	if refusal, _ := errors.AsType[minio.ErrorResponse](err); refusal.StatusCode == http.StatusTooManyRequests && wait.For(ctx, rewriteAfter) {
		err = b.put(ctx, ClaimName(cluster), text)
	}
	return err
}

// rewriteAfter is for Cloudflare's R2, which takes one write a second to each name.
const rewriteAfter = 1100 * time.Millisecond

// An Entry is a file of which the folder shows some trace: itself, its index, or its name in a claim.
type Entry struct {
	Name
	// Listed is set if the file itself is. Written is then when, if the storage tells.
	Listed  bool
	Written time.Time
	// Latest is the latest that any of its reports was stored.
	Latest int64
}

// A Survey is what the folder was seen to hold. A claim that is empty or damaged is there, and zero.
type Survey struct {
	Entries map[string]Entry
	Claims  map[uint64]Claim
	// GivenUp has each GivenUpName that is there.
	GivenUp map[string]bool
}

// Survey lists the whole folder, since services differ in how they begin a listing in the middle.
func (b *Bucket) Survey(ctx context.Context) (Survey, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	s := Merge()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true}) {
		if object.Err != nil {
			return s, explain("listing", b.name, object.Err)
		}
		key := strings.TrimPrefix(object.Key, b.prefix)
		if id, ok := strings.CutPrefix(key, claimFolder); ok {
			if cluster, err := strconv.ParseUint(id, 16, 64); err == nil {
				s.Claims[cluster] = Claim{}
			}
		} else if strings.HasPrefix(key, givenUpFolder) {
			s.GivenUp[key] = true
		} else if file, ok := strings.CutPrefix(key, indexFolder); ok {
			s.note(file+".parquet", Entry{})
		} else {
			s.note(key, Entry{Listed: true, Written: object.LastModified})
		}
	}
	return s, cmp.Or(explain("listing", b.name, ctx.Err()), b.readClaims(ctx, s))
}

// readClaims asks for that of every file's cluster too, in case the listing was stale.
func (b *Bucket) readClaims(ctx context.Context, s Survey) error {
	listed := map[uint64]bool{}
	for _, e := range s.Entries {
		listed[e.Cluster] = false
	}
	for cluster := range s.Claims {
		listed[cluster] = true
	}
	for cluster := range listed {
		text, err := b.get(ctx, ClaimName(cluster), 0, 0)
		// To a key that may list only one folder, S3 does not say that an object is absent.
		if refusal, _ := errors.AsType[minio.ErrorResponse](err); !listed[cluster] && (Lost(err) || refusal.Code == minio.AccessDenied) {
			continue
		} else if err != nil {
			return err
		}
		var c Claim
		json.Unmarshal(text, &c)
		s.Claims[cluster] = c
		s.note(c.File, Entry{Latest: c.Newest})
		for path, newest := range c.Others {
			if newest+c.Retention > b.Now() {
				s.note(path, Entry{Latest: newest})
			}
		}
	}
	return nil
}

// note adds to what is known of a file. It ignores whatever else is in the folder.
func (s Survey) note(path string, more Entry) {
	e, ok := s.Entries[path]
	if !ok {
		if e.Name, ok = parseName(path); !ok {
			return
		}
		e.Latest = e.Hour.Add(2 * time.Hour).UnixMilli() // a file spans an hour at most, and may begin at the end of its own
	}
	if more.Listed {
		e.Listed, e.Written = true, more.Written
	}
	e.Latest = min(e.Latest, cmp.Or(more.Latest, e.Latest))
	s.Entries[path] = e
}

// Merge returns all that any of some surveys saw, given oldest first. One listing does not show that a file is not there.
func Merge(surveys ...Survey) Survey {
	all := Survey{map[string]Entry{}, map[uint64]Claim{}, map[string]bool{}}
	for _, s := range surveys {
		maps.Copy(all.Claims, s.Claims)
		maps.Copy(all.GivenUp, s.GivenUp)
		for path, e := range s.Entries {
			all.note(path, e)
		}
	}
	return all
}

// InOrder returns the entries by their first positions, and of those that begin together the longest first.
func (s Survey) InOrder() []Entry {
	return slices.SortedFunc(maps.Values(s.Entries), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last), cmp.Compare(a.Path, b.Path))
	})
}

// Delete removes a file. Its index goes first, since one that is left would tell of a loss.
func (b *Bucket) Delete(ctx context.Context, n Name) error {
	if err := b.remove(ctx, indexName(n.Path)); err != nil {
		return err
	}
	return b.remove(ctx, n.Path)
}

// DeleteClaim removes a cluster's.
func (b *Bucket) DeleteClaim(ctx context.Context, cluster uint64) error {
	return b.remove(ctx, ClaimName(cluster))
}

func (b *Bucket) remove(ctx context.Context, name string) error {
	return b.removeVersion(ctx, name, "")
}

func (b *Bucket) removeVersion(ctx context.Context, name, id string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return explain("deleting", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{VersionID: id}))
}

package reports

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/proving/s3test"
)

// versioned has sealed two files into a bucket that keeps versions.
func versioned(t *testing.T, fault s3test.Fault) (*rig, *s3test.Storage) {
	r, storage := unsealed(t)
	storage.KeepVersions()
	storage.Harm(fault)
	r.stop(0)
	r.useStorage(storage, time.Hour)
	r.start(0)
	r.sealSingly(storage, 2)
	return r, storage
}

func (r *rig) expireAll(storage *s3test.Storage) {
	for id := range 2 {
		r.node(0).peers.Calendar.Hear(1+id, time.Now(), time.Second, 0)
	}
	r.eventually(func(context.Context) error {
		if files := storage.Files(); len(files) > 0 {
			return fmt.Errorf("the bucket has %q", files)
		}
		return nil
	})
}

// purge does so at once, and returns how many versions of files and indexes are left.
func (r *rig) purge(storage *s3test.Storage) int {
	k := r.node(r.leader()).newKeeper()
	r.eventually(func(context.Context) error { return k.account() })
	k.purgeVersions()
	return len(withNames(storage))
}

func withNames(storage *s3test.Storage) []string {
	return slices.DeleteFunc(storage.Versions(), func(name string) bool { return !strings.Contains(name, "day=") })
}

// withRule has the bucket give one lifecycle rule, and refuse the requests that have any of some parameters.
func withRule(rule string, refused ...string) s3test.Fault {
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		switch query := r.URL.Query(); {
		case slices.ContainsFunc(refused, query.Has):
			s3test.Refuse(http.StatusForbidden, "AccessDenied")(w, r, next)
		case query.Has("lifecycle") && rule != "":
			fmt.Fprintf(w, "<LifecycleConfiguration><Rule>%s<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>", rule)
		default:
			next.ServeHTTP(w, r)
		}
	}
}

const enabled = "<Status>Enabled</Status>"

func TestNoNameOutlivesTheRetentionInAnOldVersion(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]string{
		"no rule":               "",
		"another folder's rule": enabled + "<Filter><Prefix>other/</Prefix></Filter>",
		"a rule that is off":    "<Status>Disabled</Status>",
	} {
		t.Run(name, func(t *testing.T) {
			r, storage := versioned(t, withRule(rule))
			r.expireAll(storage)
			r.eventually(func(context.Context) error {
				if left := withNames(storage); len(left) > 0 {
					return fmt.Errorf("the bucket keeps %q", left)
				}
				return nil
			})
		})
	}
}

func TestAFileThatIsDeletedByMistakeKeepsItsVersion(t *testing.T) {
	r, storage := versioned(t, nil)
	before, first := len(withNames(storage)), storage.Files()[0]
	storage.Write(first, nil)
	if left := r.purge(storage); left < before {
		t.Errorf("%d versions are left of %d", left, before)
	}
}

func TestARuleKeepsItsDaysInWhichToUndoAMistake(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]s3test.Fault{
		"the key may do all":          withRule(enabled),
		"it may only read the rule":   withRule(enabled, "versions", "versionId"),
		"it may do all but read that": withRule(enabled, "lifecycle"),
	} {
		t.Run(name, func(t *testing.T) {
			r, storage := versioned(t, fault)
			r.expireAll(storage)
			if left, trouble := r.purge(storage), r.node(0).purging.Load(); left < 4 || trouble != nil {
				t.Errorf("%d versions are left, and it is troubled: %v", left, trouble != nil)
			}
		})
	}
}

func TestVersionsThatCannotBeDeletedAreToldOf(t *testing.T) {
	t.Parallel()
	for _, refused := range [][]string{{"versionId"}, {"versions"}, {"lifecycle", "versions"}} {
		t.Run(fmt.Sprint(refused), func(t *testing.T) {
			r, storage := versioned(t, withRule("", refused...))
			r.tellsOfStorage(0, "names may outlive")
			storage.Harm(nil)
			r.settles()
		})
	}
}

func TestABucketWithNoVersionsNeedsNoRightToThem(t *testing.T) {
	r, storage, _ := threeFiles(t)
	storage.Harm(withRule("", "lifecycle", "versions"))
	k := r.node(r.leader()).newKeeper()
	if k.purgeVersions(); k.purged == 0 {
		t.Error(*k.purging.Load())
	}
}

func TestAnIdleClusterSeldomWritesItsClaim(t *testing.T) {
	r, storage := unsealed(t)
	var writes atomic.Int32
	storage.Harm(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		if req.Method == http.MethodPut {
			writes.Add(1)
		}
		next.ServeHTTP(w, req)
	})
	r.stop(0)
	r.useStorage(storage, 48*time.Hour)
	r.configs[0].SealAfter = DefaultSealAfter
	r.start(0)
	k := r.node(r.leader()).newKeeper()
	rounds := func() int32 {
		before := writes.Load()
		for range 5 {
			r.eventually(func(context.Context) error { _, err := k.round(); return err })
		}
		return writes.Load() - before
	}
	rounds()
	if n := rounds(); n > 1 { // the node's own keeper may be late
		t.Errorf("five rounds wrote it %d times", n)
	}
	own := k.disk.archive.State().Cluster
	old := k.renewed
	old.Renewed -= leastWatch.Milliseconds()
	r.must(k.config.Bucket.Claim(t.Context(), own, old))
	if rounds() == 0 {
		t.Error("it is not renewed within the least time that a newcomer watches")
	}
	storage.Write(sealed.ClaimName(own), nil)
	if rounds() == 0 {
		t.Error("a claim that was deleted is not put back")
	}
}

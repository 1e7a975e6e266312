package sealed

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

const (
	folderLayout = "day=2006-01-02/hour=15/"
	// indexFolder starts with an underscore, which query engines know to skip.
	indexFolder = "_index/"
	// digestBytes of a file's SHA-256 end its name. They keep a deposed leader from writing other bytes over a committed file.
	digestBytes = 6
)

// namePattern is a folder, a cluster, the positions of the file's first and last reports, and its digest.
var namePattern = regexp.MustCompile(`^(day=[^/]*/hour=\d\d/)([0-9a-f]{16})-(\d{13})(?:-(\d{13}))?-([0-9a-f]+)\.parquet$`)

// A Name is what a file's name says of it.
type Name struct {
	Path string
	// Hour is when its first report was stored.
	Hour    time.Time
	Cluster uint64
	// Last is 0 in the names of archive.SealingFormat.
	First, Last archive.Position
	digest      string
}

func nameOf(f archive.File, cluster uint64, oldest int64, digest []byte) string {
	return time.UnixMilli(oldest).UTC().Format(folderLayout) + fmt.Sprintf("%016x-%013d-%013d-%x.parquet", cluster, f.First, f.Last, digest[:digestBytes])
}

// parseName reports false for an object that is not a sealed file.
func parseName(path string) (Name, bool) {
	found := namePattern.FindStringSubmatch(path)
	if found == nil {
		return Name{}, false
	}
	hour, err := time.Parse(folderLayout, found[1])
	cluster, _ := strconv.ParseUint(found[2], 16, 64)
	first, _ := strconv.ParseUint(found[3], 10, 64)
	last, _ := strconv.ParseUint(found[4], 10, 64)
	return Name{path, hour, cluster, archive.Position(first), archive.Position(last), found[5]}, err == nil
}

func indexName(file string) string { return indexFolder + strings.TrimSuffix(file, ".parquet") }

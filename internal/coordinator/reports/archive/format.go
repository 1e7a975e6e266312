package archive

import "fmt"

// Format starts every command and page. It is that of a coordinator's whole data folder too.
// Before raising it, keep the last release's data with scripts/keep-release, and read it in older.go.
const Format = 6

// The formats of earlier releases.
const (
	// FirstFormat is 008c406's, which numbered reports by their log entries and had no files.
	FirstFormat = 1
	// SealingFormat is a965b38's, which added files, and kept removals apart from the store.
	SealingFormat = 3
)

// A FormatError refuses data that is sound, but of a format that cannot be used here. It is never ErrCorrupt.
type FormatError struct {
	What   string
	Format uint64
}

func (e *FormatError) Error() string {
	advice := "That format was never released: use the build that wrote it"
	switch {
	case e.Format > Format:
		advice = "Use the later release that wrote it"
	case e.Format == FirstFormat, e.Format == SealingFormat:
		advice = "A coordinator upgrades its own folder as it starts, unless a later release has left a file named FORMAT there: delete only that"
	}
	return fmt.Sprintf("%s is of format %d, and this release's is %d. It is not damaged: keep it. %s", e.What, e.Format, Format, advice)
}

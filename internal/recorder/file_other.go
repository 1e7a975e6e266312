//go:build !unix

package recorder

import "os"

// linked reports whether an open file is sure to have a name.
func linked(os.FileInfo) bool { return false }

//go:build unix

package recorder

import (
	"os"
	"syscall"
)

// linked reports whether an open file is sure to have a name.
func linked(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 0 }

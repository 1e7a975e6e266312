// Package release says which version of Harborline a program was built with.
package release

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// builder is set by the linker, in a page's endpoint, to the version of the program that compiled it.
var builder string

// Version returns the module's tag or commit, which go build takes from git or from go.mod. Without one it is "(devel)".
var Version = sync.OnceValue(func() (version string) {
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, m := range append(build.Deps, &build.Main) {
			if m.Path == "github.com/harborline/harborline" && m.Replace == nil {
				version = m.Version
			}
		}
	}
	return cmp.Or(builder, version, "(devel)")
})

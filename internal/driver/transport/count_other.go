//go:build !linux && !darwin && !windows

package transport

import "github.com/harborline/harborline/internal/endpoint/usage"

func systemCount(uintptr, int64) (all usage.TCP, known bool) { return all, false }

//go:build (!linux || android) && !windows

package transport

func isTunnel(i Interface) bool { return namedAsTunnel(i.Name) }

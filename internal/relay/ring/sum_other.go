//go:build !amd64

package ring

func sumWide(b []byte) (total uint64, rest []byte) { return sumPlain(b) }

//go:build !linux

package sweep

func adviseHugePages([]byte) {}

package ring

import "golang.org/x/sys/cpu"

// sumWide is as sumPlain. It leaves AVX-512 alone on the processors before VAES, which it would slow down.
func sumWide(b []byte) (total uint64, rest []byte) {
	if cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VAES && cpu.X86.HasBMI2 {
		return sum512(b), nil
	}
	return sumPlain(b)
}

//go:noescape
func sum512(b []byte) uint64

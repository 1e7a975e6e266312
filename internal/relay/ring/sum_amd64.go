package ring

import "golang.org/x/sys/cpu"

// sumWide is as sumPlain. It leaves AVX-512 alone on the processors before VAES, which it would slow down.
func sumWide(b []byte) (total uint64, rest []byte) {
	if cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VAES && cpu.X86.HasBMI2 {
		return sum512(b), nil
	}
	if whole := len(b) &^ 31; whole > 0 && cpu.X86.HasAVX2 {
		return sum256(b[:whole]), b[whole:]
	}
	return sumPlain(b)
}

//go:noescape
func sum512(b []byte) uint64

// sum256 takes one or more whole registers.
//
//go:noescape
func sum256(b []byte) uint64

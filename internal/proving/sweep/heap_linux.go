package sweep

import "golang.org/x/sys/unix"

// adviseHugePages ignores a refusal, which costs only time.
func adviseHugePages(block []byte) { _ = unix.Madvise(block, unix.MADV_HUGEPAGE) }

package sealed

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/parquet-go/parquet-go/compress/zstd"
)

// A leader of this release must make the very file that one of an earlier release uploaded before it crashed.
func TestPagesArePackedAsEarlierReleasesPackedThem(t *testing.T) {
	ours, theirs := newCodec(), &zstd.Codec{Level: zstd.SpeedBetterCompression}
	for _, names := range []int{0, 1, 30_000, 100} {
		var page []byte
		for n := range names {
			page = fmt.Appendf(page, "call-%x", n*n)
		}
		got, _ := ours.Encode(nil, page)
		if want, _ := theirs.Encode(nil, page); !bytes.Equal(got, want) {
			t.Errorf("a page of %d names differs", names)
		}
	}
}

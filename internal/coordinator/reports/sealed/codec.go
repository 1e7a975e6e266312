package sealed

import (
	"github.com/klauspost/compress/zstd"
	parquetzstd "github.com/parquet-go/parquet-go/compress/zstd"
)

// A codec keeps one encoder, of 20 MB, for a whole file. Parquet's own keeps them in a sync.Pool, which the race
// detector empties at random: a file of one report then took 400 MB.
type codec struct {
	parquetzstd.Codec
	encoder *zstd.Encoder
}

// newCodec has Parquet's options, since a file's name depends on its bytes.
func newCodec() *codec {
	// The default level leaves random names as they are, where this one halves them.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression),
		zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true), zstd.WithEncoderCRC(false))
	return &codec{encoder: encoder}
}

// Encode implements compress.Codec.
func (c *codec) Encode(dst, src []byte) ([]byte, error) {
	return c.encoder.EncodeAll(src, dst[:0]), nil
}

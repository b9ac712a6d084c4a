// Package column reads the compressed lists of numbers, and other streams of bytes, in a log's packed forms.
package column

import (
	"encoding/binary"

	"github.com/klauspost/compress/zstd"

	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const (
	// maxStreamBytes limits each stream when decompressed.
	maxStreamBytes = 256 << 20
	planes         = 3
	// decoders is how many streams can be decompressed at once.
	decoders = 4
)

var decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(decoders), zstd.WithDecoderMaxMemory(maxStreamBytes))

// Column holds varints with their first bytes in one stream, their second in another and the rest
// in a third, because the bytes of one stream are then alike.
type Column [planes][]byte

// Len returns how many numbers the column has.
func (c *Column) Len() int { return len(c[0]) }

// Take removes the first number. If there is none, it makes the owner bad.
func (c *Column) Take(owner *varint.Reader) (v uint64) {
	for i := range binary.MaxVarintLen64 {
		plane := &c[min(i, planes-1)]
		if len(*plane) == 0 {
			break
		}
		b := (*plane)[0]
		*plane, v = (*plane)[1:], v|uint64(b&0x7F)<<(7*i)
		if b < 0x80 {
			return v
		}
	}
	owner.Check(false)
	return 0
}

// Streams returns the streams of the columns, in order.
func Streams(columns ...*Column) (all []*[]byte) {
	for _, c := range columns {
		for i := range c {
			all = append(all, &c[i])
		}
	}
	return all
}

// Read takes each stream from a length and a zstd frame. It makes the reader bad if a stream is malformed.
func Read(in *varint.Reader, streams []*[]byte) {
	for _, stream := range streams {
		var err error
		*stream, err = decompressor.DecodeAll(in.Sized(), nil)
		in.Check(err == nil)
	}
}

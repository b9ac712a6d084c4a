// Package pack rewrites a closed segment of live traffic so that it takes a fraction of the space.
// A live batch holds a few events and repeats each sandbox's description. Joining a producer's
// batches into large blocks stores that once. Every entry comes back as it was, so cursors hold.
//
//	packed    = version (1 byte) | sized(zstd(stream)) for each stream | producers | exceptions
//	producers = count | for each: sized(host) | epoch | count | sized(block) for each
//	exception = position of an entry | sized(its data)
//
// Numbers are unsigned varints, and sized is a length and then the bytes. The log checksums the
// whole. The streams are columns of numbers, and one of literal bytes:
//
//	for each entry:    its Raft type | bytes before its landings | bytes after them | landings
//	for each landing:  producer | events << 1, plus 1 on a restart | bound less the producer's last
//	for each restart:  first seq | running checksum after the landing
//
// Unless it is a restart, a landing continues its producer's seq and checksum. An entry that is
// not worth taking apart is all literal. An exception is one that did not come back the same.
package pack

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/zstd"

	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const (
	version = 1
	// maxStreamBytes limits each stream when decompressed. A segment can overrun by one entry.
	maxStreamBytes = 256 << 20
	planes         = 3
)

var errMalformed = errors.New("the packed segment is malformed")

var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<17), zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxStreamBytes))
)

// column holds varints with their first bytes in one stream, their second in another and the rest
// in a third, because the bytes of one stream are then alike.
type column [planes][]byte

func (c *column) put(v uint64) {
	plane := 0
	for ; v >= 0x80; v, plane = v>>7, min(plane+1, planes-1) {
		c[plane] = append(c[plane], byte(v)|0x80)
	}
	c[plane] = append(c[plane], byte(v))
}

// take removes the first number. If there is none, it makes the owner bad.
func (c *column) take(owner *varint.Reader) (v uint64) {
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

// skeleton is all of a segment but its events.
type skeleton struct {
	entries, producers, counts, bounds, restarts column
	literals                                     []byte
}

func (s *skeleton) streams() (all []*[]byte) {
	for _, c := range []*column{&s.entries, &s.producers, &s.counts, &s.bounds, &s.restarts} {
		for i := range c {
			all = append(all, &c[i])
		}
	}
	return append(all, &s.literals)
}

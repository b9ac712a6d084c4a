package block

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/larchpoint/plimsoll/internal/format/numbering"
	"github.com/larchpoint/plimsoll/internal/format/reuse"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const (
	streamRaw      = 0
	streamConstant = 1
	// Compressing less than this costs more time than its bytes are worth.
	minCompressed = 1024
)

// Each writer and reader has its own zstd state. One that is shared keeps a set of buffers for
// every core, for good.
var (
	writers reuse.Pool[writer]
	readers = sync.Pool{New: func() any {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBytes), zstd.WithDecodeAllCapLimit(true))
		return &reader{decompressor: decompressor}
	}}
)

// writer is the output and the scratch space of one Append.
type writer struct {
	compressor                 *zstd.Encoder
	out                        []byte
	values                     []int64
	plane, frame, fields, text []byte
	seen                       numbering.Table // the strings so far
}

func getWriter() *writer {
	w := writers.Get()
	if w.compressor == nil {
		// Columns hold few repeats, so the fastest search loses little, and entropy coding does the work.
		w.compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17), zstd.WithLowerEncoderMem(true))
	}
	return w
}

// reader is the input and the scratch space of one Decode.
type reader struct {
	varint.Reader
	found, unfolded     [8][]byte // the planes being read, and room for them
	decompressor        *zstd.Decoder
	values              []int64
	plane, fields, text []byte
	strings             []string
	ends                []int
	checked             []uint8 // for each shape, a bit for each type that may have it
	mostBytes           int     // of any stream
	textBytes           int     // of the text that was last read
	level2, level3      bool    // the block may have events of that level
}

// resize sets the length of a scratch slice, whose content is then arbitrary.
func resize[T any](s *[]T, n int) []T {
	*s = slices.Grow((*s)[:0], n)[:n]
	return *s
}

func (w *writer) number(n int) { w.out = binary.AppendUvarint(w.out, uint64(n)) }

func (w *writer) stream(data []byte) {
	switch {
	case len(data) == 0:
		return
	case bytes.Equal(data[1:], data[:len(data)-1]):
		w.out = append(w.out, streamConstant, data[0])
		return
	case len(data) >= minCompressed:
		w.frame = w.compressor.EncodeAll(data, w.frame[:0])
		if len(w.frame) < len(data)-len(data)/32 {
			w.number(len(w.frame))
			w.out = append(w.out, w.frame...)
			return
		}
	}
	w.out = append(append(w.out, streamRaw), data...)
}

// stream returns n bytes, or none if the reader is bad. Raw ones are in the block itself, and
// others in scratch.
func (r *reader) stream(scratch *[]byte, n int) (data []byte, raw bool) {
	if n == 0 || !r.Check(n <= r.mostBytes) {
		return nil, false
	}
	switch kind := r.Limit(r.Uint(), MaxBytes); kind {
	case streamRaw:
		return r.Take(n), true
	case streamConstant:
		data := resize(scratch, n)
		for done := copy(data, r.Take(1)); 0 < done && done < n; done *= 2 {
			copy(data[done:], data[:done])
		}
	default:
		data, err := r.decompressor.DecodeAll(r.Take(kind), resize(scratch, n)[:0])
		r.Check(err == nil && len(data) == n)
		*scratch = data
	}
	if r.Bad() {
		return nil, false
	}
	return *scratch, false
}

func (w *writer) sized(data []byte) {
	if len(data) > MaxBytes {
		panic("block: the events were not closed at FullBytes")
	}
	w.number(len(data))
	w.stream(data)
}

func (r *reader) sized(scratch *[]byte) []byte {
	data, _ := r.stream(scratch, r.UpTo(MaxBytes))
	return data
}

// ints splits values into planes of bytes, because the bytes of one plane are alike.
func (w *writer) ints(values []int64) {
	if len(values) == 0 {
		return
	}
	var used uint64
	for _, v := range values {
		used |= uint64(v ^ v>>63)
	}
	width := bits.Len64(used)/8 + 1
	w.number(width)
	plane := resize(&w.plane, len(values))
	for shift := 8 * (width - 1); shift >= 0; shift -= 8 {
		for i, v := range values {
			plane[i] = byte(v >> (uint(shift) & 63))
		}
		w.stream(plane)
	}
}

// planes is the streams of some ints, the top one first.
type planes [][]byte

// planes returns those of n ints, or none if n is zero or the reader is bad.
func (r *reader) planes(n int) planes {
	if n == 0 || r.Bad() {
		return nil
	}
	p := r.found[:r.UpTo(len(r.found))]
	for i := range p {
		p[i], _ = r.stream(&r.unfolded[i], n)
	}
	if !r.Check(len(p) > 0 && !r.Bad()) {
		return nil
	}
	return p
}

// narrowPlanes is how many planes can be joined in one pass. Keys and times seldom have more.
const narrowPlanes = 3

// narrow returns the arguments of join for the top planes. A missing plane is stood in for, and shifted out.
func (p planes) narrow() (a, b, c []byte, shift uint) {
	last := min(len(p), narrowPlanes) - 1
	return p[0], p[min(1, last)][:len(p[0])], p[last][:len(p[0])], uint(8 * (narrowPlanes - last))
}

func join(a, b, c byte, shift uint) int64 {
	return int64(int32(uint32(a)<<24|uint32(b)<<16|uint32(c)<<8) >> (shift & 31))
}

// values joins the planes in scratch.
func (p planes) values(scratch *[]int64) []int64 {
	if p == nil {
		return nil
	}
	a, b, c, shift := p.narrow()
	values, b, c := resize(scratch, len(a))[:len(a)], b[:len(a)], c[:len(a)]
	for i := range a {
		values[i] = join(a[i], b[i], c[i], shift)
	}
	for _, plane := range p[min(len(p), narrowPlanes):] {
		for i, low := range plane[:len(values)] {
			values[i] = values[i]<<8 | int64(low)
		}
	}
	return values
}

// ints returns n values in scratch, or none if the reader is bad.
func (r *reader) ints(scratch *[]int64, n int) []int64 { return r.planes(n).values(scratch) }

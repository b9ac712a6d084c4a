// Package catalog says what each finished segment of a log holds, so that a read can pass it
// unopened. A catalog is made from the segment's committed entries alone, and lies beside it. One that
// is missing or damaged is made again, and until then the segment is read.
//
//	"PLCT" | version (1) | head length (4) | head | crc (4) | filter blocks
//
//	head   = segment's id | first index | last index | earliest time | latest time | filter blocks | strides
//	stride = entries | sized(stand-in)
//	block  = bits (508) | crc (4)
//
// Numbers in the head are unsigned varints, and the others little-endian. The first CRC-32C covers all
// before it. A block's starts from the first CRC plus the block's number, so it holds only in its place.
//
// A stride is a run of entries that ends with one that has a notice or takes the watermark or the cutoff into
// another window, or with the segment. Its stand-in is a wire.Entry with no batches: the first entry's watermark_before
// and cutoff_before, the last one's watermark, cutoff, notices, seals and cuts, and in left_out all that they add to
// windows. Its lookback counts from the stride's first entry. A stride with no live entry has an empty stand-in.
//
// The blocks are a Bloom filter of hosts, tenants and sandboxes. Of a numbered block it has only the tenants and
// sandboxes that the block defines, so a search also asks the catalogs within a stride's lookback. A name is hashed with
// XXH3-64, seeded with 1, 2 or 3 for those. The hash's top half picks a block, and bitsOf the bits in it.
package catalog

import (
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const (
	magic       = "PLCT\x01"
	prefixBytes = len(magic) + 4
	// firstRead takes in the whole head, unless windows are short and the cell is quiet.
	firstRead = 4 << 10

	// At 16 bits for each name, one segment in 1,500 is opened for a name that it lacks.
	blockBytes, filterBytes = 512, blockBytes - crc.Size
	namesPerBlock           = filterBytes * 8 / 16
	bitsPerName             = 10
)

var (
	le         = binary.LittleEndian
	errDamaged = errors.New("the catalog is damaged, or of another segment or version")
)

// nameKind seeds the hash of a name. The numbers are part of the format.
type nameKind uint64

const (
	hostName nameKind = iota + 1
	tenantName
	sandboxName
)

func (k nameKind) hash(name string) uint64 { return xxh3.HashStringSeed(name, uint64(k)) }

func (k nameKind) hashBytes(name []byte) uint64 { return xxh3.HashSeed(name, uint64(k)) }

func blockOf(hash, blocks uint64) uint64 { return (hash >> 32) * blocks >> 32 }

func bitsOf(hash uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for range bitsPerName {
			hash = hash*0x9E3779B97F4A7C15 + 1
			if !yield((hash >> 32) * filterBytes * 8 >> 32) {
				return
			}
		}
	}
}

// Stride stands in for the entries First to Last.
type Stride struct {
	First, Last uint64
	Data        []byte // a wire.Entry of term 0, or empty
}

// head is all of a catalog but its filter.
type head struct {
	id, first, last  uint64
	earliest, latest event.Time // of the events, if there are any
	blocks           uint64
	strides          []Stride

	sum      uint32
	filterAt int64
}

// encode returns a catalog. hashes has each name once.
func encode(h head, hashes []uint64) []byte {
	blocks := uint64(len(hashes)/namesPerBlock + 1)
	filter := make([]byte, blocks*blockBytes)
	for _, hash := range hashes {
		block := filter[blockOf(hash, blocks)*blockBytes:]
		for bit := range bitsOf(hash) {
			block[bit/8] |= 1 << (bit % 8)
		}
	}
	return encodeFilter(h, filter)
}

// encodeFilter takes whole blocks, and fills in their checksums.
func encodeFilter(h head, filter []byte) []byte {
	h.blocks = uint64(len(filter) / blockBytes)
	out := le.AppendUint32([]byte(magic), 0)
	for _, n := range []uint64{h.id, h.first, h.last, uint64(h.earliest), uint64(h.latest), h.blocks} {
		out = binary.AppendUvarint(out, n)
	}
	for _, s := range h.strides {
		out = varint.AppendSized(binary.AppendUvarint(out, s.Last-s.First+1), s.Data)
	}
	le.PutUint32(out[len(magic):], uint32(len(out)-prefixBytes))
	h.sum = crc.Of(out)
	for i := range h.blocks {
		block := filter[i*blockBytes:][:blockBytes]
		le.PutUint32(block[filterBytes:], h.blockSum(i, block))
	}
	return slices.Concat(le.AppendUint32(out, h.sum), filter)
}

func (h *head) blockSum(number uint64, block []byte) uint32 {
	return crc.Update(h.sum+uint32(number), block[:filterBytes])
}

func readHead(file io.ReaderAt) (*head, error) {
	data := make([]byte, firstRead)
	got, _ := file.ReadAt(data, 0) // a short file fails below
	size := int(le.Uint32(data[len(magic):]))
	if string(data[:len(magic)]) != magic {
		return nil, errDamaged
	}
	end := prefixBytes + size
	if got < end+crc.Size {
		if _, err := file.ReadAt(data[:1], int64(end+crc.Size-1)); err != nil { // before trusting the length with memory
			return nil, errDamaged
		}
		data = make([]byte, end+crc.Size)
		_, _ = file.ReadAt(data, 0) // a failure shows in the checksum
	}
	if le.Uint32(data[end:]) != crc.Of(data[:end]) {
		return nil, errDamaged
	}
	in := varint.NewReader(data[prefixBytes:end])
	h := &head{id: in.Uint(), first: in.Uint(), last: in.Uint(), earliest: event.Time(in.Uint()), latest: event.Time(in.Uint()), blocks: in.Uint()}
	h.sum, h.filterAt = le.Uint32(data[end:]), int64(end+crc.Size)
	next := h.first
	for in.Len() > 0 && !in.Bad() {
		s := Stride{First: next, Last: next + in.Uint() - 1, Data: in.Sized()}
		in.Check(s.Last >= s.First)
		h.strides, next = append(h.strides, s), s.Last+1
	}
	if in.Bad() || next != h.last+1 || len(h.strides) == 0 {
		return nil, errDamaged
	}
	return h, nil
}

func (h *head) block(file io.ReaderAt, number uint64) ([]byte, error) {
	block := make([]byte, blockBytes)
	_, err := file.ReadAt(block, h.filterAt+int64(number)*blockBytes)
	if err != nil || le.Uint32(block[filterBytes:]) != h.blockSum(number, block) {
		return nil, errDamaged
	}
	return block, nil
}

// mayHave is false only if the filter lacks the name. The empty name stands for any.
func (h *head) mayHave(file io.ReaderAt, kind nameKind, name string) (bool, error) {
	if name == "" {
		return true, nil
	}
	hash := kind.hash(name)
	block, err := h.block(file, blockOf(hash, h.blocks))
	if err != nil {
		return true, err
	}
	for bit := range bitsOf(hash) {
		if block[bit/8]&(1<<(bit%8)) == 0 {
			return false, nil
		}
	}
	return true, nil
}

// from returns the strides from the one that has an index.
func (h *head) from(index uint64) []Stride {
	return h.strides[slices.IndexFunc(h.strides, func(s Stride) bool { return s.Last >= index }):]
}

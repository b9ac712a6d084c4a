package entry

import (
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Landing is a wire.Landing whose slices point into the parsed bytes.
type Landing struct {
	Host     []byte
	Epoch    event.Epoch
	FirstSeq event.Seq
	Count    uint32
	Sum      event.Sum
	Block    []byte
	Bound    event.Time
	Repeated []byte
	// Table has the definitions that a numbered block needs. Tables.Follow sets it, and it is not encoded.
	Table *generation.Table
}

// Wire returns the landing for the protobuf library to encode. It shares the block.
func (l *Landing) Wire() *wire.Landing {
	return &wire.Landing{
		Host: string(l.Host), Epoch: uint32(l.Epoch), FirstSeq: uint64(l.FirstSeq), Count: l.Count,
		Sum: uint64(l.Sum), Block: l.Block, Bound: int64(l.Bound), Repeated: l.Repeated,
	}
}

// Append appends the bytes that the library would make of Wire, without its reflection.
func (l *Landing) Append(dst []byte) []byte {
	dst = appendSized(dst, 1, l.Host)
	dst = appendNumber(dst, 2, uint64(l.Epoch))
	dst = appendNumber(dst, 3, uint64(l.FirstSeq))
	dst = appendNumber(dst, 4, uint64(l.Count))
	dst = appendFixed(dst, 5, uint64(l.Sum))
	dst = appendSized(dst, 6, l.Block)
	dst = appendFixed(dst, 7, uint64(l.Bound))
	return appendSized(dst, 8, l.Repeated)
}

// AppendField appends the landing as a field of an entry.
func (l *Landing) AppendField(dst []byte) []byte {
	bare := *l
	bare.Block = nil
	size := len(bare.Append(dst)) - len(dst)
	if len(l.Block) > 0 {
		size += protowire.SizeTag(blockField) + protowire.SizeBytes(len(l.Block))
	}
	return l.Append(appendLength(dst, batchesField, size))
}

// LargeEvents and largeBytes each mark a block as a backlog's, and not live traffic.
const LargeEvents, largeBytes = 4096, 128 << 10

// parsed spares HasBacklog, which sees every entry that a replica appends, from making a list of landings each time.
var parsed = sync.Pool{New: func() any { return new(Entry) }}

// HasBacklog reports whether a stored entry has a large block.
func HasBacklog(data []byte) bool {
	e := parsed.Get().(*Entry)
	defer parsed.Put(e)
	return e.Parse(data) == nil && slices.ContainsFunc(e.Landings, func(l Landing) bool { return l.Count >= LargeEvents || len(l.Block) >= largeBytes })
}

func appendSized(dst []byte, field protowire.Number, v []byte) []byte {
	if len(v) == 0 {
		return dst
	}
	return varint.AppendSized(protowire.AppendTag(dst, field, protowire.BytesType), v)
}

func appendNumber(dst []byte, field protowire.Number, v uint64) []byte {
	if v == 0 {
		return dst
	}
	return protowire.AppendVarint(protowire.AppendTag(dst, field, protowire.VarintType), v)
}

func appendFixed(dst []byte, field protowire.Number, v uint64) []byte {
	if v == 0 {
		return dst
	}
	return protowire.AppendFixed64(protowire.AppendTag(dst, field, protowire.Fixed64Type), v)
}

// parse does without eachField, as a landing often has only a few events.
func (l *Landing) parse(data []byte) error {
	const number, fixed, sized = uint64(protowire.VarintType), uint64(protowire.Fixed64Type), uint64(protowire.BytesType)
	r := varint.NewReader(data)
	for r.Len() > 0 {
		switch field := data[len(data)-r.Len():]; r.Uint() {
		case 1<<3 | sized:
			l.Host = r.Sized()
		case 2<<3 | number:
			l.Epoch = event.Epoch(r.Uint())
		case 3<<3 | number:
			l.FirstSeq = event.Seq(r.Uint())
		case 4<<3 | number:
			l.Count = uint32(r.Uint())
		case 5<<3 | fixed:
			l.Sum = event.Sum(fixed64(&r))
		case 6<<3 | sized:
			l.Block = r.Sized()
		case 7<<3 | fixed:
			l.Bound = event.Time(fixed64(&r))
		case 8<<3 | sized:
			l.Repeated = r.Sized()
		default:
			_, _, size := protowire.ConsumeField(field) // negative for a fault
			r = varint.NewReader(field)
			r.Take(size)
		}
	}
	if r.Bad() {
		return errors.New("a batch is not valid protobuf")
	}
	return nil
}

func fixed64(r *varint.Reader) uint64 {
	v, _ := protowire.ConsumeFixed64(r.Take(8)) // if they are missing, r is bad
	return v
}

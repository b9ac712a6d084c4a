package volume

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/column"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// The code of an event has its type, less event.Claim, and these flags.
const (
	typeBits = 1<<3 - 1
	// repeated says that an earlier event of the block has the same shape, whose place in the block is in repeats.
	// Any other event has its subject's number in subjects.
	repeated = 1 << 3
	// unusual << i says that term i is not the subject's usual one, and is in that term's column.
	unusual = 1 << 4
)

const sumBytes = 8

// columns is a chunk's content, decompressed.
type columns struct {
	entries, landings, seqs, bounds, repeats, subjects column.Column
	terms                                              [termParts]column.Column
	codes, numbers, literals                           []byte
}

func (c *columns) streams() []*[]byte {
	all := column.Streams(&c.entries, &c.landings, &c.seqs, &c.bounds, &c.repeats, &c.subjects, &c.terms[0], &c.terms[1], &c.terms[2])
	return append(all, &c.codes, &c.numbers, &c.literals)
}

// Chunk is some consecutive entries of a volume. Its methods may overlap.
type Chunk struct {
	Table    *Table
	entries  []outline
	landings []landing
	operands []uint32 // for each event in turn, the numbers that its code calls for
}

// outline is an entry without its landings. One that was not taken apart is all in before.
type outline struct {
	kind          uint8
	before, after []byte
	from, to      int // its landings
}

type landing struct {
	entry.Landing // with a Block only if that was not numbered
	producer      int
	version       byte // of its block, or zero if that was not numbered
	operands      int  // where its own begin

	codes, numbers, ids []byte
}

// chunkReader takes a chunk's columns apart. A fault in any column makes in bad.
type chunkReader struct {
	*columns
	in, codes, numbers, literals varint.Reader // in has the raw bytes
	bound                        event.Time
}

// Open implements seglog.Table. The chunk keeps data.
func (t *Table) Open(data []byte) (seglog.Unpacked, error) {
	in, err := open(data)
	if err != nil {
		return nil, err
	}
	all := new(columns)
	column.Read(&in, all.streams())
	r := chunkReader{columns: all, in: in, codes: varint.NewReader(all.codes), numbers: varint.NewReader(all.numbers), literals: varint.NewReader(all.literals)}
	c := &Chunk{Table: t, operands: make([]uint32, 0, len(all.codes)+all.terms[0].Len()+all.terms[1].Len()+all.terms[2].Len())}
	c.landings = make([]landing, 0, min(all.bounds.Len(), len(data)))
	for r.entries.Len() > 0 && !r.in.Bad() {
		e := outline{kind: uint8(r.entries.Take(&r.in)), from: len(c.landings)}
		e.before = r.literals.Take(int(r.entries.Take(&r.in)))
		e.after = r.literals.Take(int(r.entries.Take(&r.in)))
		for n := r.entries.Take(&r.in); n > 0 && !r.in.Bad(); n-- {
			c.readLanding(&r)
		}
		e.to = len(c.landings)
		c.entries = append(c.entries, e)
	}
	if !r.in.Done() || !r.codes.Done() || !r.numbers.Done() || !r.literals.Done() {
		return nil, errMalformed
	}
	return c, nil
}

func (c *Chunk) readLanding(r *chunkReader) {
	in := &r.in
	l := landing{producer: in.Limit(r.landings.Take(in), len(c.Table.producers)-1), operands: len(c.operands)}
	if in.Bad() {
		return
	}
	owner := &c.Table.producers[l.producer]
	r.bound += event.Time(protowire.DecodeZigZag(r.bounds.Take(in)))
	l.Host, l.Epoch, l.Bound = c.Table.strings.at(owner.host), owner.epoch, r.bound
	l.Count = uint32(in.Limit(r.landings.Take(in), event.MaxColumnEvents))
	if l.Count > 0 {
		l.FirstSeq = owner.seq + event.Seq(r.seqs.Take(in))
		if sum := in.Take(sumBytes); sum != nil {
			l.Sum = event.Sum(binary.LittleEndian.Uint64(sum))
		}
		c.readBlock(r, &l, len(owner.subjects))
	}
	c.landings = append(c.landings, l)
}

func (c *Chunk) readBlock(r *chunkReader, l *landing, subjects int) {
	in := &r.in
	if l.version = byte(r.landings.Take(in)); l.version == 0 {
		l.Block = r.literals.Take(int(r.landings.Take(in)))
		return
	}
	l.codes = r.codes.Take(int(l.Count))
	l.numbers = r.numbers.Take(int(r.landings.Take(in)))
	l.ids = in.Take(int(r.landings.Take(in)))
	shapes, operands := 0, c.operands
	for _, code := range l.codes {
		if code&repeated != 0 {
			operands = append(operands, uint32(in.Limit(r.repeats.Take(in), shapes-1)))
			continue
		}
		shapes++
		operands = append(operands, uint32(in.Limit(r.subjects.Take(in), subjects-1)))
		for i := 0; code >= unusual && i < termParts; i++ {
			if code&(unusual<<i) != 0 {
				operands = append(operands, c.Table.takePhrase(&r.terms[i], in))
			}
		}
	}
	c.operands = operands
}

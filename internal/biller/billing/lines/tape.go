package lines

import (
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Tape is records that each go with a List. Like the Lists of a window, they are in memory while that lasts, and then in a
// scratch file. It is written once, and then only read. Numbers are varints.
//
//	record  length | bytes | count of the List | if that is not 0: its place in runs | chunk | offset | hash (8)
type Tape struct {
	run  run    // only for its chunks
	runs []*run // of the Lists
}

// NewTape returns one that shares the memory of the window's Lists.
func (c Closing) NewTape() *Tape { return &Tape{run: run{shelf: c.shelf}} }

// Add appends a record.
func (t *Tape) Add(record []byte, list List) error {
	dst := binary.AppendUvarint(varint.AppendSized(t.run.last, record), uint64(list.count))
	if list.count > 0 {
		at := slices.Index(t.runs, list.run)
		if at < 0 {
			at, t.runs = len(t.runs), append(t.runs, list.run)
		}
		for _, number := range [...]int{at, int(list.first.chunk), int(list.first.offset)} {
			dst = binary.AppendUvarint(dst, uint64(number))
		}
		dst = binary.LittleEndian.AppendUint64(dst, list.hash)
	}
	if t.run.last = dst; len(dst) < chunkBytes {
		return nil
	}
	return t.run.endChunk()
}

// Finish makes the Tape ready to be read.
func (t *Tape) Finish() error { return t.run.finish() }

// TapeReader goes through a Tape once.
type TapeReader struct {
	tape    *Tape
	fetched int // chunks
	rest    varint.Reader
}

// Reader returns one at the first record.
func (t *Tape) Reader() *TapeReader { return &TapeReader{tape: t} }

// Next returns a record, which stays valid, or nil at the end.
func (r *TapeReader) Next() (record []byte, list List, err error) {
	if r.rest.Len() == 0 {
		if r.fetched == len(r.tape.run.chunks) {
			return nil, list, nil
		}
		data, err := r.tape.run.shelf.get(&r.tape.run.chunks[r.fetched])
		if err != nil {
			return nil, list, err
		}
		r.rest, r.fetched = varint.NewReader(data), r.fetched+1
	}
	record = r.rest.Sized()
	if list.count = int(r.rest.Uint()); list.count > 0 {
		list.run = r.tape.runs[r.rest.Uint()]
		list.first = place{int32(r.rest.Uint()), int32(r.rest.Uint())}
		list.hash = binary.LittleEndian.Uint64(r.rest.Take(8))
	}
	return record, list, nil
}

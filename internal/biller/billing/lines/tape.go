package lines

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Tape is records that each go with a List. Like the Lists of a window, they are in memory while that lasts, and then in a
// scratch file. It is written once, and then only read. Numbers are varints.
//
//	record  length | bytes | count of the List | if that is not 0: hash (8) | its place in runs | lines
//	lines   length | the entries of a detached List, or else 0 | chunk | offset
type Tape struct {
	run  run    // only for its chunks
	runs []*run // of the Lists
}

// NewTape returns one that shares the memory of the window's Lists.
func (c Closing) NewTape() *Tape { return &Tape{run: run{shelf: c.shelf}} }

// NewTape returns one with a scratch file of its own, unless it stays short.
func (r *Room) NewTape() *Tape { return &Tape{run: run{shelf: r.newShelf(chunkBytes)}} }

// Detach may be called on the List that Rows.Complete has just been given. It takes a short one out of its run, so that a Tape
// can have it beside its record. Otherwise a Tape that is in another order than the run would read a chunk for each List.
func (l List) Detach() List {
	if l.count == 0 || l.count > PerPart || int(l.first.chunk) < len(l.run.chunks) {
		return l
	}
	entries := slices.Clone(l.run.last[l.first.offset:])
	l.run.last = l.run.last[:l.first.offset]
	return List{run: l.run.excerpt(entries), count: l.count, hash: l.hash}
}

// excerpt returns a run that has only some of r's entries, in memory.
func (r *run) excerpt(entries []byte) *run {
	return &run{chunks: []chunk{{data: entries}}, words: r.words, origin: r}
}

// Add appends a record.
func (t *Tape) Add(record []byte, list List) error {
	dst := binary.AppendUvarint(varint.AppendSized(t.run.last, record), uint64(list.count))
	if list.count > 0 {
		origin := cmp.Or(list.run.origin, list.run)
		at := slices.Index(t.runs, origin)
		if at < 0 {
			at, t.runs = len(t.runs), append(t.runs, origin)
		}
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, list.hash), uint64(at))
		if list.run.origin != nil {
			dst = varint.AppendSized(dst, list.run.chunks[0].data)
		} else {
			dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, 0), uint64(list.first.chunk)), uint64(list.first.offset))
		}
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
		data, err := r.tape.run.shelf.get(&r.tape.run.chunks[r.fetched], nil)
		if err != nil {
			return nil, list, err
		}
		r.rest, r.fetched = varint.NewReader(data), r.fetched+1
	}
	record = r.rest.Sized()
	if list.count = int(r.rest.Uint()); list.count > 0 {
		list.hash = binary.LittleEndian.Uint64(r.rest.Take(8))
		list.run = r.tape.runs[r.rest.Uint()]
		if entries := r.rest.Sized(); len(entries) > 0 {
			list.run = list.run.excerpt(entries)
		} else {
			list.first = place{int32(r.rest.Uint()), int32(r.rest.Uint())}
		}
	}
	return record, list, nil
}

package lines

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Room is the memory and the scratch files of one biller's lines. It is safe for concurrent use.
type Room struct {
	Pool spread.Pool // saves and loads a Ledger
	// MaxBytes is the memory for a Ledger's hash tables. The Lists of one window may take as much again.
	MaxBytes int64
	// Scratch makes a file for what does not fit. If it is nil, everything stays in memory.
	Scratch func() (memory.Scratch, error)

	open sync.Map // the files that have yet to be closed, as keys
}

// Close closes the scratch files. No Ledger or List of the Room can be used afterwards.
func (r *Room) Close() {
	for file := range r.open.Range {
		r.closeFile(file.(*memory.Scratch))
	}
}

func (r *Room) closeFile(file *memory.Scratch) {
	if _, open := r.open.LoadAndDelete(file); open {
		_ = (*file).Close() // nothing in it matters any more
	}
}

// shelf holds the chunks of some runs: in memory while that lasts, and then in a scratch file. Lists outlive their
// Ledger, in the queue to the database, so the file is closed when no run refers to the shelf any more.
type shelf struct {
	room  *Room
	spare atomic.Int64 // bytes of memory
	end   atomic.Int64 // of the file

	opening sync.Once
	file    memory.Scratch
	failure error // to open the file
}

func (r *Room) newShelf(spare int64) *shelf {
	s := &shelf{room: r}
	s.spare.Store(spare)
	return s
}

func (s *shelf) openFile() {
	if s.file, s.failure = s.room.Scratch(); s.failure == nil {
		file := new(s.file)
		s.room.open.Store(file, nil)
		runtime.AddCleanup(s, s.room.closeFile, file)
	}
}

// chunk is some whole entries, which never change.
type chunk struct {
	data     []byte // nil if it is in the file
	offset   int64
	length   int
	checksum uint32
	tenants  tenantRange
}

// tenantRange is the tenants of a chunk's first and last entries.
type tenantRange struct{ first, last uint32 }

// chunkBytes is the length at which a chunk ends.
const chunkBytes = 16 << 10

// ErrScratch marks a failure to write or read a scratch file.
var ErrScratch = errors.New("scratch file for the lines that do not fit in memory")

func scratchError(err error) error { return fmt.Errorf("%w: %w", ErrScratch, err) }

func (s *shelf) put(data []byte) (chunk, error) {
	length := int64(len(data))
	if s.spare.Add(-length) >= 0 || s.room.Scratch == nil {
		return chunk{data: slices.Clone(data)}, nil
	}
	if s.opening.Do(s.openFile); s.failure != nil {
		return chunk{}, scratchError(s.failure)
	}
	c := chunk{offset: s.end.Add(length) - length, length: len(data), checksum: crc.Of(data)}
	if _, err := s.file.WriteAt(data, c.offset); err != nil {
		return chunk{}, scratchError(err)
	}
	return c, nil
}

// get returns a chunk's data. If that is in the file, it is read into room, or into new memory if room is too small.
func (s *shelf) get(c *chunk, room []byte) ([]byte, error) {
	if c.data != nil {
		return c.data, nil
	}
	defer runtime.KeepAlive(s)
	data := slices.Grow(room[:0], c.length)[:c.length]
	if n, err := s.file.ReadAt(data, c.offset); n < len(data) {
		return nil, scratchError(err)
	}
	if crc.Of(data) != c.checksum {
		return nil, scratchError(errors.New("its checksum is wrong"))
	}
	return data, nil
}

// run is entries. It is written once, and then only read. A window's lines take hundreds of megabytes, so its form is
// shorter than that of Line.Append. Numbers are varints.
//
//	entry  tenant | window − the first entry's | line; a run of Lists has only the lines
//	line   dimensions word | 3 × sum | named, for the sizes | named, for the meters
//	named  count | count × (name word | sum)
//	word   one more than its number in words, or else 0 | length | bytes
//	sum    little-endian: its length − 1 (3 bits) | 0 (1 bit) | the sum in zigzag form; or else the byte 8 | what wide.Sum.Append gives
type run struct {
	shelf   *shelf
	chunks  []chunk
	last    []byte      // the chunk that is being written
	tenants tenantRange // of last
	window  event.Time  // of the first entry

	words   *words                // only a run of Lists has them
	numbers *ident.Recent[uint64] // of those, until it is finished
	// parts has, by the place of each List with more than one part, where its later parts begin.
	parts  map[place][]place
	origin *run // if it is an excerpt of that
}

// words numbers the first sets of dimensions and names that the runs of one window's Lists have. It is safe for concurrent use.
type words struct {
	ident.Table[string]
	bytes atomic.Int64
}

// number returns one more than a word's number, or else 0.
func (w *words) number(word string) uint64 {
	const room, overhead = 256 << 10, 64
	number, known := w.Find(word)
	if !known && w.bytes.Load()+int64(len(word))+overhead > room {
		return 0
	}
	if !known {
		w.bytes.Add(int64(len(word)) + overhead)
		number = w.Number(word, strings.Clone)
	}
	return uint64(number) + 1
}

// place is where an entry begins in a run.
type place struct{ chunk, offset int32 }

func (r *run) nextPlace() place { return place{int32(len(r.chunks)), int32(len(r.last))} }

func (r *run) add(a Account, l *Line) error {
	if r.tenants.last = a.Tenant; len(r.last) == 0 {
		r.tenants.first = a.Tenant
	}
	if len(r.last)+len(r.chunks) == 0 {
		r.window = a.Window
	}
	r.last = binary.AppendVarint(binary.AppendUvarint(r.last, uint64(a.Tenant)), int64(a.Window-r.window))
	return r.addLine(l)
}

// addLine is add for a run of Lists.
func (r *run) addLine(l *Line) error {
	dst := r.appendWord(r.last, string(l.Dimensions))
	for i := range l.Time {
		dst = appendSum(dst, &l.Time[i])
	}
	r.last = r.appendNamed(r.appendNamed(dst, l.Sizes), l.Meters)
	if len(r.last) < chunkBytes {
		return nil
	}
	return r.endChunk()
}

func (r *run) appendWord(dst []byte, word string) []byte {
	if r.words != nil {
		number, known := r.numbers.Find(word)
		if !known {
			*number = r.words.number(word)
		}
		if *number != 0 {
			return binary.AppendUvarint(dst, *number)
		}
	}
	return varint.AppendSized(append(dst, 0), word)
}

func (r *run) readWord(in *varint.Reader) string {
	if number := in.Uint(); number != 0 {
		return r.words.Value(uint32(number - 1))
	}
	return ident.Borrow(in.Sized())
}

// longSum begins a sum that does not fit in 60 bits.
const longSum = 8

// appendSum has no branch on the length of a short sum, and neither has readSum. Those of a varint would mostly be guessed wrongly.
func appendSum(dst []byte, sum *wide.Sum) []byte {
	n, fits := sum.Int64()
	zigzag := uint64(n<<1 ^ n>>63)
	if !fits || zigzag>>60 != 0 {
		return sum.Append(append(dst, longSum))
	}
	more := (bits.Len64(zigzag) + 3) / 8
	return binary.LittleEndian.AppendUint64(dst, zigzag<<4|uint64(more))[:len(dst)+1+more]
}

func readSum(sum *wide.Sum, in *varint.Reader) {
	word := in.Peek()
	if word&longSum != 0 {
		in.Skip(1)
		*sum = wide.Read(in)
		return
	}
	more := word & 7
	zigzag := word & (^uint64(0) >> (56 - 8*more)) >> 4
	in.Skip(1 + int(more))
	sum.SetInt(int64(zigzag>>1) ^ -int64(zigzag&1))
}

func (r *run) appendNamed(dst []byte, sums []Named) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(sums)))
	for i := range sums {
		dst = appendSum(r.appendWord(dst, sums[i].Name), &sums[i].Sum)
	}
	return dst
}

// readNamed replaces some sums.
func (r *run) readNamed(sums *[]Named, in *varint.Reader) {
	count := int(in.Uint())
	if count > cap(*sums) {
		*sums = make([]Named, 2*count)
	}
	*sums = (*sums)[:count]
	for i := range *sums {
		named := &(*sums)[i]
		named.Name = r.readWord(in)
		readSum(&named.Sum, in)
	}
}

func (r *run) endChunk() error {
	if len(r.last) == 0 {
		return nil
	}
	c, err := r.shelf.put(r.last)
	c.tenants = r.tenants
	r.chunks, r.last = append(r.chunks, c), r.last[:0]
	return err
}

// finish makes the run ready to be read.
func (r *run) finish() error {
	err := r.endChunk()
	r.last, r.numbers = nil, nil
	return err
}

// cursor reads a run's entries.
type cursor struct {
	run *run
	place
	data []byte // of the chunk at that place, or nil if it has yet to be fetched
	room []byte // if set, each chunk is read into it, so an entry's strings last only until the next
}

func (c *cursor) seek(to place) {
	if to.chunk != c.chunk {
		c.data = nil
	}
	c.place = to
}

// leaveEnd moves from the end of a chunk to the next one.
func (c *cursor) leaveEnd() {
	if c.data != nil && int(c.offset) == len(c.data) {
		c.seek(place{chunk: c.chunk + 1})
	}
}

// next reads an entry, or reports false at the end. The entry's strings stay valid.
func (c *cursor) next(e *entry) (ok bool, err error) {
	c.leaveEnd()
	if int(c.chunk) == len(c.run.chunks) {
		return false, nil
	}
	if c.data == nil {
		if c.data, err = c.run.shelf.get(&c.run.chunks[c.chunk], c.room); err != nil {
			return false, err
		}
	}
	r := varint.NewReader(c.data[c.offset:])
	if c.run.words == nil {
		e.Tenant = uint32(r.Uint())
		e.Window = c.run.window + event.Time(r.Int())
	}
	e.Dimensions = sets.Dimensions(c.run.readWord(&r))
	for i := range e.Time {
		readSum(&e.Time[i], &r)
	}
	c.run.readNamed(&e.Sizes, &r)
	c.run.readNamed(&e.Meters, &r)
	c.offset = int32(len(c.data) - r.Len())
	return true, nil
}

// List is a row's lines, in order of their dimensions, with the line that has none last. No line is all zeros, and none has
// a named sum of 0. A row with no dimensions has the zero List, which is empty.
type List struct {
	run   *run
	first place
	count int
	hash  uint64
}

// Hash is the sum of the hashes of a whole List's lines.
func (l List) Hash() uint64 { return l.hash }

// Len is the number of lines.
func (l List) Len() int { return l.count }

// Warm fetches the first line, if that is in memory.
func (l List) Warm() {
	if l.count > 0 {
		if data := l.run.chunks[l.first.chunk].data; data != nil {
			warm.Start(data[l.first.offset:])
		}
	}
}

// PerPart is how many lines make a part of a List.
const PerPart = 1000

// Part returns the nth part of a whole List, counting from 0.
func (l List) Part(n int) List {
	if n > 0 {
		l.first = l.run.parts[l.first][n-1]
	}
	l.count = min(l.count-n*PerPart, PerPart)
	return l
}

// Reader reads Lists. Those of neighbouring tenants share chunks, so it keeps the last one of each run.
// The zero value is ready.
type Reader struct {
	cursors map[*run]*cursor
	entry   entry
}

// Each visits a List's lines. The Line and its slices are valid only during the call, but its strings stay valid.
func (r *Reader) Each(list List, visit func(*Line) error) error {
	if list.count == 0 {
		return nil
	}
	if r.cursors == nil {
		r.cursors = map[*run]*cursor{}
	}
	c := r.cursors[list.run]
	if c == nil {
		if c = (&cursor{run: list.run}); list.run.origin == nil { // an excerpt has only one List
			r.cursors[list.run] = c
		}
	}
	c.seek(list.first)
	for range list.count {
		if _, err := c.next(&r.entry); err != nil {
			return err
		}
		if err := visit(&r.entry.Line); err != nil {
			return err
		}
	}
	return nil
}

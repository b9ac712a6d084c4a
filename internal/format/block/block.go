// Package block encodes a run of one producer's events by column. A block stands alone, and is
// the same bytes in the journal, on the wire, in the store and on the way to a reader. Whatever
// holds a block checksums it.
//
//	block   = version (1 byte) | events | shapes | keys | times | amounts | moves | ids
//	shapes  = count | sized(fields) | sized(text)         see shapes.go
//	keys    = ints: (type-1) << bits | shape, with as many bits as the highest shape needs
//	times   = first | unit | ints: each later time less the one before, in units of microseconds
//	amounts = ints: every event's meters, in order
//	moves   = count | ints: index << 1 | clock fault | ints: time less reported time
//	ids     = sized(packed ids) | if any, ints: the length of each
//
//	ints    = width | that many streams, of each value's top byte down to its lowest (signed)
//	sized   = length | stream
//	stream  = 0, the bytes | 1, the byte that they all are | n > 1, a zstd frame of n bytes
//
// Single numbers are unsigned varints. Empty ints and streams take no bytes.
//
// A block has version 3 if one of its events needs level 2, and otherwise version 2. Version 3 has the
// same layout. It allows the types usage and note, an empty sandbox, more fields in a shape, and
// guessed << 17 in the first number of a move. A guessed event whose move gives its own time was not moved.
//
// A block has version 4 if one of its events needs level 3. That version adds two fields to a shape.
//
// Version 5 is the numbered block of package generation, which does not stand alone and is never in a journal. Count,
// Level, Weight, MayMention, HasIDs and BeforeIDs take it. Decoding it needs its generation.Table.
package block

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const (
	// MaxBytes limits an encoded block, and each part of it when decompressed.
	MaxBytes = 8 << 20
	// FullBytes is the event.Builder.Bytes at which a block is closed, which keeps it in MaxBytes.
	FullBytes = 4 << 20

	level1Version = 2
	level2Version = 3
	level3Version = 4

	maxAmounts  = MaxBytes / 8
	millisecond = 1000
	uuidBytes   = 16
)

// ErrMalformed marks bytes that are not a block of valid events.
var ErrMalformed = errors.New("the block is malformed")

// Append appends the encoding of c, whose events must be normalized and have times.
func Append(dst []byte, c *event.Columns) []byte {
	version := versionOf(c)
	if hasLaterShape(c, version) { // left by Drop or Truncate
		var used event.Builder
		used.AddColumns(c)
		c = &used.Columns
	}
	w := getWriter()
	defer writers.Put(w)
	w.out = append(dst, version)
	w.number(c.Len())
	if c.Len() > 0 {
		w.shapes(c.Shapes)
		w.keys(c.Types, c.Refs, len(c.Shapes))
		w.times(c.Times)
		w.ints(c.Amounts)
		w.moves(c)
		w.ids(&c.IDs)
	}
	out := w.out
	w.out = nil
	if len(out)-len(dst) > MaxBytes || len(c.Amounts) > maxAmounts {
		panic("block: the events were not closed at FullBytes")
	}
	return out
}

// versionOf returns the lowest version that can hold the events.
func versionOf(c *event.Columns) byte {
	switch {
	case !c.NeedsLevel2():
		return level1Version
	case !c.NeedsLevel3():
		return level2Version
	}
	return level3Version
}

// hasLaterShape reports whether c has a shape that a version cannot hold.
func hasLaterShape(c *event.Columns, version byte) bool {
	for i := range c.Shapes {
		if s := &c.Shapes[i]; version < level2Version && s.NeedsLevel2() || version < level3Version && s.NeedsLevel3() {
			return true
		}
	}
	return false
}

// Level returns the lowest level of a cell or reader that may be given a block. It looks only
// at the version, and Decode refuses a block that has an event of a higher level.
func Level(data []byte) int {
	switch {
	case len(data) == 0 || data[0] < level2Version:
		return 1
	case data[0] == level2Version:
		return 2
	case data[0] == level3Version:
		return 3
	}
	return 4
}

// begin reads a block's first byte, and makes the reader bad if this release does not know that version.
func (r *reader) begin(data []byte, mostBytes int) {
	r.Reader, r.mostBytes = varint.NewReader(data), mostBytes
	v := r.Uint()
	r.Check(level1Version <= v && v <= level3Version)
	r.level2, r.level3 = v >= level2Version, v >= level3Version
}

// Decode replaces c with the block's events, having checked that each is valid. The result shares
// no memory with data.
func Decode(data []byte, c *event.Columns) error { return decode(data, c, copied) }

// View is Decode, except that c's ids may point into data, which must not change while c is in use.
// Random ids are most of a block.
func View(data []byte, c *event.Columns) error { return decode(data, c, borrowed) }

// DecodeBare is Decode without the ids, which it does not check, and without any label but
// event.AssumedLabel, which bills depend on. It keeps sizes, dimensions and the fields of a tracker.
func DecodeBare(data []byte, c *event.Columns) error { return decode(data, c, leftOut) }

// ViewBare is DecodeBare, except that c's strings point into text, which it reuses. So it allocates nothing once c and text have grown.
func ViewBare(data []byte, c *event.Columns, text *[]byte) error {
	_, err := decodeParts(data, c, leftOut, MaxBytes, text)
	return err
}

// NoIDs ends a block whose events have no ids.
const NoIDs = "\x00"

// HasIDs looks only at an ordinary block's last byte, so it can miss the ids of one in which some events have none.
func HasIDs(data []byte) bool {
	if h, err := generation.HeadOf(data); err == nil {
		return h.IDBytes > len(NoIDs)
	}
	return !bytes.HasSuffix(data, []byte(NoIDs))
}

// BeforeIDs returns the start of a block, which with NoIDs after it is the block without its ids.
// It returns nil if the block is malformed. scratch is overwritten.
func BeforeIDs(data []byte, scratch *event.Columns) []byte {
	if h, err := generation.HeadOf(data); err == nil {
		return data[:len(data)-h.IDBytes]
	}
	found, err := decodeParts(data, scratch, leftOut, MaxBytes, nil)
	if err != nil {
		return nil
	}
	return data[:len(data)-found.unread]
}

// idMode is what decoding does with the ids.
type idMode int

const (
	copied idMode = iota
	borrowed
	leftOut // and most labels too
)

func decode(data []byte, c *event.Columns, ids idMode) error {
	_, err := decodeParts(data, c, ids, MaxBytes, nil)
	return err
}

// sizes is what decoding learns of a block beside its events.
type sizes struct {
	text   int // of its shapes, decompressed
	unread int // of the ids that were left out
}

// checkHead refuses a block of a length or version that this release cannot read.
func checkHead(data []byte) error {
	if len(data) == 0 || len(data) > MaxBytes {
		return ErrMalformed
	}
	if generation.Is(data) {
		return generation.ErrUndefined
	}
	if data[0] < level1Version || data[0] > level3Version {
		return fmt.Errorf("the block has format version %d, and this release reads versions %d to %d", data[0], level1Version, generation.Version)
	}
	return nil
}

// decodeParts refuses a block if any of its streams has over mostBytes when decompressed.
// Unless text is nil, the shapes' strings point into it.
func decodeParts(data []byte, c *event.Columns, ids idMode, mostBytes int, text *[]byte) (found sizes, err error) {
	c.Reset()
	if err := checkHead(data); err != nil {
		return sizes{}, err
	}
	r := readers.Get().(*reader)
	defer readers.Put(r)
	r.begin(data, mostBytes)
	if n := r.UpTo(event.MaxColumnEvents); n > 0 {
		r.shapes(c, ids == leftOut, text)
		found.text = r.textBytes
		r.keys(c, n, len(c.Shapes))
		r.times(c, n)
		r.amounts(c)
		r.moves(c)
		if ids == leftOut {
			found.unread = len(r.Take(r.Len()))
		} else {
			r.ids(&c.IDs, n, ids)
		}
		if r.level2 && !r.Bad() {
			r.checkTypes(c)
		}
	}
	if !r.Done() {
		c.Reset()
		return sizes{}, ErrMalformed
	}
	return found, nil
}

func shapeBits(shapes int) int { return bits.Len16(uint16(shapes - 1)) }

func (w *writer) keys(types []event.Type, refs []uint16, shapes int) {
	keys, shift := resize(&w.values, len(refs)), shapeBits(shapes)
	for i, ref := range refs {
		keys[i] = int64(types[i]-event.Claim)<<shift | int64(ref)
	}
	w.ints(keys)
}

func (r *reader) keys(c *event.Columns, n, shapes int) {
	p := r.planes(n)
	if !r.Check(p != nil && len(p) <= narrowPlanes) {
		return
	}
	refs, types, shift := resize(&c.Refs, n), resize(&c.Types, n), uint(shapeBits(shapes))&63
	done, lastType := 0, event.Reap
	if r.level2 {
		lastType = event.Note
	}
	if len(p) == 2 && n >= lanes {
		done = n &^ (lanes - 1)
		r.Check(splitKeys(refs[:done], types, p[0], p[1], shift, shapes, lastType))
	}
	top, middle, low, spare := p.narrow()
	mask := uint64(1)<<shift - 1
	var topKey, topRef uint64
	for i := done; i < n; i++ {
		key := uint64(join(top[i], middle[i], low[i], spare))
		refs[i], types[i] = uint16(key&mask), event.Type(key>>shift)+event.Claim
		topKey, topRef = max(topKey, key), max(topRef, key&mask)
	}
	r.Check(topRef < uint64(shapes) && topKey>>shift <= uint64(lastType-event.Claim))
}

// checkTypes refuses an event whose type may not have its shape, and a note with an id.
func (r *reader) checkTypes(c *event.Columns) {
	checked := resize(&r.checked, len(c.Shapes))
	clear(checked)
	for i, ref := range c.Refs {
		kind := c.Types[i]
		if bit := uint8(1) << ((kind - event.Claim) & 7); checked[ref]&bit == 0 {
			checked[ref] |= bit
			r.Check(c.Shapes[ref].CheckType(kind) == nil)
		}
		if kind == event.Note {
			r.Check(len(c.IDs.At(i)) == 0)
		}
	}
}

func (w *writer) times(times []event.Time) {
	gaps := resize(&w.values, len(times)-1)
	for i := range gaps {
		gaps[i] = int64(times[i+1] - times[i])
	}
	unit := 1
	if !slices.ContainsFunc(gaps, func(gap int64) bool { return gap%millisecond != 0 }) {
		unit = millisecond
		for i := range gaps {
			gaps[i] /= millisecond
		}
	}
	w.number(int(times[0]))
	w.number(unit)
	w.ints(gaps)
}

func (r *reader) times(c *event.Columns, n int) {
	t, unit := event.Time(r.UpTo(int(event.MaxTime))), int64(r.UpTo(millisecond))
	p := r.planes(n - 1)
	if r.Bad() {
		return
	}
	resize(&c.Times, n)[0] = t
	if later := c.Times[1:]; p != nil && len(p) <= narrowPlanes {
		addGaps(later, t, unit, p)
		if reach := event.Time(int64(n) * unit << (8*len(p) - 1)); (t - reach).Valid() && (t + reach).Valid() {
			return // as is every time between
		}
	} else {
		for i, gap := range p.values(&r.values) {
			t += event.Time(gap * unit)
			later[i] = t
		}
	}
	r.Check(!slices.ContainsFunc(c.Times, func(t event.Time) bool { return !t.Valid() }))
}

func (r *reader) amounts(c *event.Columns) {
	if r.Bad() || len(c.MeterPool) == 0 {
		return
	}
	n := 0
	for _, ref := range c.Refs {
		n += len(c.Shapes[ref].Meters)
	}
	r.Check(n <= maxAmounts)
	r.ints(&c.Amounts, n)
}

// guessedMove is a bit above every index, so a block of version 2 that has it is malformed.
const guessedMove = event.MaxColumnEvents << 1

func (w *writer) moves(c *event.Columns) {
	w.number(len(c.Moves))
	values := resize(&w.values, len(c.Moves))
	for i, m := range c.Moves {
		values[i] = int64(m.Index) << 1
		if m.ClockFault {
			values[i]++
		}
		if m.Guessed {
			values[i] += guessedMove
		}
	}
	w.ints(values)
	for i, m := range c.Moves {
		values[i] = int64(c.Times[m.Index] - m.Reported)
	}
	w.ints(values)
}

func (r *reader) moves(c *event.Columns) {
	n, last := r.UpTo(c.Len()), -1
	for _, v := range r.ints(&r.values, n) {
		guessed := r.level2 && v >= guessedMove
		if guessed {
			v -= guessedMove
		}
		index := int(v >> 1)
		r.Check(last < index && index < c.Len())
		c.Moves, last = append(c.Moves, event.Move{Index: index, ClockFault: v&1 == 1, Guessed: guessed}), index
	}
	for i, shift := range r.ints(&r.values, n) {
		m := &c.Moves[i]
		m.Reported = c.Times[m.Index] - event.Time(shift)
		r.Check(m.Reported.Valid())
	}
}

func (w *writer) ids(ids *event.IDs) {
	w.sized(ids.Packed)
	if len(ids.Packed) == 0 {
		return
	}
	lengths, start := resize(&w.values, len(ids.Ends)), uint32(0)
	for i, end := range ids.Ends {
		lengths[i], start = int64(end-start), end
	}
	w.ints(lengths)
}

func (r *reader) ids(ids *event.IDs, n int, mode idMode) {
	if packed, raw := r.stream(&ids.Packed, r.UpTo(MaxBytes)); raw && mode == borrowed {
		ids.Borrow(packed)
	} else if raw {
		ids.Packed = append(ids.Packed, packed...)
	}
	if len(ids.Packed) == 0 || r.Bad() {
		return
	}
	p := r.planes(n)
	if len(p) == 1 && len(ids.Packed) == n*uuidBytes && bytes.Count(p[0], []byte{uuidBytes}) == n {
		fillEnds(resize(&ids.Ends, n))
		return
	}
	lengths, end := p.values(&r.values), 0
	ends := resize(&ids.Ends, len(lengths))
	for i, length := range lengths {
		if !r.Check(uint64(length) <= uint64(min(len(ids.Packed)-end, event.MaxBytes+1))) {
			return
		}
		end += int(length)
		ends[i] = uint32(end)
		if length != uuidBytes {
			r.text = event.UnpackID(r.text[:0], ids.Packed[end-int(length):end])
			r.Check(utf8.Valid(r.text))
		}
	}
	r.Check(end == len(ids.Packed))
}

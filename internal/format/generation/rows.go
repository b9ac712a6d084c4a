package generation

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Key is an event's subject and form.
type Key struct {
	Subject uint16
	Form    uint8
}

// Rows is a block's events, by number. The zero value is ready, and each reading reuses its memory.
type Rows struct {
	// Columns has no Shapes. Only Table.Read fills in its Types and Refs.
	event.Columns
	// Shapes has what each of the Refs stands for.
	Shapes []Shape

	keys    []Key // of the events
	changes []byte
	latest  []uint16 // for each subject, its last place in Shapes; the value is arbitrary if it has none
}

// Shape is an event.Shape by number.
type Shape struct {
	Key
	// Change is event.Shape.Change as bytes, or is nil. It points into the block.
	Change *[changeBytes]byte
}

// The first byte of the ids.
const (
	noIDs = iota
	onlyUUIDs
	sizedIDs
)

const (
	millisecond = 1000
	// keyRuns is the first number of keys that are in runs. Others have the bits of a subject in subjectBitsMask.
	keyRuns, formBitsShift, subjectBitsMask = 0, 5, 1<<5 - 1
)

// resize sets the length of a scratch slice, whose content is then arbitrary.
func resize[T any](s *[]T, n int) []T {
	*s = slices.Grow((*s)[:0], n)[:n]
	return *s
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// read takes all of a block but its ids. s must have the block's definitions.
func (rows *Rows) read(h *Head, s *State) bool {
	rows.Reset()
	r := varint.NewReader(h.columns)
	readTimes(&r, resize(&rows.Times, h.events))
	if readKeys(&r, resize(&rows.keys, h.events), s); r.Bad() {
		return false
	}
	meters, changes := 0, 0
	for _, k := range rows.keys {
		f := s.forms[k.Form]
		meters, changes = meters+int(f.meters), changes+int(bit(f.hasChange))
	}
	for i := range resize(&rows.Amounts, meters) {
		rows.Amounts[i] = r.Int()
	}
	rows.changes = r.Take(changes * changeBytes)
	readMoves(&r, &rows.Columns)
	return r.Done()
}

func appendTimes(dst []byte, times []event.Time) []byte {
	last, unit := times[0], int64(1)
	if !slices.ContainsFunc(times, func(t event.Time) bool { return (t-last)%millisecond != 0 }) {
		unit = millisecond
	}
	dst = binary.AppendUvarint(dst, uint64(last)<<1|bit(unit == millisecond))
	for i := 0; i < len(times); {
		gap, repeats := int64(times[i]-last)/unit, 0
		for last, i = times[i], i+1; i < len(times) && times[i] == last; i++ {
			repeats++
		}
		dst = binary.AppendUvarint(dst, uint64(gap<<1^gap>>63)<<1|bit(repeats > 0))
		if repeats > 0 {
			dst = binary.AppendUvarint(dst, uint64(repeats))
		}
	}
	return dst
}

func readTimes(r *varint.Reader, times []event.Time) {
	first, unit := r.Uint(), int64(1)
	if first&1 != 0 {
		unit = millisecond
	}
	t := event.Time(first >> 1)
	for i := 0; i < len(times) && !r.Bad(); i++ {
		token := r.Uint()
		t += event.Time((int64(token>>2) ^ -int64(token>>1&1)) * unit)
		r.Check(t.Valid())
		times[i] = t
		if token&1 != 0 {
			for range r.UpTo(len(times) - i - 1) {
				i++
				times[i] = t
			}
		}
	}
}

// appendKeys uses runs if those are shorter, as they are when a tracker renews all of its sandboxes together.
func appendKeys(dst []byte, keys []Key) []byte {
	var all Key
	for _, k := range keys {
		all.Subject, all.Form = all.Subject|k.Subject, all.Form|k.Form
	}
	low := uint(bits.Len16(all.Subject | 1))
	width := low + uint(bits.Len8(all.Form))
	start, most := len(dst), len(dst)+1+(len(keys)*int(width)+7)/8
	dst = append(dst, keyRuns)
	for i := 0; i < len(keys) && len(dst) <= most; {
		first, n := keys[i], 1
		for i+n < len(keys) && keys[i+n].Form == first.Form && int(keys[i+n].Subject) == int(first.Subject)+n {
			n++
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, first.Form), uint64(first.Subject)), uint64(n))
		i += n
	}
	if len(dst) <= most {
		return dst
	}
	dst = binary.AppendUvarint(dst[:start], uint64((width-low)<<formBitsShift|low))
	held, have := uint64(0), uint(0)
	for _, k := range keys {
		held, have = held|(uint64(k.Form)<<low|uint64(k.Subject))<<have, have+width
		for ; have >= 8; have, held = have-8, held>>8 {
			dst = append(dst, byte(held))
		}
	}
	if have > 0 {
		dst = append(dst, byte(held))
	}
	return dst
}

func readKeys(r *varint.Reader, keys []Key, s *State) {
	mode := uint(r.UpTo(255))
	if mode == keyRuns {
		readKeyRuns(r, keys, s)
		return
	}
	low := mode & subjectBitsMask
	width := low + mode>>formBitsShift
	packed := r.Take((len(keys)*int(width) + 7) / 8)
	if r.Bad() {
		return
	}
	var held, topSubject, topForm uint64
	for i, have, at := 0, uint(0), 0; i < len(keys); i++ {
		for ; have < width; have, at = have+8, at+1 {
			held |= uint64(packed[at]) << (have & 63)
		}
		key := held & (1<<(width&63) - 1)
		held, have = held>>(width&63), have-width
		subject, form := key&(1<<(low&63)-1), key>>(low&63)
		keys[i], topSubject, topForm = Key{uint16(subject), uint8(form)}, max(topSubject, subject), max(topForm, form)
	}
	r.Check(topSubject < uint64(s.subjects) && topForm < uint64(len(s.forms)))
}

func readKeyRuns(r *varint.Reader, keys []Key, s *State) {
	for len(keys) > 0 && !r.Bad() {
		form, first := r.UpTo(len(s.forms)-1), r.UpTo(s.subjects-1)
		n := r.UpTo(min(len(keys), s.subjects-first))
		r.Check(n > 0)
		for i := range n {
			keys[i] = Key{uint16(first + i), uint8(form)}
		}
		keys = keys[n:]
	}
}

func appendMoves(dst []byte, c *event.Columns) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(c.Moves)))
	for _, m := range c.Moves {
		dst = binary.AppendUvarint(dst, uint64(m.Index)<<2|bit(m.Guessed)<<1|bit(m.ClockFault))
		dst = binary.AppendVarint(dst, int64(c.Times[m.Index]-m.Reported))
	}
	return dst
}

func readMoves(r *varint.Reader, c *event.Columns) {
	for last, left := -1, r.UpTo(c.Len()); left > 0 && !r.Bad(); left-- {
		token := r.UpTo(c.Len()<<2 - 1)
		m := event.Move{Index: token >> 2, Guessed: token&2 != 0, ClockFault: token&1 != 0}
		m.Reported = c.Times[m.Index] - event.Time(r.Int())
		r.Check(m.Index > last && m.Reported.Valid())
		c.Moves, last = append(c.Moves, m), m.Index
	}
}

func appendIDs(dst []byte, c *event.Columns) []byte {
	if len(c.IDs.Packed) == 0 {
		return append(dst, noIDs)
	}
	uuids := true
	for i, end := range c.IDs.Ends {
		uuids = uuids && int(end) == (i+1)*uuidBytes
	}
	if uuids {
		return append(append(dst, onlyUUIDs), c.IDs.Packed...)
	}
	dst = append(dst, sizedIDs)
	for i := range c.Len() {
		dst = varint.AppendSized(dst, c.IDs.At(i))
	}
	return dst
}

// readIDs follows read. The ids may point into the block.
func (rows *Rows) readIDs(h *Head, s *State) bool {
	r, ids := varint.NewReader(h.ids), &rows.IDs
	mode := r.UpTo(sizedIDs)
	if mode == noIDs {
		return r.Done()
	}
	if mode == onlyUUIDs {
		ids.Borrow(r.Take(rows.Len() * uuidBytes))
	}
	ends, end := resize(&ids.Ends, rows.Len()), 0
	for i, k := range rows.keys {
		length := uuidBytes
		if mode == sizedIDs {
			text := r
			readText(&text, 0, maxText)
			r.Check(!text.Bad())
			id := r.Sized()
			ids.Packed, length = append(ids.Packed, id...), len(id)
		}
		r.Check(length == 0 || s.forms[k.Form].kind != event.Note)
		end += length
		ends[i] = uint32(end)
	}
	return r.Done() && end > 0
}

// findShapes follows read. Events share a shape if they follow one another among those of their subject, in one form and with no change.
func (rows *Rows) findShapes(s *State) {
	types, refs := resize(&rows.Types, rows.Len()), resize(&rows.Refs, rows.Len())
	latest, shapes, changes := resize(&rows.latest, s.subjects), rows.Shapes[:0], rows.changes
	for i, k := range rows.keys {
		f, ref := s.forms[k.Form], latest[k.Subject]
		if int(ref) >= len(shapes) || shapes[ref].Key != k || f.hasChange {
			shape := Shape{Key: k}
			if f.hasChange {
				shape.Change, changes = (*[changeBytes]byte)(changes), changes[changeBytes:]
			}
			ref, shapes = uint16(len(shapes)), append(shapes, shape)
			latest[k.Subject] = ref
		}
		types[i], refs[i] = f.kind, ref
	}
	rows.Shapes = shapes
}

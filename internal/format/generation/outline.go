package generation

import (
	"encoding/binary"
	"math/bits"
	"runtime"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// An outline is what a biller needs of a subject or a form that it has met before. Making one unpacks no text.

// SubjectOutline is that of a subject.
type SubjectOutline struct {
	// Tenant and Sandbox are packed, and point into the table.
	Tenant, Sandbox []byte
	// Sizes has the built-in sizes in the order of their names, and -1 for each that the subject lacks.
	Sizes [len(sizeNames)]int64
	// Assumed says that it has event.AssumedLabel.
	Assumed bool
	// Sets is the same only for subjects with the same further sizes, dimensions and event.AssumedLabel, in any table.
	Sets []byte
}

// OutlineSubject replaces o, and reuses its Sets.
func (t *Table) OutlineSubject(number uint16, o *SubjectOutline) {
	place := &t.subjects[number]
	o.Tenant, o.Sandbox = t.packedName(place)
	r := varint.NewReader(t.text[place.terms:])
	l := &t.layouts[r.Uint()]
	o.Sizes, o.Assumed, o.Sets = [...]int64{-1, -1, -1}, false, o.Sets[:0]
	for left := l.builtIn; left != 0; left &= left - 1 {
		o.Sizes[bits.TrailingZeros(left)] = int64(r.Uint())
	}
	for _, name := range l.moreSizes {
		o.Sets = binary.AppendUvarint(varint.AppendSized(append(o.Sets, hasMoreSizes), name), r.Uint())
	}
	for _, name := range l.labels {
		if name == event.AssumedLabel {
			o.Assumed, o.Sets = true, varint.AppendSized(append(o.Sets, hasLabels), t.word(&r))
		} else {
			skipWord(&r)
		}
	}
	for _, name := range l.dimensions {
		o.Sets = varint.AppendSized(varint.AppendSized(append(o.Sets, hasDimensions), name), t.word(&r))
	}
}

// FormOutline is that of a form.
type FormOutline struct {
	// Sizes has a bit for each built-in size that an event takes from its subject.
	Sizes                     int
	Tracked, HasSets, Unnamed bool
	Boot                      event.Boot
	Down                      event.Time
	Meters                    int // how many
}

// OutlineForm also appends bytes that are the same only for forms that give the same fields, and have the same meters and note.
func (t *Table) OutlineForm(number uint8, dst []byte) (FormOutline, []byte) {
	f := &t.forms[number]
	dst = append(dst, byte(f.parts), byte(f.parts>>8), byte(f.note), byte(bit(f.down != event.Unset)), byte(bit(f.tracker != "")))
	for _, name := range f.meters {
		dst = varint.AppendSized(dst, name)
	}
	return FormOutline{
		Sizes: int(f.parts & builtInSizes), Tracked: f.parts&isTracked != 0, HasSets: f.parts&(hasMoreSizes|hasDimensions) != 0,
		Unnamed: f.parts&isUnnamed != 0, Boot: f.boot, Down: f.down, Meters: len(f.meters),
	}, dst
}

// WarmTables brings into the core's cache what reading any block needs of some tables. Some may be nil.
func WarmTables(tables []*Table) {
	var sum int
	for _, t := range tables {
		if t != nil {
			sum += int(t.state.Bytes) + int(t.serial) + len(t.subjects) + len(t.forms)
		}
	}
	for _, t := range tables {
		if t == nil || len(t.forms) == 0 {
			continue
		}
		sum += int(t.state.forms[0].kind)
		for i := range min(len(t.forms), 16) { // a host with more has large batches
			sum += int(t.forms[i].parts) + len(t.forms[i].meters)
		}
	}
	runtime.KeepAlive(sum)
}

// Warm brings some subjects' definitions into the core's cache. Each loop is short, so that its reads wait for memory together.
func (t *Table) Warm(subjects []uint16) {
	var sum uint32
	for _, s := range subjects {
		sum += t.subjects[s].terms
	}
	for _, s := range subjects {
		place := &t.subjects[s]
		sum += uint32(t.text[place.sandbox] + t.text[place.tenant] + t.text[place.terms])
	}
	runtime.KeepAlive(sum)
}

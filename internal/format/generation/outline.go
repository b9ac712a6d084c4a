package generation

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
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
	l := t.layouts[r.Uint()]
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
	// Hash is the same only for forms that give the same fields, and have the same meters and note. It cannot be stored.
	Hash [2]uint64
	// Sizes has a bit for each built-in size that an event takes from its subject.
	Sizes                     int
	Tracked, HasSets, Unnamed bool
	Boot                      event.Boot
	Down                      event.Time
	Meters                    int // how many
}

// OutlineForm returns an outline that must not be changed.
func (t *Table) OutlineForm(number uint8) *FormOutline { return &t.forms[number].outline }

// outlined returns the form with its outline.
func (f form) outlined() form {
	text := []byte{byte(f.parts), byte(f.parts >> 8), byte(f.note), byte(bit(f.down != event.Unset)), byte(bit(f.tracker != ""))}
	for _, name := range f.meters {
		text = varint.AppendSized(text, name)
	}
	f.outline = FormOutline{
		Hash:  [2]uint64{maphash.Bytes(seeds[0], text), maphash.Bytes(seeds[1], text)},
		Sizes: int(f.parts & builtInSizes), Tracked: f.parts&isTracked != 0, HasSets: f.parts&(hasMoreSizes|hasDimensions) != 0,
		Unnamed: f.parts&isUnnamed != 0, Boot: f.boot, Down: f.down, Meters: len(f.meters),
	}
	return f
}

// The methods below prefetch. Each reads what the one before it has fetched.

// WarmForms fetches what reading any block needs of the table, which may be nil.
func (t *Table) WarmForms() {
	if t != nil {
		prefetch.Slice(t.state.forms)
		prefetch.Slice(t.forms)
	}
}

// WarmPlace fetches where a subject's definition is.
func (t *Table) WarmPlace(subject uint16) { prefetch.Value(&t.subjects[subject]) }

// WarmSubject fetches a subject's names and the start of its terms.
func (t *Table) WarmSubject(subject uint16) {
	const usual = 1 + uuidBytes
	place := &t.subjects[subject]
	for _, at := range [...]uint32{place.sandbox, place.tenant, place.terms} {
		prefetch.Slice(t.text[at:min(int(at)+usual, len(t.text))])
	}
}

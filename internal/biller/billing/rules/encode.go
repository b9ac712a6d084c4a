package rules

import (
	"encoding/binary"
	"math"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// The bits of an encoded step's first number, and of its terms' second.
const (
	sameTerms     = 1 << 6 // the step has the epoch, flags, terms and boot of its base
	hasChange     = 1 << 7
	hasStopChange = 1 << 8
	marksShift    = 9
	hasDown       = 1 << 17
	hasBoot       = 1 << 11
	setsShift     = 9 // moves SetBits to just above hasBoot

	storedNote = 7 // the kind of a note, which must fit in three bits
)

// Append encodes all of a step but its host, as it differs from a base. Numbers are varints, and
// brackets are left out if empty. Steps in pages of version 3 have the same form, with no change, boot, marks or sets,
// and those of version 4 have no down.
// A set is its length and its bytes, from a table.
//
//	kind + 8 × stop + 64 × same terms + 128 × has change + 256 × stop has change + 512 × marks + 2^17 × has down |
//	[change (6)] | [stop's change (6)] |
//	[epoch | terms given + 8 × flags + 2048 × has boot + 4096 × sets given | [boot (8)] | [lease in ms] | 2 × [size] | 2 × [set]] |
//	place − base's last | seq − base's last | renews | [until − place | until − before | last seq − seq | gap in ms] | [stop − until] | [place − down]
func (s *Step) Append(dst []byte, base *Step, table *sets.Table) []byte {
	same := s.Epoch == base.Epoch && s.Flags == base.Flags && s.Boot == base.Boot && s.Equal(&base.Terms)
	return s.AppendAfter(dst, base.Last(), base.LastSeq, same, table)
}

// AppendAfter is Append, given the base's Last and LastSeq, and whether it has the same epoch, flags, terms and boot.
// With no table it gives each set by its number, for steps that are read again before their slice has been billed.
func (s *Step) AppendAfter(dst []byte, last event.Time, lastSeq event.Seq, same bool, table *sets.Table) []byte {
	kinds := uint64(min(s.Kind, storedNote)) | uint64(s.Stop)<<3 | uint64(s.Marks)<<marksShift
	if same {
		kinds |= sameTerms
	}
	if s.Down != event.Unset {
		kinds |= hasDown
	}
	if s.Boot == Untracked {
		dst = binary.AppendUvarint(dst, kinds)
	} else {
		dst = s.appendChanges(dst, kinds)
	}
	if !same {
		dst = s.appendTerms(dst, table)
	}
	dst = binary.AppendVarint(dst, int64(s.Place-last))
	dst = binary.AppendVarint(dst, int64(s.Seq-lastSeq))
	dst = binary.AppendUvarint(dst, uint64(s.Renews))
	if s.Renews > 0 {
		dst = binary.AppendUvarint(dst, uint64(s.Until-s.Place))
		dst = binary.AppendUvarint(dst, uint64(s.Until-s.Before))
		dst = binary.AppendUvarint(dst, uint64(s.LastSeq-s.Seq))
		dst = binary.AppendUvarint(dst, uint64(s.GapMS))
	}
	if s.Stop != 0 {
		dst = binary.AppendUvarint(dst, uint64(s.StopAt-s.Until))
	}
	if s.Down != event.Unset {
		dst = binary.AppendVarint(dst, int64(s.Place-s.Down))
	}
	return dst
}

// appendChanges appends a step's first number and its changes.
func (s *Step) appendChanges(dst []byte, kinds uint64) []byte {
	var change, stopChange []byte
	if s.Change != (Change{}) {
		kinds, change = kinds|hasChange, s.Change[:]
	}
	if s.StopChange != (Change{}) {
		kinds, stopChange = kinds|hasStopChange, s.StopChange[:]
	}
	return append(append(binary.AppendUvarint(dst, kinds), change...), stopChange...)
}

func (s *Step) appendTerms(dst []byte, table *sets.Table) []byte {
	dst = binary.AppendUvarint(dst, uint64(s.Epoch))
	if bits := uint64(s.Given&allTerms) | uint64(s.Flags)<<3 | uint64(s.Given&SetBits)<<setsShift; s.Boot == Untracked {
		dst = binary.AppendUvarint(dst, bits)
	} else {
		dst = binary.BigEndian.AppendUint64(binary.AppendUvarint(dst, bits|hasBoot), uint64(s.Boot))
	}
	if s.Leased() {
		dst = binary.AppendUvarint(dst, uint64(s.Lease)/1000)
	}
	for d, size := range s.Size {
		if s.Given&(1<<d) != 0 {
			dst = binary.AppendVarint(dst, size)
		}
	}
	for i, number := range s.Sets {
		switch {
		case s.Given&(firstSetBit<<i) == 0:
		case table == nil:
			dst = binary.AppendUvarint(dst, uint64(number))
		default:
			dst = varint.AppendSized(dst, table.Text(number))
		}
	}
	return dst
}

// Read decodes what Append wrote, into the step that was its base. It leaves Host as it is.
func (s *Step) Read(r *varint.Reader, table *sets.Table) {
	last, kinds := s.Last(), r.Uint()
	s.Kind, s.Stop = event.Type(kinds&7), event.Type(kinds>>3&7)
	if s.Kind == storedNote {
		s.Kind = event.Note
	}
	s.Marks, s.Change, s.StopChange = Marks(kinds>>marksShift), Change{}, Change{}
	if kinds&hasChange != 0 {
		copy(s.Change[:], r.Take(len(s.Change)))
	}
	if kinds&hasStopChange != 0 {
		copy(s.StopChange[:], r.Take(len(s.StopChange)))
	}
	if kinds&sameTerms == 0 {
		s.readTerms(r, table)
	}
	s.Place = last + event.Time(r.Int())
	s.Seq = s.LastSeq + event.Seq(r.Int())
	s.Renews = uint32(r.Uint())
	s.Before, s.Until, s.LastSeq = s.Place, s.Place, s.Seq
	s.GapMS, s.StopAt, s.Down = 0, 0, event.Unset
	if s.Renews > 0 {
		s.Until += event.Time(r.Uint())
		s.Before = s.Until - event.Time(r.Uint())
		s.LastSeq += event.Seq(r.Uint())
		s.GapMS = uint32(r.Uint())
	}
	if s.Stop != 0 {
		s.StopAt = s.Until + event.Time(r.Uint())
	}
	if kinds&hasDown != 0 {
		s.Down = s.Place - event.Time(r.Int())
	}
	r.Check(s.Kind != 0 && (s.Stop == 0 || IsStop(s.Stop)))
	if kinds >= hasChange || s.Kind == event.Note {
		r.Check(kinds < 2*hasDown && s.isWellMarked())
	}
}

// isWellMarked reports whether a decoded step has notes and changes only where folding puts them.
func (s *Step) isWellMarked() bool {
	switch note := s.Marks.Note(); {
	case s.Boot == Untracked:
		return s.Kind != event.Note && note == 0 && s.Change == Change{} && s.StopChange == Change{}
	case s.Kind != event.Note:
		return note == 0
	default:
		return note != 0 && s.Renews == 0 && s.Stop == 0 && (note == event.Heard) == (s.Change != Change{})
	}
}

func (s *Step) readTerms(r *varint.Reader, table *sets.Table) {
	s.Epoch = event.Epoch(r.Uint())
	bits := r.Uint()
	s.Terms, s.Flags = Terms{Given: uint8(bits&allTerms | bits>>setsShift&SetBits)}, Flags(bits>>3)
	s.Boot = Untracked
	if bits&hasBoot != 0 {
		var boot [event.BootBytes]byte
		copy(boot[:], r.Take(len(boot)))
		s.Boot = Boot(binary.BigEndian.Uint64(boot[:]))
	}
	if s.Leased() {
		s.Lease = event.Time(r.Limit(r.Uint(), math.MaxInt/1000)) * 1000
	}
	for d := range s.Size {
		if s.Given&(1<<d) != 0 {
			s.Size[d] = r.Int()
		}
	}
	for i := range s.Sets {
		switch {
		case s.Given&(firstSetBit<<i) == 0:
		case table == nil:
			s.Sets[i] = sets.Number(r.Uint())
		default:
			s.Sets[i] = table.Number(r.Sized(), event.Unset)
		}
	}
}

// AppendSource encodes the step's host, epoch, flags, boot and terms, with sets by their numbers. Two steps
// agree in all of those if, and only if, the bytes are the same.
func (s *Step) AppendSource(dst []byte) []byte {
	return s.appendTerms(binary.AppendUvarint(dst, uint64(s.Host)), nil)
}

// ReadSource decodes what AppendSource wrote.
func (s *Step) ReadSource(r *varint.Reader) {
	s.Host = uint32(r.Uint())
	s.readTerms(r, nil)
}

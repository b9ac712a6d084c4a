package event

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// Fingerprint is a hash of what an event says: its id, type, shape, meters and first time.
// Moving an event does not change it, and neither does its position or encoding. It covers whether the
// event is tracked, but not the text of its Boot, which the journal may correct along with the time.
// Nor does it cover Down, which is the journal's own word and not the caller's.
type Fingerprint uint64

// Sum is the running checksum of a journal up to some seq. It is zero before the first event.
type Sum uint64

// Next returns the checksum after the event at seq.
func (s Sum) Next(seq Seq, f Fingerprint) Sum { return s + Sum(mix(uint64(f)+uint64(seq)*golden)) }

// After returns the checksum after a run of events, the first of which has seq first.
func (s Sum) After(first Seq, prints []Fingerprint) Sum {
	for i, f := range prints {
		s = s.Next(first+Seq(i), f)
	}
	return s
}

// Fingerprints appends the fingerprint of each event.
func (c *Columns) Fingerprints(dst []Fingerprint) []Fingerprint {
	// The shapes' hashes borrow the space behind the result.
	base, n := len(dst), c.Len()
	dst = slices.Grow(dst, n+len(c.Shapes))
	prints, shapes := dst[base:base+n], dst[base+n:base+n+len(c.Shapes)]
	text := make([]byte, 0, 256)
	for i := range c.Shapes {
		text = c.Shapes[i].appendCanonical(text[:0])
		shapes[i] = Fingerprint(xxh3.Hash(text))
	}
	times, types := c.Times[:n], c.Types[:n]
	for i, ref := range c.Refs[:n] {
		prints[i] = shapes[ref] + stampPrint(times[i], types[i])
	}
	for _, m := range c.Moves {
		shape := c.Shapes[c.Refs[m.Index]]
		hash, first := shapes[c.Refs[m.Index]], m.Reported
		if given, labelled := CutFirstTime(shape.Labels); labelled != Unset {
			shape.Labels = given
			text = shape.appendCanonical(text[:0])
			hash, first = Fingerprint(xxh3.Hash(text)), labelled
		}
		prints[m.Index] = hash + stampPrint(first, types[m.Index])
	}
	for i := range c.IDs.Ends {
		if id := c.IDs.At(i); len(id) > 0 {
			prints[i] += Fingerprint(xxh3.Hash(id))
		}
	}
	for i, amounts := 0, c.Amounts; len(amounts) > 0; i++ {
		meters := len(c.Shapes[c.Refs[i]].Meters)
		for _, amount := range amounts[:meters] {
			prints[i] = Fingerprint(mix(uint64(prints[i]))) + Fingerprint(amount)
		}
		amounts = amounts[meters:]
	}
	return dst[:base+n]
}

// stampPrint differs for any two pairs of time and type, as the multiplier is odd. The eight types
// differ in their low three bits.
func stampPrint(t Time, kind Type) Fingerprint {
	return Fingerprint((uint64(t)<<3 | uint64(kind)&7) * 0xD6E8FEB86659FD93)
}

// appendCanonical appends bytes that differ for any two shapes that differ, other than in Boot or Down.
func (s *Shape) appendCanonical(dst []byte) []byte {
	if s.Tracked || s.MoreSizes != nil || s.Dimensions != nil || s.Sandbox == "" {
		dst = s.appendCanonicalLevel2(dst)
	}
	text := func(v string) { dst = appendText(dst, v) }
	text(s.Tenant)
	text(s.Sandbox)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(s.Sizes))), uint64(len(s.Meters)))
	for _, v := range s.Sizes {
		text(v.Name)
		dst = binary.AppendVarint(dst, v.Amount)
	}
	for _, name := range s.Meters {
		text(name)
	}
	for _, l := range s.Labels {
		text(l.Name)
		text(l.Text)
	}
	return dst
}

// appendCanonicalLevel2 appends the fields that level 1 lacks. They begin with a zero byte, and a
// shape of level 1 begins with the length of its tenant, which is never zero.
func (s *Shape) appendCanonicalLevel2(dst []byte) []byte {
	switch {
	case s.Tracker != "":
		dst = appendText(append(dst, 0, 2), s.Tracker)
	case s.Tracked:
		dst = append(dst, 0, 1)
	default:
		dst = append(dst, 0, 0)
	}
	dst = appendText(append(dst, byte(s.Note)), s.Change)
	dst = binary.AppendUvarint(dst, setLength(s.MoreSizes))
	for _, v := range s.MoreSizes {
		dst = binary.AppendVarint(appendText(dst, v.Name), v.Amount)
	}
	dst = binary.AppendUvarint(dst, setLength(s.Dimensions))
	for _, l := range s.Dimensions {
		dst = appendText(appendText(dst, l.Name), l.Text)
	}
	return dst
}

// setLength is 0 for a nil slice, and otherwise 1 more than its length.
func setLength[T any](set []T) uint64 {
	if set == nil {
		return 0
	}
	return uint64(len(set)) + 1
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

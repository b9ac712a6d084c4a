package fold

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// Nearly every record of a large fleet is a renewal: one step of renews that follow on from the sandbox's last step.
// A renewal has fixed fields, so that the Book can join it to its sandbox without decoding either. Places count from the
// start of the slice, and seqs from the seq of the event before. The part in brackets is left out for a single renew.
//
//	renewal  after (8) | place (4) | seq (4) | renews (4) | marks (1) | [before (4) | until (4) | last seq (4) | gap in ms (4)] | source
const renewalBytes, moreRenewsBytes = 21, 16

// isRenewal reports whether a track's record can be a renewal.
func (t *track) isRenewal() bool {
	alone := t.body.length == 0 && !t.base.follows && t.base.seq != 0 && t.due == event.Unset
	fits := (uint64(t.Place-t.slice)|uint64(t.Until-t.slice)|uint64(t.LastSeq-t.base.seq))>>32 == 0
	return alone && fits && t.Kind == event.Renew && t.Stop == 0 && t.Change == rules.Change{} && t.Down == event.Unset
}

// appendRenewal appends the form and the renewal of a step, which comes after a seq.
func appendRenewal(dst []byte, s *rules.Step, after event.Seq, slice event.Time) []byte {
	le := binary.LittleEndian
	dst = le.AppendUint64(append(dst, renewalForm), uint64(after))
	dst = le.AppendUint32(dst, uint32(s.Place-slice))
	dst = le.AppendUint32(dst, uint32(s.Seq-after))
	dst = append(le.AppendUint32(dst, s.Renews), byte(s.Marks))
	if s.Renews > 0 {
		dst = le.AppendUint32(dst, uint32(s.Before-slice))
		dst = le.AppendUint32(dst, uint32(s.Until-slice))
		dst = le.AppendUint32(dst, uint32(s.LastSeq-after))
		dst = le.AppendUint32(dst, s.GapMS)
	}
	return s.AppendSource(dst)
}

// ReadRenewal decodes the places, seqs and marks of the first of some records, and returns the rest, which is
// what rules.Step.AppendSource wrote. It returns nil if the record is no renewal.
func (a *Arrival) ReadRenewal(records []byte, slice event.Time) (source []byte) {
	if records[formAt] != renewalForm {
		return nil
	}
	le, fields := binary.LittleEndian, records[formAt+1:RecordLength(records)]
	a.After = event.Seq(le.Uint64(fields))
	a.Place = slice + event.Time(le.Uint32(fields[8:]))
	a.Seq = a.After + event.Seq(le.Uint32(fields[12:]))
	a.Kind, a.Renews, a.Marks = event.Renew, le.Uint32(fields[16:]), rules.Marks(fields[20])
	fields = fields[renewalBytes:]
	if a.Renews == 0 {
		a.Before, a.Until, a.LastSeq, a.GapMS = a.Place, a.Place, a.Seq, 0
		return fields
	}
	a.Before = slice + event.Time(le.Uint32(fields))
	a.Until = slice + event.Time(le.Uint32(fields[4:]))
	a.LastSeq = a.After + event.Seq(le.Uint32(fields[8:]))
	a.GapMS = le.Uint32(fields[12:])
	return fields[moreRenewsBytes:]
}

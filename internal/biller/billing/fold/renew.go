package fold

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// Nearly every live event renews a running sandbox in time, on the same terms. Such a renew changes a few fields of
// the packed track, just as extend would change the whole one.

// renewPacked folds a renew without unpacking its track. It reports false, and leaves the renew to extend, unless it is such a one.
func (w *folder) renewPacked(p *producer, shape *shapeSlot, slice event.Time, seq event.Seq, place event.Time) bool {
	const runs = takesRenews | knowsLease // a stop makes the lease unknown
	t := shape.packed
	gap, seqs := uint64(place-t.until), uint64(seq-t.lastSeq)
	if t.bits&(runs|isUnusual|isOnDesk) != runs || gap > uint64(min(t.reach(), rules.AssumedLease)) {
		return false
	}
	var terms rules.Terms
	if t.unpackTerms(&terms); !terms.Equal(&shape.terms) || p.bootOf(t) != shape.boot || shape.beginsStep() {
		return false
	}
	if t.bits&isOpen != 0 && t.sliceStart() == slice {
		return t.lengthen(gap, seqs, shape.marks)
	}
	back := uint64(place + ahead - slice)
	if (back|seqs)>>32 != 0 || t.bits&isOpen != 0 && !w.fileRenewal(p, t) {
		return false
	}
	t.until, t.lastSeq, t.bits = place, seq, runs|isOpen|followsSeq
	t.place, t.before, t.slice, t.baseLast = uint32(ahead), uint32(ahead), uint32(back), uint32(back)
	t.seq, t.baseSeq, t.gapMS, t.renews = 0, uint32(seqs), 0, 0
	t.kinds, t.change, t.marks = uint8(event.Renew), rules.Change{}, shape.marks
	p.noteOpen(int(shape.home - 1))
	return true
}

// sliceStart is track.slice, for an open track.
func (t *packedTrack) sliceStart() event.Time { return t.until + ahead - event.Time(t.slice) }

// lengthen adds a renew to an open track's step, so much later and so many seqs on. It reports false if that would not fit.
func (t *packedTrack) lengthen(gap, seqs uint64, marks rules.Marks) bool {
	if ((uint64(max(t.place, t.slice, t.baseLast))+gap)|(uint64(max(t.seq, t.baseSeq))+seqs)|(gap+uint64(ahead)))>>32 != 0 {
		return false
	}
	t.until, t.lastSeq = t.until+event.Time(gap), t.lastSeq+event.Seq(seqs)
	t.place, t.slice, t.baseLast = t.place+uint32(gap), t.slice+uint32(gap), t.baseLast+uint32(gap)
	t.seq, t.baseSeq = t.seq+uint32(seqs), t.baseSeq+uint32(seqs)
	t.before, t.gapMS = uint32(ahead)+uint32(gap), max(t.gapMS, uint32((gap+999)/1000))
	t.renews++
	t.marks.Add(marks)
	return true
}

// fileRenewal files an open track without unpacking it, and reports false if its record would be no renewal.
func (w *folder) fileRenewal(p *producer, t *packedTrack) bool {
	slice := t.sliceStart()
	if t.bits&(isUnusual|followsStep|followsSeq) != followsSeq || t.bodyLength != 0 || t.kinds != uint8(event.Renew) || t.change != (rules.Change{}) || t.place > t.slice {
		return false
	}
	s, origin := &w.renewal, t.until+ahead
	s.Place, s.Before, s.Until = origin-event.Time(t.place), origin-event.Time(t.before), t.until
	s.Seq, s.LastSeq, s.GapMS, s.Renews, s.Marks = t.lastSeq-event.Seq(t.seq), t.lastSeq, t.gapMS, t.renews, t.marks
	s.Host, s.Epoch, s.Boot = p.host, p.Epoch, p.bootOf(t)
	t.unpackTerms(&s.Terms)
	w.record = appendRenewal(beginRecord(w.record[:0], &t.key, t.tenant), s, t.lastSeq-event.Seq(t.baseSeq), slice)
	w.addRecord(slice, t.tenant, endRecord(w.record))
	t.markFiled()
	return true
}

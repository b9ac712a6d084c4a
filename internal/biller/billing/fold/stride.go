package fold

import "github.com/larchpoint/plimsoll/event"

// stride is the renews that one shape of a batch has added to its track's step, and that the track
// has yet to be given. Most events are such renews, and they fold three times as fast into something
// this small, which needs no look-up and no comparison of terms. A track has one stride at a time.
type stride struct {
	until, before event.Time
	limit         uint32 // as the track's; 0 if the shape has no stride
	widest        uint32 // gap
	last          uint32 // the index of the last renew
	renews        uint32
}

// takeRenews folds the events from i on that a stride takes, and returns the index of the next other.
func takeRenews(strides []stride, refs []uint16, kinds []event.Type, places []event.Time, i int) int {
	kinds, places = kinds[:len(refs)], places[:len(refs)]
	for ; uint(i) < uint(len(refs)) && kinds[i] == event.Renew; i++ {
		s := &strides[refs[i]]
		gap := uint64(places[i] - s.until)
		if gap >= uint64(s.limit) {
			break
		}
		s.before, s.until = s.until, places[i]
		s.widest, s.last = max(s.widest, uint32(gap)), uint32(i)
		s.renews++
	}
	return i
}

// beginStride lets a shape go on with the step that it has just begun or renewed, unless that must keep its gaps.
func (w *folder) beginStride(t *track, ref uint16) {
	if t.lease != unknown {
		s := &w.strides[ref]
		s.until, s.limit = t.Until, uint32(t.limit)
		t.striding, t.stride = true, ref
	}
}

// endStride gives a track its stride's renews, if it has one. The event with index 0 has seq.
func (w *folder) endStride(t *track, seq event.Seq) {
	if t == nil || !t.striding {
		return
	}
	s := &w.strides[t.stride]
	if s.renews > 0 {
		t.Before, t.Until, t.LastSeq = s.before, s.until, seq+event.Seq(s.last)
		t.Widen(event.Time(s.widest))
		t.Renews += s.renews
	}
	*s, t.striding = stride{}, false
}

// endStrides ends those that some events have begun.
func (w *folder) endStrides(seq event.Seq, refs []uint16) {
	if len(refs) < len(w.shapes) {
		for _, ref := range refs {
			w.endStride(w.shapes[ref].track, seq)
		}
		return
	}
	for i := range w.shapes {
		w.endStride(w.shapes[i].track, seq)
	}
}

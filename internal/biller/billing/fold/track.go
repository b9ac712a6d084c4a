package fold

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// track is a producer's last step for one sandbox, and the steps before it that have yet to be filed.
// They are all of one slice, and are filed as one record.
type track struct {
	rules.Step
	slice   event.Time // the start of the slice that holds the steps' times; noSlice once they are filed
	limit   event.Time // the step takes in a renew only after a shorter gap than this
	lease   event.Time // what this journal has put in force, or unknown
	reached event.Time // the highest place in the steps before this one
	calm    event.Time // a step that begins shortly before this takes in no renew; see overtake

	key      ident.Key
	print    fingerprint
	tenant   uint32
	stride   uint16 // the shape that has one, if striding
	striding bool
	mayStray bool // whether the first renew after calm may still need a later one to confirm it
	base     base
	filedIn  event.Time // the slice of the last record
	due      event.Time // see arrival
	body     extent     // the record's, up to the last step's gaps; it may be empty if it has no name
	linked   uint32     // the low half of the seq of its last event that has a link, or 0; see trail
}

const (
	noSlice, unknown = event.Time(-1), event.Time(-1)
	// longestBody is where a record ends, though its slice goes on.
	longestBody = 512
	// lately is how far back an event may be placed for its track to expect more disorder.
	lately = 30 * rules.Slack
	// nap is how long a track waits for its sandbox to wake.
	nap = 60 * rules.Slack
)

// extend folds events of one slice, the first of which has seq.
func (w *folder) extend(p *producer, slice event.Time, seq event.Seq, refs []uint16, kinds []event.Type, places []event.Time) {
	for i := 0; ; i++ {
		if i = takeRenews(w.strides, refs, kinds, places, i); i == len(refs) {
			break
		}
		shape, kind, place := &w.shapes[refs[i]], kinds[i], places[i]
		if kind == event.Usage {
			if shape.meters == 0 { // otherwise it is counted with those
				w.addToMeter(w.draft(slice), Meter{Tenant: shape.tenant, Use: onlyEvents, Events: 1})
			}
			continue
		}
		if shape.track == nil && kind == event.Renew && w.inPlace && w.renewPacked(p, shape, slice, seq+event.Seq(i), place) {
			continue
		}
		t := w.trackOf(p, shape)
		w.endStride(t, seq)
		justRenews := kind == event.Renew && t.Equal(&shape.terms) && t.Boot == shape.boot && !shape.beginsStep()
		w.changes[seq-w.first+event.Seq(i)] = !justRenews || !t.running()
		if t.isAhead(place) {
			p.overtake(t, justRenews)
		}
		gap := place - t.Until
		goesOn := t.slice == slice && gap >= 0 && t.running()
		switch {
		case goesOn && justRenews && gap < t.limit:
			if t.lease == unknown {
				w.keepGap(p, t, gap)
			}
			t.Before, t.Until, t.LastSeq = t.Until, place, seq+event.Seq(i)
			t.Widen(gap)
			t.Renews++
			t.Marks.Add(shape.marks)
		case goesOn && rules.IsStop(kind) && !shape.assumed && t.Boot == shape.boot && shape.down == event.Unset:
			t.Stop, t.StopAt, t.StopChange = kind, place, shape.change
			w.stop(p, t, kind)
		default:
			w.begin(p, t, slice, seq+event.Seq(i), kind, place, refs[i])
		}
		if !shape.beginsStep() {
			w.beginStride(t, refs[i])
		}
	}
	w.endStrides(seq, refs)
}

// isAhead reports whether the track has an event after a place, and by no more than lately.
func (t *track) isAhead(place event.Time) bool {
	by := max(t.reached, t.Last()) - place
	return by > 0 && by <= lately
}

// overtake readies a track for an event that is placed before some that it has had. Until the journal
// is past those, no step hides a renew, as a stop may lie among them. Unless the event is just one more
// renew, it may also leave the next ones with no stay, until they confirm each other.
func (p *producer) overtake(t *track, justRenews bool) {
	p.disorderly = true
	calm := max(t.reached, t.Last())
	if !justRenews {
		calm += rules.Slack + 1
		t.mayStray = true
	}
	t.calm = max(t.calm, calm)
}

// interrupt ends the steps of some events' sandboxes. The Book has those events already, but no
// step may reach across one.
func (w *folder) interrupt(p *producer, refs []uint16, changes []bool) {
	for i, ref := range refs {
		changes[i] = true
		t := w.trackOf(p, &w.shapes[ref])
		if t.slice != noSlice {
			w.file(p, t)
		}
		t.Step, t.lease = rules.Step{}, unknown
	}
}

// keepGap lets the Book take the step apart, should the lease turn out to be shorter than a gap.
func (w *folder) keepGap(p *producer, t *track, gap event.Time) {
	w.record = binary.AppendUvarint(t.openBody(w.record[:0]), uint64(gap)+1)
	w.write(p, t, w.record)
}

// begin starts a track's next step.
func (w *folder) begin(p *producer, t *track, slice event.Time, seq event.Seq, kind event.Type, place event.Time, ref uint16) {
	shape := &w.shapes[ref]
	terms, flags, marks := &shape.terms, rules.Flags(0), shape.marks
	if rules.IsStop(kind) {
		if terms, marks = (&rules.Terms{}), 0; shape.assumed {
			flags = rules.Assumed
		}
		if kind == event.Reap {
			marks = shape.ofReap
		}
	}
	if kind == event.Adopt {
		marks |= rules.AdoptMarks(w.level)
	}
	racesStop := (t.Stop != 0 || rules.IsStop(t.Kind)) && kind == event.Renew && place <= t.Last()+rules.Slack
	if t.slice == slice && t.body.length < longestBody {
		w.record = t.appendStep(t.openBody(w.record[:0]))
		w.write(p, t, w.record)
		t.base.last, t.base.seq = t.Last(), t.LastSeq
		t.base.follows, t.base.sameTerms = true, t.Equal(terms) && t.Flags == flags && t.Boot == shape.boot
	} else {
		w.beginRecord(p, t, slice, kind, place, ref)
	}
	t.reached = max(t.reached, t.Last())
	t.Step = rules.Step{} // a literal would be made elsewhere, and copied
	t.Place, t.Before, t.Until = place, place, place
	t.Seq, t.LastSeq = seq, seq
	t.Terms, t.Epoch, t.Kind, t.Flags = *terms, p.Epoch, kind, flags
	t.Boot, t.Change, t.Marks, t.Down = shape.boot, shape.change, marks, shape.down
	if rules.IsStop(kind) {
		w.stop(p, t, kind)
		return
	}
	if kind == event.Note {
		t.limit = 0
		return
	}
	if terms.Leased() {
		t.lease = terms.Lease
	} else if kind != event.Renew {
		t.lease = unknown
	}
	if t.mayStray && place >= t.calm {
		t.calm, t.mayStray = place+rules.Slack+1, false
	}
	if t.limit = limitFor(t.lease); racesStop || place < t.calm && t.calm-place <= 2*lately {
		t.limit = 0
	}
}

// limitFor returns the limit of a track that takes in renews, given its lease.
func limitFor(lease event.Time) event.Time {
	if lease == unknown {
		return rules.AssumedLease + 1
	}
	return min(lease, rules.AssumedLease) + 1
}

// beginRecord files what a track has, and readies it for a step that begins with the given event.
// The name is left out if that renews in time, or the slice has had it: the Book then has it.
func (w *folder) beginRecord(p *producer, t *track, slice event.Time, kind event.Type, place event.Time, ref uint16) {
	if t.slice != noSlice {
		w.file(p, t)
	}
	t.slice, t.base = slice, base{last: slice, seq: seqBefore(&t.Step, place)}
	renewsInTime := t.base.seq != 0 && kind == event.Renew && place-t.Until <= t.lease
	if !renewsInTime && t.filedIn != slice {
		_, name := w.skimmer.Names(int(ref))
		w.record = varint.AppendSized(w.record[:0], name)
		w.write(p, t, w.record)
	}
}

// stop follows a hibernate or reap.
func (w *folder) stop(p *producer, t *track, kind event.Type) {
	t.lease = unknown
	p.stops++
	if p.latest > t.slice {
		t.due = p.latest
	}
	if kind == event.Reap {
		w.reaps++
		w.file(p, t)
	}
}

// running reports whether the track's last event is a take or a renew.
func (t *track) running() bool { return endsRunning(&t.Step) }

func endsRunning(s *rules.Step) bool {
	return s.Stop == 0 && (s.Kind == event.Renew || rules.IsTake(s.Kind))
}

// runs reports whether more renews are likely to follow one of the producer's tracks.
func (p *producer) runs(t *track) bool { return t.running() && t.Until+t.limit > p.latest }

// goesOn reports whether more events are likely to follow soon.
func (p *producer) goesOn(t *track) bool {
	return p.runs(t) || t.Stop == event.Hibernate && t.StopAt+nap >= p.latest
}

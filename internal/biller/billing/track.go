package billing

import (
	"encoding/binary"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// track is a producer's last step for one sandbox. The fields that it shares with an arrival mean the same.
type track struct {
	rules.Step
	slice   event.Time // the start of the slice that holds the step's times; noSlice once it is filed
	filedIn event.Time // the slice of the last step that was filed
	longest event.Time // the longest gap to a renew that the step may take in; negative for none
	lease   event.Time // what this journal has put in force, or unknown
	after   event.Seq
	key     key
	tenant  uint32
	// extra is the name as a text, and then the gaps, until the step is filed. The name is left out if
	// the step renews in time, or is not the sandbox's first in its slice: the Book then has it.
	extra []byte
}

const (
	noSlice, unknown = event.Time(-1), event.Time(-1)
	trackBytes       = int64(unsafe.Sizeof(track{})) + 16 // with its slot in the index
)

// extend folds events of one slice, the first of which has seq. Most only move the end of a step.
func (w *folder) extend(p *producer, slice event.Time, seq event.Seq, shapes []event.Shape, refs []uint16, kinds []event.Type, places []event.Time) {
	slots := w.shapes
	kinds, places = kinds[:len(refs)], places[:len(refs)]
	for i, ref := range refs {
		shape, kind, place := &slots[ref], kinds[i], places[i]
		if shape.track == 0 {
			w.resolve(shape, p, &shapes[ref])
		}
		t := &p.tracks[shape.track-1]
		gap := place - t.Until
		if t.slice == slice && gap >= 0 {
			if kind == event.Renew && gap <= t.longest && t.Equal(&shape.terms) {
				t.Before, t.Until = t.Until, place
				t.LastSeq = seq + event.Seq(i)
				t.Renews++
				if gap > t.Gap() {
					t.Widen(gap)
				}
				if t.lease == unknown {
					w.keepGap(t, gap)
				}
				continue
			}
			if rules.IsStop(kind) {
				t.Stop, t.StopAt = kind, place
				t.lease = unknown
				w.file(p, t)
				continue
			}
		}
		w.begin(p, t, slice, seq+event.Seq(i), kind, place, &shape.terms, shapes[ref].Sandbox)
	}
}

// interrupt ends the steps of some events' sandboxes. The Book has those events already, but no
// step may reach across one.
func (w *folder) interrupt(p *producer, shapes []event.Shape, refs []uint16) {
	for _, ref := range refs {
		shape := &w.shapes[ref]
		if shape.track == 0 {
			w.resolve(shape, p, &shapes[ref])
		}
		t := &p.tracks[shape.track-1]
		if t.slice != noSlice {
			w.file(p, t)
		}
		t.Step, t.lease = rules.Step{}, unknown
	}
}

// keepGap lets the Book take the step apart, should the lease turn out to be shorter than a gap.
func (w *folder) keepGap(t *track, gap event.Time) {
	had := cap(t.extra)
	if len(t.extra) == 0 {
		t.extra = append(t.extra, 0) // no name
	}
	t.extra = binary.AppendUvarint(t.extra, uint64(gap))
	w.bytes += int64(cap(t.extra) - had)
}

// begin starts a track's next step.
func (w *folder) begin(p *producer, t *track, slice event.Time, seq event.Seq, kind event.Type, place event.Time, terms *rules.Terms, name string) {
	inOrder := t.running() && place >= t.Until
	racesStop := t.Kind != 0 && !t.running() && kind == event.Renew && place <= t.Last()+rules.Slack
	if t.slice != noSlice {
		w.file(p, t)
	}
	renewsInTime := inOrder && kind == event.Renew && place-t.Until <= t.lease
	if !renewsInTime && t.filedIn != slice {
		t.extra = varint.AppendSized(make([]byte, 0, len(name)+8), name)
		w.bytes += int64(cap(t.extra))
	}
	t.after = 0
	if inOrder {
		t.after = t.LastSeq
	}
	t.Step = rules.Step{Place: place, Before: place, Until: place, Seq: seq, LastSeq: seq, Epoch: p.Epoch, Kind: kind}
	t.slice = slice
	if rules.IsStop(kind) {
		t.lease = unknown
		w.file(p, t)
		return
	}
	t.Terms = *terms
	if terms.Leased() {
		t.lease = terms.Lease
	} else if kind != event.Renew {
		t.lease = unknown
	}
	switch {
	case racesStop:
		t.longest = -1
	case t.lease == unknown:
		t.longest = rules.AssumedLease
	default:
		t.longest = min(t.lease, rules.AssumedLease)
	}
}

// running reports whether the track's last event is a take or a renew.
func (t *track) running() bool { return t.Kind != 0 && t.Stop == 0 && !rules.IsStop(t.Kind) }

// runs reports whether more renews are likely to follow one of the producer's tracks.
func (p *producer) runs(t *track) bool { return t.running() && t.Until+t.longest >= p.latest }

// resolve finds or makes the track of a shape's sandbox.
func (w *folder) resolve(to *shapeSlot, p *producer, shape *event.Shape) {
	key := keyOf(shape.Tenant, shape.Sandbox)
	to.terms = rules.TermsOf(shape.Sizes)
	slot := p.index.find(&key, p.keyAt)
	if slot.number == 0 {
		p.index.fill(slot, &key)
		if len(p.tracks) == cap(p.tracks) {
			w.resize(p, len(p.tracks)+len(p.tracks)/6+4)
		}
		p.tracks = append(p.tracks, track{key: key, tenant: w.book.tenantNumber(shape.Tenant), slice: noSlice, filedIn: noSlice, lease: unknown})
		to.track = int32(len(p.tracks))
		return
	}
	to.track = slot.number
}

func (p *producer) keyAt(i int32) *key { return &p.tracks[i].key }

func (w *folder) resize(p *producer, room int) {
	w.bytes += int64(room-cap(p.tracks)) * trackBytes
	p.tracks = append(make([]track, 0, room), p.tracks...)
}

// weed files and drops the tracks that keep does not want.
func (w *folder) weed(p *producer, keep func(*track) bool) {
	p.kept = len(p.tracks)
	for i := 0; i < p.kept; {
		t := &p.tracks[i]
		if keep(t) {
			i++
			continue
		}
		if t.slice != noSlice {
			w.file(p, t)
		}
		p.kept--
		*t, p.tracks[p.kept] = p.tracks[p.kept], track{}
	}
	p.tracks = p.tracks[:p.kept]
	if cap(p.tracks) > 8*p.kept {
		w.resize(p, 2*p.kept)
	}
	p.index.reset(p.kept + p.kept/4)
	for i := range p.tracks {
		k := &p.tracks[i].key
		p.index.fill(p.index.find(k, p.keyAt), k)
	}
}

package billing

import (
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// trail is a producer's latest events, up to the batch that is being folded. It stays empty until one
// of them has overtaken another of its sandbox, so an orderly journal pays nothing for it.
type trail struct {
	wanted bool
	next   event.Seq // of the event after its last
	places []event.Time
	tracks []uint32 // each event's track.number, or 0 for a usage event
}

const (
	// trailSpan is about how far back a trail goes, if memory allows.
	trailSpan       = 30 * rules.Slack
	trailEventBytes = 12
)

func (t *trail) bytes() int64 { return int64(cap(t.places)) * trailEventBytes }

// longestTrail is the most events that a trail keeps. With room to grow, all take a sixteenth of the memory.
func (f *Folder) longestTrail() int {
	return int(f.book.MaxBytes / 32 / trailEventBytes / int64(len(f.all)))
}

// firstRecent returns where the part of some places begins that a trail keeps.
func firstRecent(places []event.Time, most int) int {
	first := len(places)
	for first > max(len(places)-most, 0) && places[first-1] >= places[len(places)-1]-trailSpan {
		first--
	}
	return first
}

// extendTrail adds the batch that has just been folded.
func (w *folder) extendTrail(p *producer) {
	t, most := &p.trail, w.longestTrail()
	first := firstRecent(w.batch.places, most)
	places, refs := w.batch.places[first:], w.batch.refs[first:]
	if first > 0 || t.next != w.batch.firstSeq {
		t.places, t.tracks = t.places[:0], t.tracks[:0]
	}
	if len(t.places)+len(places) > cap(t.places) {
		old := firstRecent(t.places, most-len(places))
		room := 2 * (len(t.places) - old + len(places))
		t.places = append(make([]event.Time, 0, room), t.places[old:]...)
		t.tracks = append(make([]uint32, 0, room), t.tracks[old:]...)
	}
	t.places = append(t.places, places...)
	for i, ref := range refs {
		number := w.shapes[ref].track.number
		if w.batch.kinds[first+i] == event.Usage {
			number = 0
		}
		t.tracks = append(t.tracks, number)
	}
	t.next = w.batch.firstSeq + event.Seq(len(w.batch.refs))
}

// eventsBefore gives a track's events before a seq of the present batch, from the last back, with none left out.
func (w *folder) eventsBefore(p *producer, t *track, seq event.Seq) iter.Seq[rules.Sighting] {
	return func(yield func(rules.Sighting) bool) {
		batch, trail := &w.batch, &p.trail
		for i, ref := range slices.Backward(batch.refs[:seq-batch.firstSeq]) {
			if w.shapes[ref].track == t && batch.kinds[i] != event.Usage && !yield(rules.Sighting{Seq: batch.firstSeq + event.Seq(i), Place: batch.places[i]}) {
				return
			}
		}
		if trail.next != batch.firstSeq {
			return
		}
		first := trail.next - event.Seq(len(trail.tracks))
		for i, number := range slices.Backward(trail.tracks) {
			if number == t.number && !yield(rules.Sighting{Seq: first + event.Seq(i), Place: trail.places[i]}) {
				return
			}
		}
	}
}

// noteOvertaken tells the Book which of a track's events a late one has overtaken, if a step may hide any.
func (w *folder) noteOvertaken(p *producer, t *track, seq event.Seq, place event.Time) {
	var seen []rules.Sighting
	earlier := 0 // of those last seen, in a row
	for s := range w.eventsBefore(p, t, seq) {
		seen = append(seen, s)
		if earlier++; s.Place > place {
			earlier = 0
		} else if earlier == rules.ShownRenews {
			break
		}
	}
	if len(seen)-earlier >= rules.ShownRenews {
		slices.Reverse(seen)
		w.book.noteOvertaken(&t.key, overtaken{host: p.host, epoch: p.Epoch, grain: p.latest, events: seen})
	}
}

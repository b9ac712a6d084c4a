package fold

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
	links  []uint32 // for each event, how many seqs back its track's event before is; 0 if that is unknown
}

const (
	// trailSpan is about how far back a trail goes, if memory allows.
	trailSpan       = 30 * rules.Slack
	trailEventBytes = 12
)

func (t *trail) bytes() int64 { return int64(cap(t.places)) * trailEventBytes }

// longestTrail is the most events that a trail keeps. With room to grow, all take a sixteenth of the memory.
func (f *Folder) longestTrail() int {
	return int(f.config.Budget.MaxBytes / 32 / trailEventBytes / int64(len(f.all)))
}

// firstRecent returns where the part of some places begins that a trail keeps.
func firstRecent(places []event.Time, most int) int {
	first := len(places)
	for first > max(len(places)-most, 0) && places[first-1] >= places[len(places)-1]-trailSpan {
		first--
	}
	return first
}

// linkBatch gives the events of the batch that is being folded their links, unless they have them.
// A usage event has none, and none leads to it.
func (w *folder) linkBatch() {
	batch := &w.batch
	if batch.linked {
		return
	}
	batch.linked, w.links = true, w.links[:0]
	for i, ref := range batch.refs {
		t, seq, link := w.shapes[ref].track, uint32(batch.firstSeq)+uint32(i), uint32(0)
		if batch.kinds[i] != event.Usage {
			if t.linked != 0 {
				link = seq - t.linked
			}
			t.linked = seq
		}
		w.links = append(w.links, link)
	}
}

// extendTrail adds the batch that has just been folded.
func (w *folder) extendTrail(p *producer) {
	w.linkBatch()
	t, most := &p.trail, w.longestTrail()
	first := firstRecent(w.batch.places, most)
	places := w.batch.places[first:]
	if first > 0 || t.next != w.batch.firstSeq {
		t.places, t.links = t.places[:0], t.links[:0]
	}
	if len(t.places)+len(places) > cap(t.places) {
		old := firstRecent(t.places, most-len(places))
		room := 2 * (len(t.places) - old + len(places))
		t.places = append(make([]event.Time, 0, room), t.places[old:]...)
		t.links = append(make([]uint32, 0, room), t.links[old:]...)
	}
	t.places, t.links = append(t.places, places...), append(t.links, w.links[first:]...)
	t.next = w.batch.firstSeq + event.Seq(len(w.batch.refs))
}

// eventsBefore gives the events of a track before one that the present batch has, from the last back, with none left out.
func (w *folder) eventsBefore(p *producer, seq event.Seq) iter.Seq[rules.Sighting] {
	return func(yield func(rules.Sighting) bool) {
		w.linkBatch()
		batch, trail := &w.batch, &p.trail
		at := int(seq - batch.firstSeq) // below 0, it counts back from the end of the trail
		for link := w.links[at]; link != 0; {
			var place event.Time
			switch at -= int(link); {
			case at >= 0:
				place, link = batch.places[at], w.links[at]
			case trail.next == batch.firstSeq && -at <= len(trail.links):
				place, link = trail.places[len(trail.links)+at], trail.links[len(trail.links)+at]
			default:
				return
			}
			if !yield(rules.Sighting{Seq: batch.firstSeq + event.Seq(at), Place: place}) {
				return
			}
		}
	}
}

// noteOvertaken tells the Book which of a track's events a late one has overtaken, if a step may hide any.
func (w *folder) noteOvertaken(p *producer, t *track, seq event.Seq, place event.Time) {
	var seen []rules.Sighting
	earlier := 0 // of those last seen, in a row
	for s := range w.eventsBefore(p, seq) {
		seen = append(seen, s)
		if earlier++; s.Place > place {
			earlier = 0
		} else if earlier == rules.ShownRenews {
			break
		}
	}
	if len(seen)-earlier >= rules.ShownRenews {
		slices.Reverse(seen)
		one := overtaken{Host: p.host, Epoch: p.Epoch, grain: p.latest, Events: seen}
		w.config.Overtakings.note(&t.key, one, w.config.Budget.MaxBytes/64, event.Time(w.config.Billed.Load()))
	}
}

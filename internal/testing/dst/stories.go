package dst

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

const (
	storyEvery   = 150 * ms
	longestStory = 6 * time.Second
	retryEvery   = 300 * ms
)

// billing is what a run keeps for a biller to be tried on, if its daemons act out stories.
type billing struct {
	stories   []truth.Story
	sightings []sighting
}

// sighting says that the reader had been given all before a cursor, so a recovery must respect that.
type sighting struct {
	at time.Duration
	cell.Cursor
}

// saw notes the reader's progress.
func (w *world) saw(to cell.Cursor) {
	if b := w.billing; b != nil {
		b.sightings = append(b.sightings, sighting{w.now, to})
	}
}

// actStories has the first hosts' daemons begin stories throughout each storm. Each daemon dates
// its events by a clock of its own, which faults leave alone.
func (w *world) actStories() {
	cast := slices.Clone(w.hosts)
	skews := make([]time.Duration, len(cast))
	for i := range skews {
		skews[i] = (w.upTo(truth.MaxSkew) - truth.MaxSkew/2).Truncate(time.Microsecond)
	}
	w.often(storyEvery, func() {
		if !w.stormy {
			return
		}
		name := fmt.Sprint("story-", len(w.billing.stories))
		story := truth.Tell(w.rand, truth.Fleet{Hosts: len(cast), Cells: 1}, name, name, longestStory)
		w.billing.stories = append(w.billing.stories, story)
		start, facts := w.trueTime(), map[string]*fact{}
		for _, act := range story.Acts {
			h := cast[act.Host]
			if !act.Repeat {
				f := h.newFact()
				f.event = act.Event
				f.event.ID, f.event.Time = strconv.Itoa(f.number), start.Add(act.At+skews[act.Host])
				f.event.Labels = []event.Label{{Name: "fact", Text: f.event.ID}} // the id may stay on the host
				f.dated = &dating{stamp: stamp{by: h}, happened: f.event.Time}
				facts[act.Event.ID] = f
			}
			w.after(act.Due, func() { h.report(facts[act.Event.ID]) })
		}
	})
}

// report appends an event until it is confirmed, or until the disk may have forgotten an earlier try.
func (h *host) report(f *fact) {
	if p := h.process; p != nil && !h.adopt {
		p.after(0, func() {
			if f.order == 0 || h.keepsID(f) {
				h.append(f)
			}
		})
	}
	h.after(retryEvery, func() {
		if f.saved.Seq == 0 && !h.off && h.trueTime() < f.event.Time.Add(patience) {
			h.report(f)
		}
	})
}

// endStories lets the last stories end, and all of them land and be sealed.
func (w *world) endStories() {
	w.runFor(longestStory + 2*window)
	w.calm()
	h := w.check.current
	if w.cutting != nil {
		w.await(h.lackOfProof)
	}
	w.saw(cell.Cursor{Life: h.id.Life, Index: h.last() + 1})
}

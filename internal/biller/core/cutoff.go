package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
)

// A window that closes at the cutoff has the events that are due in it, as billing.Options.CloseAt says. Slices are then
// sealed as the cutoffs pass them, and all times in this package are due times, except those of manifests.
//
// At its close, a window's events are checked against each cell's cut. The window is proven later, at the first
// close whose cut shows that the cell has sealed it. Its manifest must then have just what that window and the later ones
// have billed of it. A cut is in the cell's log, so neither step depends on when a biller reads.
//
// A recovered cell lands again what it has lost, in another order and with other cutoffs. So billing must resume from a
// checkpoint at the end of the closed windows, and goes by the events' names to find which of them those windows lack.

// Late counts events that were folded at a later time than their own.
type Late = fold.Late

// Passed is a host that a window was closed without.
type Passed struct {
	Cell string `json:"cell"`
	cell.Passed
}

// Unproven is what has been billed of one cell's windows that it had yet to seal.
type Unproven struct {
	From   event.Time                 `json:"from"`            // the start of the first
	Billed map[event.Time]event.Tally `json:"billed,omitzero"` // by the closed windows, for the windows of the events' own times
	Late   Late                       `json:"late,omitzero"`   // in the open window so far
	// Sealed has those of their manifests that have been read. A checkpoint's cursor may be past them.
	Sealed []cell.Manifest `json:"sealed,omitzero"`
}

func (u Unproven) clone() Unproven {
	u.Billed, u.Late.ByWindow = maps.Clone(u.Billed), maps.Clone(u.Late.ByWindow)
	return u
}

func cloneUnproven(all map[int]Unproven) (clones map[int]Unproven) {
	for slot, u := range all {
		if clones == nil {
			clones = map[int]Unproven{}
		}
		clones[slot] = u.clone()
	}
	return clones
}

// setUnproven keeps a cell's state, unless a checkpoint in the window at start implies all of it.
func (c *Closer) setUnproven(slot int, u Unproven, start event.Time) {
	if u.From >= start && u.Late.Folded.Events == 0 && len(u.Billed) == 0 {
		delete(c.unproven, slot)
		return
	}
	if c.unproven == nil {
		c.unproven = map[int]Unproven{}
	}
	c.unproven[slot] = u
}

// countLate takes in the late events of a cell's part of a slice, in the window at start.
func (c *Closer) countLate(slot int, from *sealedCell, start event.Time) {
	u := c.unproven[slot]
	u.Late.Add(from.late)
	u.From, u.Sealed = from.proven, from.earlier
	c.setUnproven(slot, u, start)
}

// ForeseenAdjustments estimates those of the open window so far, as one for each tenant that can have had a late event in each earlier window.
func (c *Closer) ForeseenAdjustments() (count int) {
	events, tenants := map[event.Time]uint64{}, uint64(len(c.book.TenantsMet(0)))
	for _, u := range c.unproven {
		for start, tally := range u.Late.ByWindow {
			events[start] += tally.Events
		}
	}
	for _, n := range events {
		count += int(min(n, tenants))
	}
	return count
}

// checkLate compares the events of earlier windows that are due in the window at start with the cell's count of them.
func (c *Closer) checkLate(slot int, from *sealedCell, start event.Time) error {
	read, counted := c.unproven[slot].Late.Earlier(start), from.cellsLate
	if counted == nil || read == *counted {
		return nil
	}
	return fmt.Errorf("read %d late events (%d moved, digest %v) from cell %q, whose cut has %d (%d moved, digest %v)",
		read.Events, read.Moved, read.Digest, c.Names[slot], counted.Events, counted.Moved, counted.Digest)
}

// prove checks the earlier windows that the close of w proves, and tells w whom it has passed.
func (c *Closer) prove(w *Window) error {
	w.CompleteThrough = w.End
	for slot := range w.source.cells {
		from, u := &w.source.cells[slot], c.unproven[slot]
		if u.Late.Folded.Events > 0 {
			if w.Late == nil {
				w.Late = map[int]Late{}
			}
			w.Late[slot] = u.Late
		}
		for _, passed := range from.passed {
			w.Passed = append(w.Passed, Passed{c.Names[slot], passed})
		}
		w.CompleteThrough = min(w.CompleteThrough, from.proven)
		billed := u.billedWith(w, slot)
		if err := c.checkProven(w, slot, billed); err != nil {
			return fmt.Errorf("window %v stays open: %w", w.Start, err)
		}
		maps.DeleteFunc(billed, func(start event.Time, t event.Tally) bool { return start < from.proven || t.Events == 0 })
		c.setUnproven(slot, Unproven{From: from.proven, Billed: billed}, w.End)
	}
	slices.SortStableFunc(w.Passed, func(a, b Passed) int { return cmp.Or(cmp.Compare(a.Bound, b.Bound), cmp.Compare(a.Cell, b.Cell)) })
	return nil
}

// billedWith returns Billed once the open window has closed as w. It may reuse that map.
func (u Unproven) billedWith(w *Window, slot int) map[event.Time]event.Tally {
	all := Late{ByWindow: u.Billed}
	all.Add(u.Late)
	if all.ByWindow == nil {
		all.ByWindow = map[event.Time]event.Tally{}
	}
	all.ByWindow[w.Start] = u.Late.Own(w.Start, w.Tallies[slot])
	return all.ByWindow
}

// checkProven compares what has been billed of the windows before w that a cell has now sealed with their manifests. Only
// a recovery can make them differ. The closed bills then stand.
func (c *Closer) checkProven(w *Window, slot int, billed map[event.Time]event.Tally) error {
	from := &w.source.cells[slot]
	sealed := map[event.Time]event.Tally{}
	for start := range billed {
		if start < min(w.Start, from.proven) {
			sealed[start] = event.Tally{} // an empty window has no manifest
		}
	}
	closedEarlier := event.Unset
	for _, closed := range w.source.recovered[slot] {
		closedEarlier = max(closedEarlier, closed.Through)
	}
	for _, m := range from.earlier {
		if sealed[m.Start] = m.Tally; billed[m.Start] != m.Tally || w.End <= c.saved.ClosedThrough {
			continue
		}
		if err := c.checkWrittenOff(slot, m, closedEarlier); err != nil {
			return err
		}
	}
	for _, start := range slices.Sorted(maps.Keys(sealed)) {
		read, manifest := billed[start], sealed[start]
		switch {
		case read == manifest || start < c.From || c.tenure(slot).Dropped():
		case slices.ContainsFunc(w.source.recovered[slot], func(closed billing.Progress) bool { return start < closed.Through }):
			if u := resealed(start, c.Names[slot], read, manifest); !c.isRecorded(u) {
				c.dispute(u)
			}
		default:
			return fmt.Errorf("billed %d events (%d moved, digest %v) of window %v from cell %q, whose manifest has %d (%d moved, digest %v)",
				read.Events, read.Moved, read.Digest, start, c.Names[slot], manifest.Events, manifest.Moved, manifest.Digest)
		}
	}
	return nil
}

// CountLate moves the late events of the committed window at start to the windows of their own times, in the Manifests of
// those of some windows that it concerns.
func CountLate(windows []Billed, start event.Time, late map[int]Late) {
	manifestOf := func(start event.Time, slot int) *event.Tally {
		at, found := slices.BinarySearchFunc(windows, start, func(w Billed, start event.Time) int { return cmp.Compare(w.Start, start) })
		if !found || slot >= len(windows[at].Tallies) {
			return new(event.Tally)
		}
		if windows[at].Manifests == nil {
			windows[at].Manifests = slices.Clone(windows[at].Tallies)
		}
		return &windows[at].Manifests[slot]
	}
	for slot, l := range late {
		own := manifestOf(start, slot)
		*own = l.Own(start, *own)
		for window, tally := range l.ByWindow {
			if window != start {
				manifestOf(window, slot).Add(tally)
			}
		}
	}
}

// ByOwnTimes returns, by cell, the events with times in the window that it and later ones have billed.
func (b Billed) ByOwnTimes() []event.Tally {
	if b.Manifests == nil {
		return b.Tallies
	}
	return b.Manifests
}

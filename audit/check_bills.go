package main

import (
	"reflect"
	"slices"
)

func (m *manifest) tellsOf(who producer) bool {
	return slices.ContainsFunc(m.Losses, func(l loss) bool { return l.producer == who })
}

// survivesAs reports whether `cell recover` may turn m into later: the cursors may differ. Only if it is
// resealed, a loss may be declared again, with a later end, and is dropped only if nothing is lost after all. Events may go only with such a loss.
func (c *cellCheck) survivesAs(m *manifest, later manifest) bool {
	later.FromCursor, later.ToCursor = m.FromCursor, m.ToCursor
	if !later.Resealed {
		return reflect.DeepEqual(m, &later)
	}
	if later.Events < m.Events && slices.ContainsFunc(later.Losses, func(l loss) bool { return c.had(faultForgotten, l.Host) }) {
		later.summary = m.summary
	}
	dropped := slices.ContainsFunc(m.Losses, func(l loss) bool {
		_, found := c.faults[fault{faultFound, l.Host, l.Epoch}]
		return !later.tellsOf(l.producer) && !found
	})
	later.Resealed, later.Refused, later.Losses = m.Resealed, m.Refused, m.Losses
	return !dropped && reflect.DeepEqual(m, &later)
}

// checkResealed checks that a window is marked and refused if the survivor lacked its seal, and only then.
func (c *cellCheck) checkResealed() {
	when := func(kind string) micros { return c.faults[fault{Kind: kind, Target: c.name}] }
	var published micros // by the earlier life
	for _, l := range c.lines {
		m := l.Window
		if m == nil {
			continue
		}
		if m.Sealed && l.Got < when(faultRecovered) {
			published = max(published, m.End)
		}
		allowed := c.recovered() && m.End > when(faultKept)
		needed := c.had(faultConfirmed, c.name) && l.Sent > when(faultConfirmed) && when(faultMissed) < m.End && m.End <= published
		c.expect("P7 resealed", (m.Refused == m.Resealed || !m.Sealed) && (m.Refused && allowed || !m.Refused && !needed), "at %v, %s gave %+v", l.Sent, l.Replica, m)
	}
}

func (c *cellCheck) checkWindows() {
	c.sealed = map[micros][]*manifest{}
	for _, l := range c.lines {
		if l.Window == nil {
			continue
		}
		m := *l.Window
		if !m.Sealed {
			continue
		}
		if m.InRange != nil {
			c.expect("P7 cursor range", *m.InRange == m.summary, "%v: the manifest has %v, and its range %v", m.Start, m.summary, m.InRange)
		}
		m.InRange = nil
		if versions := c.sealed[m.Start]; versions != nil {
			if last := versions[len(versions)-1]; !reflect.DeepEqual(last, &m) {
				c.expect("P7 never changes", c.recovered() && len(versions) == 1 && c.survivesAs(last, m), "%+v became %+v at %v", last, m, l.Sent)
				c.sealed[m.Start] = append(versions, &m)
				c.checkManifest(&m)
			} else {
				c.expect("P7 never changes", true, "")
			}
			continue
		}
		c.sealed[m.Start] = []*manifest{&m}
		c.checkManifest(&m)
	}
}

// checkManifest counts a window in the life that sealed it. A resealed one lacks what the recovery lost.
func (c *cellCheck) checkManifest(m *manifest) {
	events := c.events
	if m.Resealed {
		events = c.landed
	}
	counted := summarize(m.Start, m.End, events)
	c.expect("P7 manifest", m.summary == counted, "%v: the manifest has %v, and the stream %v", m.Start, m.summary, counted)
}

type rowKey struct {
	start  micros
	tenant string
}

// checkListings compares each listing of the bills with the one before, and gives the last.
func (v *verdict) checkListings(lines []line) (windows []closedWindow, rows map[rowKey]billRow) {
	for _, l := range lines {
		if l.Billing == nil {
			continue
		}
		listed := l.Billing.Windows
		for i, was := range windows {
			v.expect("P7 closed once", i < len(listed) && reflect.DeepEqual(was, listed[i]), "at %v, %+v had changed or gone", l.Sent, was)
		}
		listedRows := map[rowKey]billRow{}
		for _, row := range l.Billing.Rows {
			_, twice := listedRows[rowKey{row.Start, row.Tenant}]
			v.expect("P7 closed once", !twice, "%+v is billed twice", row)
			_, known := rows[rowKey{row.Start, row.Tenant}]
			v.expect("P7 closed once", known || len(windows) == 0 || row.Start >= windows[len(windows)-1].End, "%+v was added to a closed window", row)
			listedRows[rowKey{row.Start, row.Tenant}] = row
		}
		for k, was := range rows {
			v.expect("P7 closed once", reflect.DeepEqual(was, listedRows[k]), "%+v became %+v", was, listedRows[k])
		}
		windows, rows = listed, listedRows
	}
	return windows, rows
}

// lossesWhenClosed gives the losses that w must have been closed with, if m is its only known manifest.
// A resealed one says nothing of a close in the earlier life, as a loss that is declared again begins at the survivor's lower bound.
// The earlier life's other manifests then say what its losses covered.
func (c *cellCheck) lossesWhenClosed(w closedWindow, m *manifest) (losses []loss) {
	if !m.Resealed || w.ClosedAt > c.faults[fault{Kind: faultConfirmed, Target: c.name}] {
		return m.Losses
	}
	for _, versions := range c.sealed {
		first := versions[0]
		earlierLife := !first.Resealed && first.End <= c.faults[fault{Kind: faultResumed, Target: c.name}]
		for _, l := range first.Losses {
			if earlierLife && l.From < w.End && w.Start < l.To {
				losses = append(losses, l)
			}
		}
	}
	return losses
}

// checkClosing compares the closed windows with the stream.
func (v *verdict) checkClosing(windows []closedWindow, cells []*cellCheck) {
	if !v.expect("complete", len(windows) > 0, "the record has no closed window") {
		return
	}
	var events [][]usage
	for _, c := range cells {
		events = append(events, c.events)
		for _, e := range c.events {
			v.expect("complete", e.Time < c.watermark && windows[0].Start <= e.Time && e.Time < windows[len(windows)-1].End, "%s at %v was never billed", e.token(), e.Time)
		}
	}
	for i, w := range windows {
		v.expect("P7 closed once", i == 0 || windows[i-1].End == w.Start, "%v does not follow the window before it", w.Start)
		counted := summarize(w.Start, w.End, events...)
		v.expect("P7 closed in full", w.summary == counted, "%v was closed with %v, and the stream has %v", w.Start, w.summary, counted)
		for _, c := range cells {
			untold := func(l loss) bool { return !slices.Contains(w.Losses, l) }
			if versions := c.sealed[w.Start]; versions != nil {
				told := slices.ContainsFunc(versions, func(m *manifest) bool { return !slices.ContainsFunc(m.Losses, untold) })
				if len(versions) == 1 && c.recovered() { // it may have been closed from a manifest that the recorder never saw
					told = !slices.ContainsFunc(c.lossesWhenClosed(w, versions[0]), func(l loss) bool { return !(&manifest{Losses: w.Losses}).tellsOf(l.producer) })
				}
				v.expect("losses are told", told, "%v was closed with %+v, and its manifest has %+v", w.Start, w.Losses, versions[0].Losses)
				for _, d := range versions[0].Drops {
					v.expect("drops are told", slices.Contains(w.Drops, d), "%v was closed without the drop %+v", w.Start, d)
				}
			}
		}
	}
}

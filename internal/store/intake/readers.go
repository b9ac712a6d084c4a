package intake

import (
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Readers says how far behind each registered reader is. Any replica knows.
//
// A reader may tell the cell only its cursor. One that has closed a window has passed the entry that
// sealed it, or else waits at the first event of the next, which landed at most lossLead early. So the
// window that holds the cursor's time, with that lead, is one that the reader has not closed.
func (c *Core) Readers() []cell.ReaderStatus {
	l, readers := c.applied, []cell.ReaderStatus{}
	needed := l.KeepWithoutReaders(c.cfg.Retain)
	for _, at := range l.Readers() {
		landed := l.LandedBy(at.Index)
		unclosedEnd := landed.Add(lossLead).Window(c.id.Window).Add(c.id.Window)
		var closed event.Time
		if c.tenure != nil {
			closed = c.tenure.closedBy[at.Name]
		}
		unclosedEnd = max(unclosedEnd, closed.Add(c.id.Window))
		behind := max(l.Watermark(), unclosedEnd).Sub(unclosedEnd)
		readers = append(readers, cell.ReaderStatus{
			Reader:        cell.Reader{Name: at.Name, Cursor: cell.Cursor{Cell: c.id.Cell, Life: c.id.Life, Index: at.Index, Offset: at.Offset}},
			CursorTime:    landed,
			ClosedThrough: closed,
			BehindSeconds: behind.Seconds(),
			PinsRetention: at.Index < needed && (behind > 0 || c.tenure != nil && c.tenure.room != ample),
		})
	}
	return readers
}

// SetClosingReader is SetReader for one that also says how far it has closed windows, as it must if
// its cursor is that of an older checkpoint. That is not logged: a reader repeats it for a new leader.
func (c *Core) SetClosingReader(name string, at cell.Cursor, closedThrough event.Time, done func(error), now clock.Now) {
	if t := c.tenure; t != nil {
		if t.closedBy == nil || len(t.closedBy) > 2*ledger.MaxReaders { // most have then been deleted or refused
			t.closedBy = map[string]event.Time{}
		}
		t.closedBy[name] = closedThrough
	}
	c.SetReader(name, at, done, now)
}

// freeReaders tells how to free what stopped readers keep, or is empty if none keeps anything.
func (c *Core) freeReaders() string {
	const mostNamed = 3
	var names []string
	for _, r := range c.Readers() {
		if r.PinsRetention && len(names) < mostNamed {
			names = append(names, r.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("the registered reader %s pins retention: restart it or, if it is gone for good, remove it with `DELETE /v1/readers/%s`; or ",
		strings.Join(names, " and "), names[0])
}

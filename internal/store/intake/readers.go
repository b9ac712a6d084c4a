package intake

import (
	"fmt"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// runningFor is how long a registration shows that its reader runs. The biller repeats it every 5 s.
const runningFor = 10 * time.Second

// reportLag is how long a reader has to close a window and say so, before it counts as behind.
const reportLag = time.Second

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
		closed := event.Time(at.ClosedThrough)
		unclosedEnd = max(unclosedEnd, closed.Add(c.id.Window))
		behind := max(l.Watermark(), unclosedEnd).Sub(unclosedEnd)
		if closed != event.Unset && behind < reportLag {
			behind = 0
		}
		readers = append(readers, cell.ReaderStatus{
			Reader:        cell.Reader{Name: at.Name, Cursor: cell.Cursor{Cell: c.id.Cell, Life: c.id.Life, Index: at.Index, Offset: at.Offset}},
			CursorTime:    landed,
			ClosedThrough: closed,
			Running:       c.tenure != nil && event.Time(at.SaidAt).Add(runningFor) > c.tenure.cellClock,
			BehindSeconds: behind.Seconds(),
			PinsRetention: at.Index < needed && (behind > 0 || c.tenure != nil && c.tenure.room != ample),
		})
	}
	return readers
}

// SetClosingReader is SetReader for one that also says how far it has closed windows, as it must if
// its cursor is that of an older checkpoint. That is logged, so that a new leader knows it.
func (c *Core) SetClosingReader(name string, at cell.Cursor, closedThrough event.Time, turn Turn, done func(error), now clock.Now) {
	position := &wire.ReaderPosition{Name: clip(name), Index: at.Index, Offset: at.Offset, ClosedThrough: int64(closedThrough)}
	if t := c.tenure; t != nil {
		position.SaidAt = int64(t.cellClock)
	}
	c.changeInTurn(name, turn, controlling(&wire.Control{Change: &wire.Control_SetReader{SetReader: position}}), done, now)
}

// freeReaders tells how to free what stopped readers keep, or is empty if none keeps anything.
func (c *Core) freeReaders() string {
	const mostNamed = 3
	var names []string
	running := false
	for _, r := range c.Readers() {
		if r.PinsRetention && len(names) < mostNamed {
			names, running = append(names, r.Name), running || r.Running
		}
	}
	if len(names) == 0 {
		return ""
	}
	if running {
		return fmt.Sprintf("the registered reader %s pins retention: see its log, as one that is running may be waiting for another cell or its database; or ", strings.Join(names, " and "))
	}
	return fmt.Sprintf("the registered reader %s pins retention: restart it or, if it is gone for good, remove it with `DELETE /v1/readers/%s`; or ",
		strings.Join(names, " and "), names[0])
}

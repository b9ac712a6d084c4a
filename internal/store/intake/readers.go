package intake

import (
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// runningFor is how long a registration shows that its reader runs. The biller repeats it every 5 s.
const runningFor = 10 * time.Second

// reportLag is how long a reader has to close a window and say so, before it counts as behind.
const reportLag = time.Second

// Readers says how far behind each registered reader is. Any replica knows.
//
// A reader may tell the cell only its cursor. One that has closed a window has passed the entry that
// sealed it, or else waits at the first event of the next, which landed at most draft.LossLead early. So the
// window that holds the cursor's time, with that lead, is one that the reader has not closed.
func (c *Core) Readers() []cell.ReaderStatus { return c.ReadersAt(event.MaxTime) }

// ReadersAt is Readers for a replica whose own clock shows now. A follower has no cell clock, and judges by that which readers run.
func (c *Core) ReadersAt(now event.Time) []cell.ReaderStatus {
	if c.term != nil {
		now = c.term.cellClock
	}
	l, readers := c.applied, []cell.ReaderStatus{}
	needed := l.KeepWithoutReaders(c.cfg.Retain)
	if c.cfg.RetainMin > 0 && c.term != nil && c.term.room != ample {
		needed = l.KeepWithoutReaders(c.cfg.RetainMin)
	}
	for _, at := range l.Readers() {
		landed := l.LandedBy(at.Index)
		unclosedEnd := landed.Add(draft.LossLead).Window(c.id.Window).Add(c.id.Window)
		closed := event.Time(at.ClosedThrough)
		unclosedEnd = max(unclosedEnd, closed.Add(c.id.Window))
		behind := max(l.Watermark(), unclosedEnd).Sub(unclosedEnd)
		if closed != event.Unset && behind < reportLag {
			behind = 0
		}
		readers = append(readers, cell.ReaderStatus{
			Reader:        cell.Reader{Name: at.Name, Owner: at.Owner, Cursor: cell.Cursor{Cell: c.id.Cell, Life: c.id.Life, Index: at.Index, Offset: at.Offset}},
			Level:         wire.LevelOf(at.Level),
			CursorTime:    landed,
			ClosedThrough: closed,
			SaidAt:        event.Time(at.SaidAt),
			Running:       event.Time(at.SaidAt).Add(runningFor) > now,
			BehindSeconds: behind.Seconds(),
			PinsRetention: at.Index < needed && (behind > 0 || c.term != nil && c.term.room != ample),
		})
	}
	return readers
}

// Registration is what a reader says of itself.
type Registration struct {
	Name, Owner string
	Cursor      cell.Cursor
	// ClosedThrough is how far the reader has closed windows, which it must say if its cursor is that of an older checkpoint.
	ClosedThrough event.Time
	Level         int
	// ByOperator lets a registration with no owner move the position that has the name, whoever owns that.
	ByOperator bool
}

// anonymousOwner stands for the readers that name no owner, where another owner has their name's position.
const anonymousOwner = "unnamed"

// Register records a reader's position in the log, or moves it. Retention keeps everything from there on.
func (c *Core) Register(r Registration, turn Turn, done func(cell.Reader, error), now clock.Now) {
	listed := cell.Reader{Cursor: r.Cursor}
	c.change(func(d *draft.Draft) error {
		listed.Name, listed.Owner = r.listedAs(d.Head)
		position := &wire.ReaderPosition{
			Name: draft.Clip(listed.Name), Owner: listed.Owner, Index: r.Cursor.Index, Offset: r.Cursor.Offset,
			ClosedThrough: int64(r.ClosedThrough), SaidAt: int64(c.term.cellClock), Level: wire.LevelField(r.Level),
		}
		return c.inTurn(d, listed.Name, turn, controlling(&wire.Control{Change: &wire.Control_SetReader{SetReader: position}}))
	}, func(err error) { done(listed, err) }, now)
}

// listedAs returns the name and the owner of the position that r sets.
func (r Registration) listedAs(l *ledger.Ledger) (name, owner string) {
	switch present := l.Reader(r.Name).GetOwner(); {
	case r.Owner != "":
		return l.PositionName(r.Name, r.Owner), r.Owner
	case r.ByOperator || present == "" && l.Reader(cell.OwnedName(r.Name, anonymousOwner)) == nil:
		return r.Name, present
	}
	return cell.OwnedName(r.Name, anonymousOwner), anonymousOwner
}

// DeleteReader forgets the position that r would set, if that is registered. So only an operator can remove
// an owner's position without naming the owner.
func (c *Core) DeleteReader(r Registration, turn Turn, done func(error), now clock.Now) {
	c.change(func(d *draft.Draft) error {
		name, _ := r.listedAs(d.Head)
		if r.Owner == "" && name != r.Name && d.Head.Reader(name) == nil { // success would suggest that the owner's position had gone
			return cell.Errorf(cell.Conflict, "the position %s belongs to %s: to remove it, add ?owner=%[2]s or use an operator's certificate",
				r.Name, d.Head.Reader(r.Name).GetOwner())
		}
		return c.inTurn(d, name, turn, controlling(&wire.Control{Change: &wire.Control_DeleteReader{DeleteReader: draft.Clip(name)}}))
	}, done, now)
}

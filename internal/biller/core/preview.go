package core

import (
	"cmp"
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// ErrUnread says that there is nothing to preview yet.
var ErrUnread = errors.New("the biller has yet to read from its cells")

// Previewer is those methods of an Intake that any goroutine may call.
type Previewer interface {
	Wanted(tenants []string) *tags.Wanted
	Preview(billing.Question) (billing.Answer, error)
	WindowLength() time.Duration
	BookBytes() int64
	BillsFrom() event.Time
	LostCells() []Loss
	EverCuts() bool
	Positions() []Position
}

// Shown returns about the highest time in the pages that have been folded, or Unset. It may overlap with any method.
func (in *Intake) Shown() event.Time { return event.Time(in.shown.Load()) }

// Wanted returns the set of some tenants, for a preview. It may overlap with any method. The set lacks the tenants
// that have had no event yet, so choose the preview's time first.
func (in *Intake) Wanted(tenants []string) *tags.Wanted {
	var numbers []uint32
	for _, tenant := range tenants {
		if number, known := in.book.Tenants.Find(tenant); known {
			numbers = append(numbers, number)
		}
	}
	return tags.Only(numbers...)
}

// Preview is that of billing.Book, without the windows that Config.From leaves out. It may overlap with
// any method of the Intake or the Closer but Discard.
func (in *Intake) Preview(q billing.Question) (billing.Answer, error) {
	if in.Shown() == event.Unset {
		return billing.Answer{}, ErrUnread
	}
	visit := q.Visit
	q.Visit = func(window event.Time, row *billing.Line) error {
		if window < in.config.From {
			return nil
		}
		return visit(window, row)
	}
	answer, err := in.book.Preview(in.Folder, q)
	answer.From = max(answer.From, in.config.From)
	return answer, err
}

// Position is how far a cell's pages have been folded. It is zero before the first page.
type Position struct {
	Cursor cell.Cursor
	Shown  event.Time // about the highest time in those pages, but no later than their folding
	Low    event.Time // as in Intake.LowOf
	// Passing says that the cell has passed hosts, and that windows close without them.
	Passing bool
	// LateDue is when the last late event in those pages is due, or Unset.
	LateDue event.Time
}

// positionOf is for a cell whose pages have just been folded. An event may be dated up to --max-skew ahead, which does not show
// that the cell has been read until then.
func (in *Intake) positionOf(f *feed) *Position {
	at := &Position{f.cursor, max(f.shown, f.low), f.low, f.low > f.watermark, f.lateDue}
	if in.config.Now != nil {
		at.Shown = min(at.Shown, in.config.Now())
	}
	return at
}

// Positions returns that of each cell that is still read. It may overlap with any method.
func (in *Intake) Positions() (all []Position) {
	for _, f := range in.feeds {
		if !f.ended {
			all = append(all, in.PositionOf(f.slot))
		}
	}
	return all
}

// PositionOf returns that of one cell. It may overlap with any method.
func (in *Intake) PositionOf(slot int) Position {
	return *cmp.Or(in.feeds[slot].folded.Load(), new(Position))
}

// BookBytes returns the memory of the sandboxes. It may overlap with any method.
func (in *Intake) BookBytes() int64 { return in.book.Bytes() }

// WindowLength returns the length of a window.
func (in *Intake) WindowLength() time.Duration { return in.config.Window }

// BillsFrom returns a time before which no window has a bill, or Unset.
func (in *Intake) BillsFrom() event.Time { return in.config.From }

package billstream

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// Whatever its limit of rows, a page ends once it has so many lines, named amounts, bytes of stored rows or lines of adjustments.
const (
	maxPageLines    = bills.MaxLimit
	maxPageAmounts  = 4 * maxPageLines
	maxPageBytes    = 8 << 20
	maxPageAdjusted = 40_000
)

// pageSize says when a page is full. rows also limits its windows.
type pageSize struct{ rows, lines int }

// sizeOf takes a follower's limit of rows, in which 0 means the default.
func sizeOf(limit, lines int) pageSize {
	return pageSize{rows: min(max(cmp.Or(limit, bills.DefaultLimit), 1), lines), lines: lines}
}

// walk reads one page's worth from one snapshot, in the order of commits, and moves a follower's position past it.
type walk struct {
	db      *billdb.Snapshot
	pin     billdb.Pin
	at      position
	queue   sheetQueue
	checked *atomic.Pointer[billdb.Head] // as in Stream
	size    pageSize
	room    int // for more parts
	lines   int // in the parts
	amounts int // the most meters and further sizes that those lines can have
	bytes   int // in the sheets that have been passed

	parts        []billdb.RowPart
	sheets       []int64 // the number of each one's
	pieces       billdb.Pieces
	adjusted     billdb.Adjusted
	windows      []billdb.Window
	more, behind bool // as in bills.Page
}

// walkFrom takes the adjustments of the rows that it will find, if an earlier walk has read them.
func (s *Stream) walkFrom(ctx context.Context, db *billdb.Snapshot, at position, size pageSize, adjusted *billdb.Adjusted) (*walk, error) {
	pin, err := db.Pin(ctx)
	if err != nil {
		return nil, err
	}
	w := &walk{db: db, pin: pin, at: at, size: size, room: size.rows, checked: &s.checked}
	w.queue = sheetQueue{db: db, workers: s.workers, shape: &s.shape}
	resumed, err := w.resume(ctx)
	if err != nil || !resumed {
		return &walk{db: db, pin: pin, at: at, behind: true}, err
	}
	if err := w.takeRows(ctx); err != nil {
		return nil, err
	}
	if adjusted != nil {
		w.adjusted = *adjusted
	} else if s.Adjustments {
		if w.adjusted, err = db.Adjustments(ctx, w.parts, w.sheets, maxPageAdjusted); err != nil {
			return nil, err
		}
		if size.rows = w.adjusted.Parts; size.rows < len(w.parts) {
			return s.walkFrom(ctx, db, at, size, &w.adjusted)
		}
	}
	if w.pieces, err = db.Pieces(ctx, w.parts); err != nil {
		return nil, err
	}
	if err := w.takeWindows(ctx); err != nil {
		return nil, err
	}
	if err := w.vouch(ctx); err != nil {
		return nil, err
	}
	if !w.more {
		w.endDoubt()
	}
	return w, nil
}

func (w *walk) full() bool {
	return w.room == 0 || w.lines >= w.size.lines || w.amounts >= maxPageAmounts || w.bytes >= maxPageBytes
}

func (w *walk) empty() bool { return len(w.parts)+len(w.windows) == 0 }

// takeRows fills the page. It leaves the sheet with the next row first in the queue, if there is such a row.
func (w *walk) takeRows(ctx context.Context) error {
	for {
		if err := w.queue.fill(ctx, w.room); err != nil {
			return err
		}
		next := w.queue.first()
		if next == nil || w.full() {
			w.more = next != nil
			return nil
		}
		if err := w.takeSheet(next); err != nil {
			return err
		}
	}
}

// takeSheet takes the parts of a sheet that the follower lacks, until the page is full.
func (w *walk) takeSheet(s *sheet) error {
	if s.SheetKey != w.at.sheet {
		w.at.sheet, w.at.row, w.at.part = s.SheetKey, 0, 0
	}
	w.at.sheetHash = s.Hash()
	if w.at.row == pastRows {
		w.queue.dropFirst()
		return nil
	}
	given := s.Window < w.at.through // so these rows have been closed again, and the follower has them
	if given && w.at.doubtThrough == event.Unset {
		return errDiverged
	}
	for !given && w.at.row < int64(len(s.rows)) {
		if w.full() {
			return nil
		}
		row := &s.rows[w.at.row]
		if w.at.part >= int64(billdb.PartsOf(row)) {
			return bills.ErrBadCursor
		}
		w.takePart(billdb.RowPart{Row: row, Number: int(w.at.part)})
	}
	w.at.row = pastRows
	w.bytes += s.Size()
	w.queue.dropFirst()
	return nil
}

func (w *walk) takePart(part billdb.RowPart) {
	w.parts, w.sheets = append(w.parts, part), append(w.sheets, w.at.sheet.Number)
	w.room--
	w.lines += part.Len()
	w.amounts += part.Len() * (len(part.Row.Values) + len(part.Row.SizesUS))
	w.at.reach = max(w.at.reach, part.Row.End)
	w.at.part++
	if w.at.part >= int64(billdb.PartsOf(part.Row)) {
		w.at.row, w.at.part = w.at.row+1, 0
	}
}

// takeWindows takes the closed windows that come before the first window with a row still to be given.
func (w *walk) takeWindows(ctx context.Context) (err error) {
	end := w.db.ClosedThrough
	if next := w.queue.first(); next != nil {
		if end = min(end, next.Window); end > w.at.through {
			end, err = w.db.FirstWindowAfter(ctx, next.Commit, w.at.through, end)
		}
	}
	if err != nil || end <= w.at.through {
		return err
	}
	if w.windows, err = w.db.Windows(ctx, w.at.through, end, w.size.rows); err != nil || len(w.windows) == 0 {
		return err
	}
	last := &w.windows[len(w.windows)-1]
	w.at.through = last.End
	w.more = w.more || last.End < end
	return w.checkWhole(ctx)
}

// checkWhole refuses a database whose restore is half done, which may have windows without their rows.
func (w *walk) checkWhole(ctx context.Context) error {
	checked := cmp.Or(w.checked.Load(), new(billdb.Head))
	if *checked == w.db.Head {
		return nil
	}
	err := w.db.Check(ctx, checked.ClosedThrough)
	if err == nil {
		w.checked.Store(new(w.db.Head))
	}
	return err
}

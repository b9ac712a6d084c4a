package billstream

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// sheetQueue hands out a snapshot's sheets in the order of commits. It reads about a page's worth in each query.
type sheetQueue struct {
	db      *billdb.Snapshot
	workers int
	sheets  []sheet
	last    billdb.SheetKey // of the sheets that have been read
	// commitEnded says that the commit of last has no further sheet, and allEnded that the database has none.
	commitEnded, allEnded bool
	shape                 *sheetShape
}

// sheetShape remembers the sizes in a Stream's last read of sheets, so that the next read asks for about the right amount.
type sheetShape struct{ rowsPerSheet, bytesPerRow atomic.Int64 }

func (s *sheetShape) portionFor(rows int) billdb.Portion {
	const usualRowsPerSheet, usualBytesPerRow, spareSheets, spareBytes = 32, 110, 3, 16 << 10
	rows += rows / 16
	return billdb.Portion{
		Sheets: rows/int(cmp.Or(s.rowsPerSheet.Load(), usualRowsPerSheet)) + spareSheets,
		Bytes:  min(rows*int(cmp.Or(s.bytesPerRow.Load(), usualBytesPerRow)), maxPageBytes) + spareBytes,
	}
}

func (s *sheetShape) note(sheets []sheet) {
	rows, bytes := 0, 0
	for i := range sheets {
		rows += len(sheets[i].rows)
		bytes += sheets[i].Size()
	}
	if rows > 0 {
		s.rowsPerSheet.Store(int64(rows / len(sheets)))
		s.bytesPerRow.Store(int64(bytes / rows))
	}
}

// sheet is a stored sheet with its rows.
type sheet struct {
	*billdb.Sheet
	rows []billing.Row
}

// start begins with a sheet, if the database has that sheet. The zero key begins with the database's first.
func (q *sheetQueue) start(ctx context.Context, key billdb.SheetKey, rows int) error {
	*q = sheetQueue{db: q.db, workers: q.workers, last: key, shape: q.shape}
	if key == (billdb.SheetKey{}) {
		q.last.Commit, q.commitEnded = -1, true
		return nil
	}
	q.last.Number--
	return q.read(ctx, rows)
}

// first returns the first sheet that is queued, or nil.
func (q *sheetQueue) first() *sheet {
	if len(q.sheets) == 0 {
		return nil
	}
	return &q.sheets[0]
}

func (q *sheetQueue) beginsWith(key billdb.SheetKey) bool {
	return len(q.sheets) > 0 && q.sheets[0].SheetKey == key
}

func (q *sheetQueue) dropFirst() { q.sheets = q.sheets[1:] }

// fill reads about so many rows if no sheet is queued. The queue stays empty only at the database's end.
func (q *sheetQueue) fill(ctx context.Context, rows int) error {
	for len(q.sheets) == 0 && !q.allEnded {
		if err := q.read(ctx, rows); err != nil {
			return err
		}
	}
	return nil
}

// read makes one query, for the rest of a commit or else for later commits.
func (q *sheetQueue) read(ctx context.Context, rows int) (err error) {
	most := q.shape.portionFor(rows)
	var stored []billdb.Sheet
	if q.commitEnded {
		stored, err = q.db.SheetsAfter(ctx, q.last.Commit, most)
	} else {
		next := q.last
		next.Number++
		stored, err = q.db.SheetsFrom(ctx, next, most)
	}
	if err != nil {
		return err
	}
	size := 0
	for i := range stored {
		size += stored[i].Size()
		q.last = stored[i].SheetKey
	}
	ended := len(stored) < most.Sheets && size < most.Bytes
	q.allEnded = ended && q.commitEnded
	q.commitEnded = ended
	return q.decode(stored)
}

func (q *sheetQueue) decode(stored []billdb.Sheet) error {
	q.sheets = make([]sheet, len(stored))
	err := spread.Tasks(q.workers, len(stored), func(_, i int) (err error) {
		q.sheets[i].Sheet = &stored[i]
		q.sheets[i].rows, err = stored[i].Rows()
		return err
	})
	q.shape.note(q.sheets)
	return err
}

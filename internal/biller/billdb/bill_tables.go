package billdb

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// billTables is the rows of some windows.
type billTables struct {
	windows, sheets, adjustments, parts, unresolved table

	staging *staging     // in PostgreSQL
	texts   []textWindow // in SQLite
	onSent  func(pages int64)
	rows    int // by their windows' Weight

	directory    *directory
	open         openWindows // after these windows
	commitNumber int64
}

// newBills returns the tables for a write, and moves a head past its windows.
func (s *Session) newBills(w *Write, next *head) *billTables {
	t := &billTables{
		windows: table{name: "windows"}, sheets: table{name: "sheets"}, adjustments: table{name: "adjustment_sheets"},
		parts: table{name: "parts"}, directory: &s.directory, open: s.open.clone(),
		onSent:     w.OnStaging,
		unresolved: table{name: "unresolved", columns: []string{"window_start", "number", "for_window_start", "reason", "tenant", "sandbox", "cell", "detail"}},
	}
	if s.db.dialect == postgres && !s.writesText {
		t.staging, t.sheets.paged, t.adjustments.paged = s.newStaging(w.OnStaging), true, true
	}
	// Each window has a number of its own, so that a follower can stop after any.
	for _, window := range w.Windows {
		t.commitNumber = max(s.nextCommit(), t.commitNumber+1)
		if window.Closed == nil {
			if next.closedThrough != event.Unset && window.Start != next.closedThrough {
				panic(fmt.Sprintf("billdb: committing window %v after %v", window.Start, next.closedThrough))
			}
			next.closedThrough = window.End
			if window.LeftOut {
				continue
			}
			if next.firstWindow == event.Unset {
				next.firstWindow = window.Start
			}
		}
		t.commitNumber = s.numberOf(window, t.commitNumber, next.closedThrough)
		t.add(window, w.ClosedAt)
	}
	next.tenants, next.commitNumber = s.directory.count(), t.commitNumber
	return t
}

// add takes a window or a part.
func (t *billTables) add(w *core.Window, closedAt event.Time) {
	start, hash := int64(w.Start), hashRows(w.Lines)
	t.open.rowHashes[w.Start] += hash
	t.rows += w.Weight()
	t.addUnresolved(w)
	lines := make([]int32, len(w.Lines))
	rows := t.directory.deal(len(w.Lines), func(i int) string {
		lines[i] = int32(w.Lines[i].Lines.Len())
		return w.Lines[i].Tenant
	})
	if t.staging != nil {
		t.staging.add(w, rows, lines, t)
	} else {
		t.addText(w, rows)
	}
	if w.Closed != nil {
		if len(w.Lines) > 0 {
			t.parts.add(start, t.commitNumber, int64(w.Events()), hash)
		}
		return
	}
	sum := w.Tally()
	columns := []any{start, int64(w.End), int64(sum.Events), int64(sum.Moved), sum.Digest.String(), jsonText(append([]Loss{}, w.Losses...)), int64(closedAt),
		w.Lapsed, w.Ignored, w.Unsized, int64(w.UnresolvedCount()) + w.Early.Unresolved, int64(w.Adjustments.Len()) + w.Early.Adjustments, jsonText(w.Tallies),
		jsonText(append([]Drop{}, w.Drops...)), t.open.close(w)}
	t.windows.add(append(columns, cutoffValues(w)...)...)
}

// addUnresolved numbers a window's entries on from those of its earlier parts.
func (t *billTables) addUnresolved(w *core.Window) {
	if w.LeftOut {
		return
	}
	const together = 4096
	next, number := w.UnresolvedReader(), t.open.unresolved[w.Start]
	take := func(count int) (rows [][]any, err error) {
		for ; len(rows) < count && err == nil; number++ {
			var u billing.Unresolved
			u, err = next()
			rows = append(rows, []any{int64(w.Start), number, int64(u.For), string(u.Reason), billtext.Escape(u.Tenant), billtext.Escape(u.Sandbox), u.Cell, u.Detail})
		}
		return rows, err
	}
	count := w.UnresolvedCount()
	if count == 0 {
		return
	}
	if t.open.unresolved[w.Start] += int64(count); count == len(w.Unresolved) && count <= together { // so few need no stream, and no file
		rows, _ := take(count)
		t.unresolved.rows = append(t.unresolved.rows, rows...)
		return
	}
	for ; count > 0; count -= together {
		some, progress := min(count, together), int64(t.rows+len(t.unresolved.batches)) // which is above any count of pages
		t.unresolved.batches = append(t.unresolved.batches, func() ([][]any, error) {
			if t.onSent != nil {
				t.onSent(progress)
			}
			return take(some)
		})
	}
}

// addText gives SQLite a window's rows, adjustments and lines as JSON.
func (t *billTables) addText(w *core.Window, rows dealt) {
	start := int64(w.Start)
	plan := &piecePlan{start: w.Start, end: w.End, commitNumber: t.commitNumber, batch: rand.Int64()}
	firstPieces := make([]int32, len(w.Lines))
	for sheet := range rows.ends {
		for _, i := range rows.onSheet(sheet) {
			firstPieces[i] = plan.add(&w.Lines[i], w.Start, int32(sheet))
		}
	}
	t.sheets.batches = append(t.sheets.batches, rows.batches(
		func(sheet []byte, i int) []byte { return appendClosed(sheet, &w.Lines[i], firstPieces[i]) },
		func(number int, text string) []any {
			return []any{start, int64(number), plan.commitNumber, int64(w.End), text}
		})...)
	t.texts = append(t.texts, textWindow{w, plan})
}

// textWindow is one whose rows have been planned as JSON, and whose adjustments have not.
type textWindow struct {
	*core.Window
	rows *piecePlan
}

// insertAdjustments plans and inserts a few at a time. It returns how many pieces the window has in all.
func (w textWindow) insertAdjustments(ctx context.Context, db *DB, tx *transaction, tenants *directory, onInserted func()) (pieces int, err error) {
	const sheetBytes = 256 << 10
	pieces = len(w.rows.pieces)
	var text []byte
	var number int64 // of the next sheet
	for some, err := range w.Adjustments.Batches(adjustmentsAtOnce) {
		if err != nil {
			return 0, err
		}
		sheets, plan := table{name: "adjustment_sheets"}, &piecePlan{start: w.Start, end: w.End, batch: w.rows.batch, first: pieces}
		for sheet := range tenants.dealAdjustments(some) {
			for i, a := range sheet.own {
				if text = appendClosed(text, a, plan.add(a, some[0].For, schema.NoSheet)); i+1 == len(sheet.own) || len(text) > sheetBytes {
					sheets.add(int64(w.Start), int64(some[0].For), number, w.rows.commitNumber, billtext.EndSheet(text), sheet.first, sheet.last)
					text, number = text[:0], number+1
				}
			}
		}
		if err := db.insert(ctx, tx, &sheets, pieceTable(plan)); err != nil {
			return 0, err
		}
		pieces += len(plan.pieces)
		onInserted()
	}
	return pieces, nil
}

// appendClosed is AppendLine for a row that is committed.
func appendClosed(sheet []byte, row *billing.Line, firstPiece int32) []byte {
	var digits [12]byte
	return billtext.AppendLine(sheet, row, strconv.AppendInt(digits[:0], int64(firstPiece), 10))
}

// insert adds the tables to a transaction. Any pages must have been staged.
func (t *billTables) insert(ctx context.Context, db *DB, tx *transaction) error {
	if err := t.staging.commit(ctx, tx); err != nil {
		return err
	}
	batches, plans, sent := table{name: "line_batches"}, make([]*piecePlan, len(t.texts)), int64(0)
	onInserted := func() {
		if sent++; t.onSent != nil {
			t.onSent(sent)
		}
	}
	for i, w := range t.texts {
		pieces, err := w.insertAdjustments(ctx, db, tx, t.directory, onInserted)
		if err != nil {
			return err
		}
		if plans[i] = w.rows; pieces > 0 {
			batches.add(int64(w.Start), w.rows.commitNumber, w.rows.batch)
		}
	}
	return db.insert(ctx, tx, &t.directory.rows, &t.windows, &t.sheets, &t.adjustments, &t.parts, &t.unresolved, &batches, pieceTable(plans...))
}

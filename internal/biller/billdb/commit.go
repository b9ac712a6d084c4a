package billdb

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// Write is what one transaction adds. Any part may be empty.
type Write struct {
	Windows  []*core.Window // the whole ones are consecutive, from where the last ended; no two have one start
	ClosedAt event.Time
	Due      event.Time // if set, no window that ends later can have been closed before, even by lost commits
	Names    []Named    // of the events of these windows, or of earlier ones
	// Tenants are those that windows will name. Adding them beforehand keeps a window's commit small.
	Tenants    []string
	Pages      []history.Page
	Checkpoint *core.Checkpoint
	// Await, if set, returns once the Streams have stored the pages that the checkpoint needs. The bills are prepared meanwhile.
	Await func(context.Context) error
}

// Write stores all of w or none of it.
func (s *Session) Write(ctx context.Context, w *Write) error {
	next := s.head
	s.directory.begin()
	for _, tenant := range w.Tenants {
		s.directory.sheetOf(tenant)
	}
	bills := billTables{
		windows: table{name: "windows"}, adjustments: table{name: "adjustment_sheets"},
		sheets: sheetTable(), directory: &s.directory, parts: table{name: "parts"}, rowHashes: map[event.Time]int64{},
	}
	// Each window has a number of its own, so that a follower can stop after any.
	for _, window := range w.Windows {
		bills.commitNumber = max(s.nextCommit(), bills.commitNumber+1)
		if window.Closed != nil {
			bills.commitNumber = s.numberOf(window, bills.commitNumber, next.closedThrough)
			bills.addPart(window)
			continue
		}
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
		bills.commitNumber = s.numberOf(window, bills.commitNumber, next.closedThrough)
		bills.add(window, w.ClosedAt)
	}
	next.tenants = s.directory.count()
	next.commitNumber = bills.commitNumber
	if len(w.Windows)+len(w.Names)+len(w.Pages) == 0 && w.Checkpoint == nil && next.tenants == s.tenants {
		return nil
	}
	kept := s.checkpoints
	if w.Checkpoint != nil {
		older := slices.DeleteFunc(slices.Clone(kept), func(c *core.Checkpoint) bool { return c.Through() >= w.Checkpoint.Through() })
		kept = core.Retain(append(older, w.Checkpoint), next.closedThrough)
	}
	lives, levels := s.newLives(w), s.newLevels(w.Windows)
	newRuns, runRows := s.newRuns(w.Names)
	recoveries := s.newRecoveries(w.Windows)
	lastLives, rebased := s.rebases(w)
	staging := s.db.beginStaging(ctx, bills.pieces)
	defer staging.end()
	if s.retrying { // a transaction that waits for the staging may have timed out, or taken a pooler's last session
		if err := staging.wait(); err != nil {
			return err
		}
	}
	if w.Await != nil {
		if err := w.Await(ctx); err != nil {
			return err
		}
	}
	s.retrying, s.untidy = true, bills.rows >= manyRows
	err := s.commit(ctx, next, func(tx *transaction) error {
		if s.untidy {
			if err := s.db.putOffTidying(ctx, tx); err != nil {
				return err
			}
		}
		if rebased {
			if _, err := tx.ExecContext(ctx, "UPDATE biller SET rebased_after = $1", s.commitNumber); err != nil {
				return err
			}
		}
		if w.Due != event.Unset {
			if _, err := tx.ExecContext(ctx, "UPDATE biller SET due_through = $1", int64(w.Due)); err != nil {
				return err
			}
		}
		if err := writeLevels(ctx, tx, levels); err != nil {
			return err
		}
		for slot, life := range lives {
			if err := s.setEarlierAside(ctx, tx, slot, life); err != nil {
				return err
			}
		}
		if err := bills.setFingerprints(ctx, tx); err != nil {
			return err
		}
		err := s.db.insert(ctx, tx, &s.directory.rows, &bills.windows, &bills.sheets, &bills.adjustments, &bills.parts, pageTable(w.Pages), runRows)
		if err == nil {
			err = writeRecoveries(ctx, tx, recoveries)
		}
		if err == nil {
			err = s.db.writeUnresolved(ctx, tx, w.Windows)
		}
		if err == nil && s.byTenant {
			err = recountUnresolved(ctx, tx, w.Windows)
		}
		if err == nil {
			err = s.writeNames(ctx, tx, w.Names)
		}
		if err == nil {
			err = s.writeParts(ctx, tx, w.Windows, next.closedThrough)
		}
		if err == nil {
			err = staging.commit(tx)
		}
		if err != nil || w.Checkpoint == nil {
			return err
		}
		if len(w.Windows) == 0 || w.Checkpoint.Transcript == nil { // or else the close is a quick one
			if err := s.db.joinNames(ctx, tx); err != nil {
				return err
			}
		}
		return s.db.keepCheckpoints(ctx, tx, kept)
	})
	if err != nil {
		return err
	}
	s.retrying = false
	s.directory.finish()
	s.checkpoints, s.lastLives = kept, lastLives
	maps.Copy(s.lives, lives)
	maps.Copy(s.levels, levels)
	maps.Copy(s.recoveries, recoveries)
	s.noteRuns(newRuns)
	for _, window := range w.Windows {
		if window.Closed != nil {
			s.progress = *window.Closed
		}
	}
	for _, page := range w.Pages {
		s.noteFile(page.File)
	}
	return nil
}

func (s *Session) noteFile(file int64) {
	if !slices.Contains(s.files, file) {
		s.files = append(s.files, file)
	}
}

func sheetTable() table {
	return table{name: "sheets", columns: []string{"window_start", "sheet", "commit_number", "window_end", "lines"}}
}

// billTables is the rows of some windows.
type billTables struct {
	windows, sheets, adjustments, parts table
	pieces                              []*piecePlan

	whole     []*core.Window       // one for each row of windows
	rowHashes map[event.Time]int64 // the hashRows of the new rows, by window

	rows int // by their windows' Weight

	directory    *directory
	commitNumber int64
}

func (t *billTables) add(w *core.Window, closedAt event.Time) {
	start, sum := int64(w.Start), w.Tally()
	columns := []any{start, int64(w.End), int64(sum.Events), int64(sum.Moved), sum.Digest.String(), jsonText(append([]Loss{}, w.Losses...)), int64(closedAt),
		w.Lapsed, w.Ignored, w.Unsized, int64(len(w.Unresolved)) + w.Early.Unresolved, int64(len(w.Adjustments)) + w.Early.Adjustments, jsonText(w.Tallies),
		jsonText(append([]Drop{}, w.Drops...)), nil} // setFingerprints replaces the nil
	t.windows.add(append(columns, cutoffValues(w)...)...)
	t.whole = append(t.whole, w)
	t.rowHashes[w.Start] += hashRows(w.Lines)
	t.addRows(w)
}

func (t *billTables) addPart(w *core.Window) {
	if len(w.Lines) > 0 {
		hash := hashRows(w.Lines)
		t.rowHashes[w.Start] += hash
		t.parts.add(int64(w.Start), t.commitNumber, int64(w.Events()), hash)
	}
	t.addRows(w)
}

func (t *billTables) addRows(w *core.Window) {
	t.rows += w.Weight()
	start := int64(w.Start)
	plan := &piecePlan{start: w.Start, end: w.End, commitNumber: t.commitNumber, batch: rand.Int64()}
	rows := t.directory.deal(len(w.Lines), func(i int) string { return w.Lines[i].Tenant })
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
	const sheetBytes = 256 << 10
	var text []byte
	for i := range w.Adjustments {
		a := &w.Adjustments[i]
		text = appendClosed(text, &a.Line, plan.add(&a.Line, a.For, noSheet))
		if i+1 == len(w.Adjustments) || w.Adjustments[i+1].For != a.For || len(text) > sheetBytes {
			t.adjustments.add(start, int64(a.For), int64(i), t.commitNumber, billtext.EndSheet(text))
			text = text[:0]
		}
	}
	if plan.lines > 0 {
		t.pieces = append(t.pieces, plan)
	}
}

// appendClosed is appendLine for a row that is committed.
func appendClosed(sheet []byte, row *billing.Line, firstPiece int32) []byte {
	var digits [12]byte
	return billtext.AppendLine(sheet, row, strconv.AppendInt(digits[:0], int64(firstPiece), 10))
}

// recountUnresolved gives each whole window the count of its entries. A part that is billed again after a
// restart may find fewer than it wrote, so the biller's own count of the earlier parts' entries can be short.
func recountUnresolved(ctx context.Context, tx *transaction, windows []*core.Window) error {
	const recount = `UPDATE windows SET unresolved = (SELECT count(*) FROM unresolved WHERE unresolved.window_start = windows.window_start)
		WHERE window_start >= $1 AND window_start <= $2`
	if len(windows) == 0 {
		return nil
	}
	byStart := func(a, b *core.Window) int { return cmp.Compare(a.Start, b.Start) }
	_, err := tx.ExecContext(ctx, recount, int64(slices.MinFunc(windows, byStart).Start), int64(slices.MaxFunc(windows, byStart).Start))
	return err
}

// writeUnresolved numbers each window's entries on from those of its earlier parts.
func (db *DB) writeUnresolved(ctx context.Context, tx *transaction, windows []*core.Window) error {
	rows := table{name: "unresolved"}
	for _, w := range windows {
		if len(w.Unresolved) == 0 || w.LeftOut {
			continue
		}
		var next int64
		if err := tx.QueryRowContext(ctx, "SELECT coalesce(max(number) + 1, 0) FROM unresolved WHERE window_start = $1", int64(w.Start)).Scan(&next); err != nil {
			return err
		}
		for i, u := range w.Unresolved {
			rows.add(int64(w.Start), next+int64(i), int64(u.For), string(u.Reason), billtext.Escape(u.Tenant), billtext.Escape(u.Sandbox), u.Cell, u.Detail)
		}
	}
	return db.insert(ctx, tx, &rows)
}

// keepCheckpoints adds the last of some checkpoints, and deletes all but those.
func (db *DB) keepCheckpoints(ctx context.Context, tx *transaction, kept []*core.Checkpoint) error {
	last := kept[len(kept)-1]
	if err := tx.deleteFrom(ctx, "checkpoints", "as_of <> $1 OR as_of = $2", int64(kept[0].Through()), int64(last.Through())); err != nil {
		return err
	}
	checkpoints := table{name: "checkpoints"}
	checkpoints.add(int64(last.Through()), sealedJSON(last))
	if err := db.insert(ctx, tx, &checkpoints); err != nil {
		return err
	}
	return tx.put(ctx, "resumes", "cursors = $2 WHERE since = $1", int64(last.Through()), jsonText(last.Cursors))
}

// Spare keeps some files out of the Garbage, as a standby needs them. It replaces the last list.
func (s *Session) Spare(files []int64) { s.spared = files }

// Garbage lists the files that no checkpoint needs, or ever will.
func (s *Session) Garbage() (files []int64) {
	for _, file := range s.streams.takeFiles() {
		s.noteFile(file)
	}
	if len(s.checkpoints) == 0 {
		return nil
	}
	last := s.checkpoints[len(s.checkpoints)-1]
	for _, file := range s.files {
		needed := slices.ContainsFunc(s.checkpoints, func(c *core.Checkpoint) bool { return slices.Contains(c.Files(), file) })
		if !needed && file < last.File && file != last.Merging && !slices.Contains(s.spared, file) {
			files = append(files, file)
		}
	}
	return files
}

// Sweep deletes some of the Garbage, in a transaction that is short enough not to hold up a window.
func (s *Session) Sweep(ctx context.Context) error { return s.sweepFor(ctx, 50*time.Millisecond) }

// sweepFor makes at least one statement, and more until it has taken so long.
func (s *Session) sweepFor(ctx context.Context, long time.Duration) error {
	const pagesPerStatement = 32
	const lastPages = "file = $1 AND last IN (SELECT last FROM pages WHERE file = $1 ORDER BY last DESC LIMIT $2)"
	garbage, gone := s.Garbage(), 0
	err := s.commit(ctx, s.head, func(tx *transaction) error {
		for began, more := time.Now(), true; gone < len(garbage) && more; more = time.Since(began) < long {
			deleted, err := affected(tx.ExecContext(ctx, "DELETE FROM pages WHERE "+lastPages, garbage[gone], pagesPerStatement))
			if err != nil {
				return err
			}
			if tx.count("pages", -deleted); deleted < pagesPerStatement {
				gone++
			}
		}
		return nil
	})
	if err == nil {
		s.files = slices.DeleteFunc(s.files, func(file int64) bool { return slices.Contains(garbage[:gone], file) })
	}
	return err
}

package billdb

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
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
	// OnStaging, if set, is told how many pages of the bills this try has sent so far. Calls may overlap.
	OnStaging func(pages int64)
	// Staged is set by Write, to when the bills were prepared.
	Staged time.Time
}

// Write stores all of w or none of it.
func (s *Session) Write(ctx context.Context, w *Write) error {
	next := s.head
	s.directory.begin()
	for _, tenant := range w.Tenants {
		s.directory.sheetOf(tenant)
	}
	bills := s.newBills(w, &next)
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
	if !bills.staging.takeOver(s.staged) {
		if err := bills.staging.write(ctx); err != nil {
			bills.staging.drop(ctx)
			return err
		}
	}
	s.staged = bills.staging
	if w.Staged = time.Now(); w.Await != nil {
		if err := w.Await(ctx); err != nil {
			return err
		}
	}
	s.untidy = bills.rows >= manyRows
	err := s.commit(ctx, next, func(tx *transaction) error {
		if s.untidy {
			if err := s.db.putOffTidying(ctx, tx); err != nil {
				return err
			}
		}
		if rebased {
			if err := tx.send(ctx, "UPDATE biller SET rebased_after = $1", s.commitNumber); err != nil {
				return err
			}
		}
		if w.Due != event.Unset {
			if err := tx.send(ctx, "UPDATE biller SET due_through = $1", int64(w.Due)); err != nil {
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
		err := bills.insert(ctx, s.db, tx)
		if err == nil {
			err = s.db.insert(ctx, tx, pageTable(w.Pages), runRows)
		}
		if err == nil {
			err = writeRecoveries(ctx, tx, recoveries)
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
	if errors.Is(err, errUnstaged) {
		bills.staging.drop(ctx)
		s.staged = nil
	}
	if err != nil {
		return err
	}
	s.open, s.staged = bills.open, nil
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

// recountUnresolved gives each whole window the count of its entries. A part that is billed again after a
// restart may find fewer than it wrote, so the biller's own count of the earlier parts' entries can be short.
func recountUnresolved(ctx context.Context, tx *transaction, windows []*core.Window) error {
	const recount = `UPDATE windows SET unresolved = (SELECT count(*) FROM unresolved WHERE unresolved.window_start = windows.window_start)
		WHERE window_start >= $1 AND window_start <= $2`
	if len(windows) == 0 {
		return nil
	}
	byStart := func(a, b *core.Window) int { return cmp.Compare(a.Start, b.Start) }
	return tx.send(ctx, recount, int64(slices.MinFunc(windows, byStart).Start), int64(slices.MaxFunc(windows, byStart).Start))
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
		if !needed && file < last.File && file != last.Merging && !slices.Contains(s.spared, file) && time.Since(s.unswept[file]) > binPatience {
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
	if s.streams == nil { // which have the bins
		return s.Touch(ctx)
	}
	garbage := s.Garbage()
	var gone, held []int64
	err := s.commit(ctx, s.head, func(tx *transaction) error {
		for began, more := time.Now(), true; len(garbage) > 0 && more; more = time.Since(began) < long {
			file := garbage[0]
			deleted, err := affected(tx.ExecContext(ctx, "DELETE FROM pages WHERE "+lastPages, file, pagesPerStatement))
			if err != nil {
				return err
			}
			if tx.count("pages", -deleted); deleted == pagesPerStatement {
				continue
			}
			emptied, err := s.streams.emptyBins(ctx, tx, file)
			if err != nil {
				return err
			}
			if garbage = garbage[1:]; emptied {
				gone = append(gone, file)
			} else {
				held = append(held, file)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.streams.free(gone)
	s.files = slices.DeleteFunc(s.files, func(file int64) bool { return slices.Contains(gone, file) })
	maps.DeleteFunc(s.unswept, func(file int64, _ time.Time) bool { return slices.Contains(gone, file) })
	for _, file := range held {
		s.unswept[file] = time.Now()
	}
	return nil
}

package billdb

import (
	"context"
	"database/sql"
	"iter"
	"math"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/migrate"
)

// Format 2 has the lasting tables, sheets that hold any tenants, `provisional` in the same form, and
// the state in `shards` and `archive`. Its last row of `resumes` says where that state goes on from.
const releasedVersion = 2

// A row that was closed in format 2 has the end of its window for a commit_number, before the upgrade and after
// it, so that it can be followed while release 0.1 still runs. If release 0.2 upgraded it, it has releasedCommit.
const releasedCommit = 1

// upgradeTo6 gives a database of format 2 to 5 the tables of format 6.
func (db *DB) upgradeTo6(ctx context.Context, tx *transaction, version int) error {
	if version == releasedVersion {
		if err := db.upgradeFrom2(ctx, tx); err != nil {
			return err
		}
	}
	if version < followVersion {
		if err := db.upgradeFrom3(ctx, tx); err != nil {
			return err
		}
	}
	if err := db.upgradeFrom4(ctx, tx, version >= levelsVersion); err != nil {
		return err
	}
	if err := doubtDropped(ctx, tx); err != nil {
		return err
	}
	return tx.beginCounts(ctx)
}

// upgradeFrom4 adds the tables and views of format 6 to format 4 or 5.
func (db *DB) upgradeFrom4(ctx context.Context, tx *transaction, isFormat5 bool) error {
	if _, _, err := check(ctx, tx); err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, rebase+", version = $1, writer = $2", schemaVersion, newWriter()); err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, schema.Since5()); err != nil {
		return err
	}
	if isFormat5 {
		return db.checkLastLines(ctx, tx)
	}
	_, err := tx.ExecContext(ctx, db.schema.Since4())
	return err
}

// doubtDropped gives a database that began after retention the doubts that this release would have begun it with.
// Its cells' levels at that time were not kept. They were 1 if they still are, or if release 0.3 or earlier closed the first window.
func doubtDropped(ctx context.Context, tx *transaction) error {
	const wasAtFirstLevel = `SELECT EXISTS (SELECT 1 FROM windows WHERE window_start = $1 AND (fingerprint IS NULL OR NOT EXISTS (SELECT 1 FROM cell_levels)))`
	h, checkpoints, err := check(ctx, tx)
	if err != nil || len(checkpoints) == 0 || !checkpoints[0].Truncated {
		return err
	}
	var atFirstLevel bool
	err = tx.QueryRowContext(ctx, wasAtFirstLevel, int64(h.firstWindow)).Scan(&atFirstLevel)
	for i := 0; i < len(checkpoints) && err == nil; i++ {
		c := checkpoints[i]
		c.SetsDropped, c.Disputes = !atFirstLevel, append(c.Disputes, billing.LeasesDropped(max(h.firstWindow, c.Since)))
		err = rewriteCheckpoint(ctx, tx, c)
	}
	return err
}

// upgradeFrom3 turns format 3 into format 4.
func (db *DB) upgradeFrom3(ctx context.Context, tx *transaction) error {
	if _, _, err := check(ctx, tx); err != nil {
		return err
	}
	_, err := tx.ExecContext(ctx, db.schema.Since3(releasedCommit)+"; "+rebase)
	return err
}

// upgradeFrom2 turns format 2 into format 3.
func (db *DB) upgradeFrom2(ctx context.Context, tx *transaction) error {
	if err := checkReleased(ctx, tx); err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, db.schema.BeginSince2()); err != nil {
		return err
	}
	var pin Pin
	var closedThrough event.Time
	if err := tx.QueryRowContext(ctx, "SELECT pin, closed_through FROM biller").Scan(asJSON{&pin}, &closedThrough); err != nil {
		return err
	}
	if closedThrough != event.Unset {
		if err := db.upgradeState(ctx, tx, pin, closedThrough); err != nil {
			return err
		}
		if err := db.upgradeSheets(ctx, tx, pin); err != nil {
			return err
		}
	}
	_, err := tx.ExecContext(ctx, schema.EndSince2(len(pin.Cells)))
	return err
}

func checkReleased(ctx context.Context, q querier) error {
	var end, closedThrough event.Time
	err := q.QueryRowContext(ctx, "SELECT coalesce((SELECT window_end FROM windows ORDER BY window_start DESC LIMIT 1), 0), closed_through FROM biller").
		Scan(&end, &closedThrough)
	if err == nil && end != event.Unset && end != closedThrough {
		return contradiction("table `windows` ends at %v, and table `biller` says %v", end, closedThrough)
	}
	return err
}

func (db *DB) upgradeState(ctx context.Context, tx *transaction, pin Pin, closedThrough event.Time) error {
	const memory = 256 << 20
	resume, err := resumeBy(ctx, tx, event.MaxTime)
	if err != nil {
		return err
	}
	if len(resume.Cursors) != len(pin.Cells) {
		return contradiction("table `resumes` has no cursors")
	}
	book := billing.New(billing.Options{Cells: len(pin.Cells), Window: pin.Window(), MaxBytes: memory, Pages: pageStore{ctx, db, tx}}, 1)
	states := blobs(ctx, tx, "SELECT shard, 0, state FROM shards WHERE (shard, 0) > ($1, $2) ORDER BY shard LIMIT 16")
	parcels := blobs(ctx, tx, "SELECT node, number, parcel FROM archive WHERE (node, number) > ($1, $2) ORDER BY node, number LIMIT 256")
	if err := migrate.FromFormat2(book, resume.From, closedThrough, states, parcels); err != nil {
		return err
	}
	checkpoint := &core.Checkpoint{Cursors: resume.Cursors, Tallies: make([]event.Tally, len(pin.Cells))}
	for _, cursor := range resume.Cursors {
		checkpoint.Lives = append(checkpoint.Lives, cursor.Life)
	}
	if checkpoint.State, _, err = book.Save(); err != nil {
		return err
	}
	return db.keepCheckpoints(ctx, tx, []*core.Checkpoint{checkpoint})
}

// blobs yields the third column of a query, which returns some of the rows after a pair of numbers.
func blobs(ctx context.Context, q querier, query string) iter.Seq2[[]byte, error] {
	after := [2]int64{math.MinInt32, 0}
	return batches(func() ([][]byte, error) {
		return all(ctx, q, query, []any{after[0], after[1]}, func(rows *sql.Rows) (blob []byte, err error) {
			err = rows.Scan(&after[0], &after[1], &blob)
			return blob, err
		})
	})
}

// upgradeSheets deals every row to its tenant's sheet.
func (db *DB) upgradeSheets(ctx context.Context, tx *transaction, pin Pin) error {
	var d directory
	if err := d.load(ctx, tx, db.tenantsPerSheet(pin.Window())); err != nil {
		return err
	}
	d.begin()
	read := func(work func(querier) error) error { return work(tx) }
	for old, err := range (sheetQuery{dialect: db.dialect, format: releasedVersion, table: "released_sheets", other: "window_end"}).sheets(ctx, read, event.Unset, event.Unset) {
		for i := 0; i < len(old.rows) && err == nil; i++ {
			err = old.rows[i].line().EscapeMeters()
		}
		if err != nil {
			return err
		}
		sheets := table{name: "sheets", columns: []string{"window_start", "sheet", "commit_number", "window_end", "lines"}}
		sheets.batches = d.deal(len(old.rows), func(i int) string { return old.rows[i].tenant }).batches(
			func(sheet []byte, i int) []byte { return old.rows[i].line().Append(billtext.BeginLine(sheet)) },
			func(number int, text string) []any {
				return []any{int64(old.start), int64(number), int64(old.other), int64(old.other), text}
			})
		if err := db.insert(ctx, tx, &d.rows, &sheets); err != nil {
			return err
		}
		d.finish()
	}
	return nil
}

package billdb

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"
)

// Table row_counts says how many rows each of the other tables has, and changes in the same transactions. So a restore
// that lacks a table, or any of its rows, shows. Provisional rows and the roster are not counted, as they come back by themselves.
var (
	billedTables = []string{
		"windows", "tenants", "sheets", "adjustment_sheets", "unresolved", "line_batches", "line_pieces",
		"closed_tenants", "parts", "part_losses", "cell_levels", "checkpoints",
	}
	// countedTables adds those that a reader of bills does not need, and so may have no right to read.
	countedTables = append([]string{"pages", "resumes", "names", "part_names", "earlier_names", "run_hosts", "cell_recoveries"}, billedTables...)
	// allCounted adds those of format 7.
	allCounted = append([]string{"tails", "lost_hosts", "dropped_hosts"}, countedTables...)
)

// counted returns the tables that the database's format counts.
func (db *DB) counted() []string {
	if db.precedes(witnessedVersion) {
		return countedTables
	}
	return allCounted
}

func rowCountsTable() string {
	return "CREATE TABLE row_counts (name TEXT PRIMARY KEY, total BIGINT NOT NULL DEFAULT 0); " +
		"INSERT INTO row_counts (name) VALUES ('" + strings.Join(countedTables, "'), ('") + "')"
}

// count notes that a table has gained so many rows.
func (tx *transaction) count(table string, rows int64) {
	if tx.gained == nil {
		tx.gained = map[string]int64{}
	}
	tx.gained[table] += rows
}

// deleteFrom deletes a table's rows that meet a condition, and returns how many did.
func (tx *transaction) deleteFrom(ctx context.Context, table, condition string, args ...any) (int64, error) {
	deleted, err := affected(tx.ExecContext(ctx, "DELETE FROM "+table+" WHERE "+condition, args...))
	tx.count(table, -deleted)
	return deleted, err
}

// put adds a row. If its key is taken, it makes an update instead, whose parameters are the same values.
func (tx *transaction) put(ctx context.Context, table, update string, values ...any) error {
	added, err := affected(tx.ExecContext(ctx, "INSERT INTO "+table+" VALUES "+postgres.tuples(1, len(values))+" ON CONFLICT DO NOTHING", values...))
	if tx.count(table, added); err == nil && added == 0 {
		_, err = tx.ExecContext(ctx, "UPDATE "+table+" SET "+update, values...)
	}
	return err
}

func affected(result sql.Result, err error) (int64, error) {
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// writeCounts must come last in a transaction.
func (tx *transaction) writeCounts(ctx context.Context) error {
	var cases []string
	var gains []any
	for _, table := range allCounted {
		if tx.gained[table] != 0 {
			gains = append(gains, tx.gained[table])
			cases = append(cases, fmt.Sprintf("WHEN '%s' THEN CAST($%d AS BIGINT)", table, len(gains)))
		}
	}
	if len(gains) == 0 {
		return nil
	}
	gain := "CASE name " + strings.Join(cases, " ") + " END"
	_, err := tx.ExecContext(ctx, "UPDATE row_counts SET total = total + "+gain+" WHERE "+gain+" <> 0", gains...)
	return err
}

// countOf is an expression for the rows of whichever of some tables the column `name` says.
func countOf(tables []string) string {
	expression := "CASE name"
	for _, table := range tables {
		counted := table
		if table == "line_pieces" { // others may have been staged for a commit that never came
			counted += " JOIN line_batches USING (window_start, batch)"
		}
		expression += fmt.Sprintf(" WHEN '%s' THEN (SELECT count(*) FROM %s)", table, counted)
	}
	return expression + " END"
}

// beginCounts takes the tables as they are.
func (tx *transaction) beginCounts(ctx context.Context) error {
	clear(tx.gained)
	_, err := tx.ExecContext(ctx, "UPDATE row_counts SET total = "+countOf(countedTables))
	return err
}

// checkCounts refuses a database in which one of some tables lacks rows.
func checkCounts(ctx context.Context, q querier, format int, tables []string) error {
	if format < transcriptVersion {
		return nil
	}
	names, err := all(ctx, q, "SELECT name, total, coalesce("+countOf(tables)+", total) FROM row_counts", nil, func(rows *sql.Rows) (name string, err error) {
		var written, found int64
		if err = rows.Scan(&name, &written, &found); err == nil && found < written {
			err = contradiction("table `%s` has only %d of its %d rows", name, found, written)
		}
		return name, err
	})
	if i := slices.IndexFunc(tables, func(table string) bool { return !slices.Contains(names, table) }); err == nil && i >= 0 {
		return contradiction("table `row_counts` lacks its row for table `%s`", tables[i])
	}
	if err != nil || !slices.Contains(names, progressSum) {
		return err
	}
	return checkProgress(ctx, q)
}

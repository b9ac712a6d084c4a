package billdb

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
)

// Table row_counts says how many rows each of the other tables has, and changes in the same transactions. So a restore
// that lacks a table, or any of its rows, shows. Provisional rows, subtotals and the roster are not counted, as they come back by themselves.

// allCounted adds the tables of format 7.
var allCounted = append([]string{"tails", "lost_hosts", "dropped_hosts", "page_streams", "bill_pages"}, schema.Counted...)

// counted returns the tables that the database's format counts.
func (db *DB) counted() []string {
	if db.precedes(witnessedVersion) {
		return schema.Counted
	}
	return slices.DeleteFunc(slices.Clone(allCounted), func(table string) bool { return table == "bill_pages" && db.dialect == sqlite })
}

// billed returns the tables that a reader of bills needs, in some format.
func (d *dialect) billed(format int) []string {
	if d.hasPages(format) {
		return append([]string{"bill_pages"}, schema.Billed...)
	}
	return schema.Billed
}

// count notes that a table has gained so many rows.
func (tx *transaction) count(table string, rows int64) {
	if tx.gained == nil {
		tx.gained = map[string]int64{}
	}
	tx.gained[table] += rows
}

// deleteFrom deletes a table's rows that meet a condition.
func (tx *transaction) deleteFrom(ctx context.Context, table, condition string, args ...any) error {
	return tx.run(ctx, statement{query: "DELETE FROM " + table + " WHERE " + condition, args: args, table: table, each: -1})
}

// put adds a row. If its key is taken, it makes an update instead, whose parameters are the same values.
func (tx *transaction) put(ctx context.Context, table, update string, values ...any) error {
	if err := tx.send(ctx, "UPDATE "+table+" SET "+update, values...); err != nil {
		return err
	}
	insert := "INSERT INTO " + table + " VALUES " + postgres.tuples(1, len(values)) + " ON CONFLICT DO NOTHING"
	return tx.run(ctx, statement{query: insert, args: values, table: table, each: 1})
}

func affected(result sql.Result, err error) (int64, error) {
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// writeCounts must come last in a transaction.
func (tx *transaction) writeCounts(ctx context.Context) error {
	if slices.ContainsFunc(tx.waiting, func(s statement) bool { return s.table != "" }) {
		if err := tx.flush(ctx); err != nil {
			return err
		}
	}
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
	return tx.send(ctx, "UPDATE row_counts SET total = total + "+gain+" WHERE "+gain+" <> 0", gains...)
}

// countOf is an expression for the rows of whichever of some tables the column `name` says.
func countOf(tables []string) string {
	expression := "CASE name"
	for _, table := range tables {
		counted := table
		if table == "line_pieces" || table == "bill_pages" { // others may have been staged for a commit that never came
			counted += " JOIN line_batches USING (window_start, batch)"
		}
		expression += fmt.Sprintf(" WHEN '%s' THEN (SELECT count(*) FROM %s)", table, counted)
	}
	return expression + " END"
}

// beginCounts takes the tables as they are.
func (tx *transaction) beginCounts(ctx context.Context) error {
	_, err := tx.ExecContext(ctx, "UPDATE row_counts SET total = "+countOf(schema.Counted))
	clear(tx.gained)
	return err
}

// checkCounts refuses a database in which one of some tables lacks rows.
func checkCounts(ctx context.Context, q querier, format int, tables []string) error {
	if format < transcriptVersion {
		return nil
	}
	total := "total"
	if slices.Contains(tables, "page_streams") {
		counted := "sent - passing"
		if format < abridgedVersion {
			counted = "sent"
		}
		total = "CAST(total + CASE name WHEN 'pages' THEN (SELECT coalesce(sum(" + counted + "), 0) FROM page_streams) ELSE 0 END AS BIGINT)"
	}
	names, err := all(ctx, q, "SELECT name, "+total+", coalesce("+countOf(tables)+", total) FROM row_counts", nil, func(rows *sql.Rows) (name string, err error) {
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

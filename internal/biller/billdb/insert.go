package billdb

import (
	"context"
	"database/sql"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// table is rows to insert, each as its values.
type table struct {
	name       string
	rows       [][]any
	onConflict string
	// staged says that the rows are written apart from a commit. PostgreSQL gets them as a stream, and table row_counts leaves them out.
	staged bool
	// columns are given for a table that can be large, so that PostgreSQL gets it as a stream.
	columns []string
	// paged says that the rows are sheets of pages, which have only numbers and an empty text.
	paged bool
	// batches make further rows, of which there may be too many to hold at once. None is empty.
	batches []func() ([][]any, error)
}

// isLarge reports whether the table is worth the two round trips of a stream.
func (t *table) isLarge() bool {
	const fewRows, fewBytes = 2048, 64 << 10
	bytes := 0
	for _, row := range t.rows[:min(len(t.rows), fewRows)] {
		bytes += sizeOfLast(row)
	}
	return t.columns != nil && (t.staged || len(t.batches) > 0 || len(t.rows) > fewRows || bytes > fewBytes)
}

// sizeOfLast returns the length of a row's last value, which is the only one that may be large.
func sizeOfLast(row []any) int {
	switch last := row[len(row)-1].(type) {
	case []byte:
		return len(last)
	case string:
		return len(last)
	}
	return 0
}

// counted returns the row of table row_counts that counts the rows, if any does.
func (t *table) counted() string {
	if t.staged {
		return ""
	}
	return t.name
}

func (t *table) add(values ...any) { t.rows = append(t.rows, values) }

// each yields the table's rows, a batch at a time. It makes the next batch while the caller has one.
func (t *table) each(yield func([][]any, error) bool) {
	rows := t.rows
	for _, batch := range t.batches {
		var next [][]any
		var err error
		var making sync.WaitGroup
		making.Go(func() { next, err = batch() })
		more := len(rows) == 0 || yield(rows, nil)
		making.Wait()
		if !more {
			return
		}
		if err != nil {
			yield(nil, err)
			return
		}
		rows = next
	}
	yield(rows, nil)
}

// insert writes tables in few statements, since each costs a round trip.
func (db *DB) insert(ctx context.Context, tx *transaction, tables ...*table) (err error) {
	for _, t := range tables {
		switch {
		case len(t.rows)+len(t.batches) == 0:
		case db.dialect == postgres && t.isLarge():
			err = copyIn(ctx, tx, t)
		case t.paged:
			err = insertPaged(ctx, tx, t)
		default:
			err = db.insertValues(ctx, tx, t)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// insertPaged gives PostgreSQL an array for each column. Thousands of rows of parameters would take it longer to plan than to insert.
func insertPaged(ctx context.Context, tx *transaction, t *table) error {
	var columns []string
	var arrays []any
	for column, first := range t.rows[0] {
		if first == "" {
			columns = append(columns, "''")
			continue
		}
		var text []byte
		for _, row := range t.rows {
			text = strconv.AppendInt(append(text, ','), row[column].(int64), 10)
		}
		arrays = append(arrays, "{"+string(text[1:])+"}")
		columns = append(columns, "unnest(CAST($"+strconv.Itoa(len(arrays))+" AS BIGINT[]))")
	}
	return tx.run(ctx, statement{query: "INSERT INTO " + t.name + " SELECT " + strings.Join(columns, ", "), args: arrays, table: t.name, each: 1})
}

func (db *DB) insertValues(ctx context.Context, tx *transaction, t *table) error {
	var prepared *sql.Stmt // in SQLite, for so many rows
	preparedRows := 0
	for rest, err := range t.each {
		for err == nil && len(rest) > 0 {
			rows := db.rowsFor(rest)
			insert := func() string {
				return db.insertInto + t.name + " VALUES " + db.tuples(rows, len(rest[0])) + t.onConflict
			}
			values := slices.Concat(rest[:rows]...)
			if tx.plain == nil {
				err = tx.run(ctx, statement{query: insert(), args: values, table: t.counted(), each: 1})
				rest = rest[rows:]
				continue
			}
			if rows != preparedRows {
				if prepared, err = tx.plain.PrepareContext(ctx, insert()); err != nil { // closed with tx
					return err
				}
			}
			var added int64
			added, err = affected(prepared.ExecContext(ctx, values...))
			tx.count(t.counted(), added)
			rest, preparedRows = rest[rows:], rows
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rowsFor returns how many of some rows go in the next statement.
func (d *dialect) rowsFor(rows [][]any) (n int) {
	const bytesPerQuery, mostParameters = 8 << 20, 1<<16 - 1
	for size := 0; n < min(len(rows), d.rowsPerQuery, mostParameters/len(rows[0])) && size < bytesPerQuery; n++ {
		size += sizeOfLast(rows[n])
	}
	return n
}

// tuples returns parameters in the form (a,b),(c,d).
func (d *dialect) tuples(rows, columns int) string {
	var text strings.Builder
	for i := range rows * columns {
		switch {
		case i == 0:
			text.WriteString("(")
		case i%columns == 0:
			text.WriteString("),(")
		default:
			text.WriteString(",")
		}
		if d.numbered {
			text.WriteString("$" + strconv.Itoa(i+1))
		} else {
			text.WriteString("?")
		}
	}
	return text.String() + ")"
}

// jsonText encodes a value of a type that always can be.
func jsonText(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return string(text)
}

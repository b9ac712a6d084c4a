package billdb

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"
	"sync"
)

// table is rows to insert, each as its values.
type table struct {
	name       string
	rows       [][]any
	onConflict string
	// columns are given for a table that can be large, so that PostgreSQL gets it as a stream.
	columns []string
	// batches make further rows, of which there may be too many to hold at once. None is empty.
	batches []func() ([][]any, error)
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
		case db.dialect == postgres && t.columns != nil:
			err = copyIn(ctx, tx, t)
		default:
			err = db.insertValues(ctx, tx, t)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (db *DB) insertValues(ctx context.Context, tx *transaction, t *table) error {
	var exec execution
	var values []any
	prepared := 0
	for rest, err := range t.each {
		if err != nil {
			return err
		}
		for len(rest) > 0 {
			rows := db.rowsFor(rest)
			if rows != prepared {
				prepared = rows
				exec, err = db.statement(ctx, tx, db.insertInto+t.name+" VALUES "+db.tuples(rows, len(rest[0]))+t.onConflict)
			}
			if err != nil {
				return err
			}
			values = values[:0]
			for _, row := range rest[:rows] {
				values = append(values, row...)
			}
			added, err := affected(exec(ctx, values...))
			if err != nil {
				return err
			}
			tx.count(t.name, added)
			rest = rest[rows:]
		}
	}
	return nil
}

// rowsFor returns how many of some rows go in the next statement. A row's last value may be large.
func (d *dialect) rowsFor(rows [][]any) (n int) {
	const bytesPerQuery, mostParameters = 8 << 20, 1<<16 - 1
	for size := 0; n < min(len(rows), d.rowsPerQuery, mostParameters/len(rows[0])) && size < bytesPerQuery; n++ {
		switch last := rows[n][len(rows[n])-1].(type) {
		case []byte:
			size += len(last)
		case string:
			size += len(last)
		}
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

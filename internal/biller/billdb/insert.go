package billdb

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"
)

// table is rows to insert, each as its values.
type table struct {
	name       string
	rows       [][]any
	onConflict string
	// columns are given for a table that can be large, so that PostgreSQL gets it as a stream.
	columns []string
}

func (t *table) add(values ...any) { t.rows = append(t.rows, values) }

// insert writes tables in few statements, since each costs a round trip.
func (db *DB) insert(ctx context.Context, tx *transaction, tables ...*table) error {
	for _, t := range tables {
		if db.dialect == postgres && t.columns != nil && len(t.rows) > 0 {
			if err := copyIn(ctx, tx, t); err != nil {
				return err
			}
			continue
		}
		var exec execution
		var values []any
		for rest, prepared := t.rows, 0; len(rest) > 0; {
			var err error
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
			if _, err := exec(ctx, values...); err != nil {
				return err
			}
			rest = rest[rows:]
		}
	}
	return nil
}

// rowsFor returns how many of some rows go in the next statement. A row's last value may be large.
func (d *dialect) rowsFor(rows [][]any) (n int) {
	const bytesPerQuery = 8 << 20
	for size := 0; n < min(len(rows), d.rowsPerQuery) && size < bytesPerQuery; n++ {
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

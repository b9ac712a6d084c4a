package billdb

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// Resume says where a biller goes on from.
type Resume struct {
	From    event.Time    // as in billing.Saved
	Cursors []cell.Cursor // for each pinned cell; no earlier event has a time of From or later
}

// State is what the last commit left. All of it is zero before the first.
type State struct {
	ClosedThrough event.Time
	Billed        bool // whether it has a window, and has not only left some out
	Resume
	Shards map[int][]byte
}

// Load reads the state to resume from.
func (db *DB) Load(ctx context.Context) (State, error) {
	s := State{Shards: map[int][]byte{}}
	err := db.transact(ctx, snapshot, func(tx *sql.Tx) error {
		err := tx.QueryRowContext(ctx, "SELECT closed_through, EXISTS (SELECT 1 FROM windows) FROM biller").Scan(&s.ClosedThrough, &s.Billed)
		if err == nil {
			s.Resume, err = resumeBy(ctx, tx, event.MaxTime)
		}
		if err != nil {
			return err
		}
		return collect(ctx, tx, "SELECT shard, state FROM shards", nil, s.Shards)
	})
	return s, err
}

// ResumeBy returns the last Resume ever committed whose From is t or earlier. It is zero if there is none.
func (db *DB) ResumeBy(ctx context.Context, t event.Time) (Resume, error) {
	return resumeBy(ctx, db.sql, t)
}

func resumeBy(ctx context.Context, q querier, t event.Time) (r Resume, err error) {
	err = q.QueryRowContext(ctx, "SELECT since, cursors FROM resumes WHERE since <= $1 ORDER BY since DESC LIMIT 1", int64(t)).
		Scan(&r.From, asJSON{&r.Cursors})
	if errors.Is(err, sql.ErrNoRows) {
		return r, nil
	}
	return r, err
}

// collect adds a query's keys and states to a map.
func collect[K comparable](ctx context.Context, q querier, query string, args []any, into map[K][]byte) error {
	type pair struct {
		key   K
		state []byte
	}
	for p, err := range each(ctx, q, query, args, func(rows *sql.Rows) (p pair, err error) {
		err = rows.Scan(&p.key, &p.state)
		return p, err
	}) {
		if err != nil {
			return err
		}
		into[p.key] = p.state
	}
	return nil
}

// Closing is consecutive windows, which may be none, and the state after the last.
type Closing struct {
	After   event.Time // the State.ClosedThrough that it follows
	Through event.Time // the new one, if it leaves out windows and has none
	Windows []Window
	Rows    []billing.Row
	Saved   billing.Saved
	Cursors []cell.Cursor // as in Resume, for Saved.From
}

// ErrOvertaken says that another biller has closed the windows.
var ErrOvertaken = errors.New("another biller closed the window first")

// Commit stores all of c or none of it.
func (db *DB) Commit(ctx context.Context, c Closing) error {
	through := max(c.After, c.Through)
	if len(c.Windows) > 0 {
		through = c.Windows[len(c.Windows)-1].End
	}
	tables := []table{c.windows(), sheets("sheets", c.Rows), c.resume(), c.shards()}
	return db.transact(ctx, nil, func(tx *sql.Tx) error {
		result, err := tx.ExecContext(ctx, "UPDATE biller SET closed_through = $1 WHERE closed_through = $2",
			int64(through), int64(c.After))
		if err != nil {
			return err
		}
		if changed, err := result.RowsAffected(); err != nil {
			return err
		} else if changed != 1 {
			return ErrOvertaken
		}
		for _, t := range tables {
			if err := db.insert(ctx, tx, t); err != nil {
				return err
			}
		}
		return db.archive(ctx, tx, c.Saved.Parcels)
	})
}

// table is rows to insert. Each is made only when it is needed, and in order.
type table struct {
	name       string
	rows       int
	row        func(dst []any, i int) []any // appends a row's values
	onConflict string
}

func (c *Closing) windows() table {
	return table{name: "windows", rows: len(c.Windows), row: func(dst []any, i int) []any {
		w := &c.Windows[i]
		return append(dst, int64(w.Start), int64(w.End), int64(w.Events), int64(w.Moved), w.Digest.String(),
			jsonText(append([]Loss{}, w.Losses...)), int64(w.ClosedAt))
	}}
}

func (c *Closing) resume() table {
	return table{"resumes", 1, func(dst []any, _ int) []any { return append(dst, int64(c.Saved.From), jsonText(c.Cursors)) },
		" ON CONFLICT (since) DO UPDATE SET cursors = excluded.cursors"}
}

func (c *Closing) shards() table {
	numbers := slices.Sorted(maps.Keys(c.Saved.Shards))
	return table{"shards", len(numbers), func(dst []any, i int) []any { return append(dst, int64(numbers[i]), c.Saved.Shards[numbers[i]]) },
		" ON CONFLICT (shard) DO UPDATE SET state = excluded.state"}
}

func (db *DB) insert(ctx context.Context, tx *sql.Tx, t table) (err error) {
	const bytesPerQuery = 1 << 20 // a shard or a sheet may be megabytes
	var exec execution
	var values []any
	for next, prepared := 0, 0; next < t.rows; {
		rows, size := 0, 0
		for values = values[:0]; next < t.rows && rows < db.rowsPerQuery && size < bytesPerQuery; next, rows = next+1, rows+1 {
			values = t.row(values, next)
			switch last := values[len(values)-1].(type) {
			case []byte:
				size += len(last)
			case string:
				size += len(last)
			}
		}
		if rows != prepared {
			prepared = rows
			exec, err = db.statement(ctx, tx, db.insertInto+t.name+" VALUES "+db.tuples(rows, len(values)/rows)+t.onConflict)
			if err != nil {
				return err
			}
		}
		if _, err = exec(ctx, values...); err != nil {
			return err
		}
	}
	return nil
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

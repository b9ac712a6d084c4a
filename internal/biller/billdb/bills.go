package billdb

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"iter"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Window is a closed window. Its Tally is the sum of the cells' manifests.
type Window struct {
	Start event.Time `json:"window_start"`
	End   event.Time `json:"window_end"`
	event.Tally
	Losses   []Loss     `json:"losses"`
	ClosedAt event.Time `json:"closed_at"`
}

// Loss is a declared loss that touches a window.
type Loss struct {
	Cell string `json:"cell"`
	cell.Loss
}

// Windows yields the closed windows that start in [from, to), in order. An Unset to has no limit.
func (db *DB) Windows(ctx context.Context, from, to event.Time) iter.Seq2[Window, error] {
	const query = `SELECT window_start, window_end, events, moved, digest, losses, closed_at FROM windows
		WHERE window_start >= $1 AND window_start < $2 ORDER BY window_start`
	return each(ctx, db.sql, query, between(from, to), func(rows *sql.Rows) (w Window, err error) {
		var digest []byte
		if err = rows.Scan(&w.Start, &w.End, &w.Events, &w.Moved, &digest, asJSON{&w.Losses}, &w.ClosedAt); err == nil {
			err = w.Digest.UnmarshalText(digest)
		}
		return w, err
	})
}

func between(from, to event.Time) []any {
	if to == event.Unset {
		to = event.MaxTime
	}
	return []any{int64(from), int64(to)}
}

type querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
}

// each yields a query's rows. An error is the last thing that it yields.
func each[T any](ctx context.Context, q querier, query string, args []any, scan func(*sql.Rows) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var none T
		rows, err := q.QueryContext(ctx, query, args...)
		if err != nil {
			yield(none, err)
			return
		}
		defer func() { _ = rows.Close() }()
		for rows.Next() {
			if item, err := scan(rows); !yield(item, err) || err != nil {
				return
			}
		}
		if err := rows.Err(); err != nil {
			yield(none, err)
		}
	}
}

// asJSON scans a column that holds JSON. Empty text leaves the target as it is.
type asJSON struct{ target any }

func (j asJSON) Scan(column any) error {
	text, ok := column.(string)
	if !ok {
		return fmt.Errorf("found %T where text belongs", column)
	}
	if text == "" {
		return nil
	}
	return json.Unmarshal([]byte(text), j.target)
}

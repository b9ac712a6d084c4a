package billdb

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"iter"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

type querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
}

type onRowKey struct{}

// WithOnRow returns a context under which each row that the database sends for a list is reported.
func WithOnRow(ctx context.Context, onRow func()) context.Context {
	return context.WithValue(ctx, onRowKey{}, onRow)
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
		onRow, _ := ctx.Value(onRowKey{}).(func())
		for rows.Next() {
			if onRow != nil {
				onRow()
			}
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

// all returns a query's rows.
func all[T any](ctx context.Context, q querier, query string, args []any, scan func(*sql.Rows) (T, error)) (items []T, err error) {
	for item, err := range each(ctx, q, query, args, scan) {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

func scanOne[T any](rows *sql.Rows) (value T, err error) {
	err = rows.Scan(&value)
	return value, err
}

// batches yields what a function returns, call after call until that is nothing. No query is open
// while the caller has an item, so a reader that pauses keeps no snapshot, and SQLite's log stays short.
func batches[T any](next func() ([]T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for {
			items, err := next()
			if err != nil {
				yield(*new(T), err)
			}
			if err != nil || len(items) == 0 {
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

// sealedJSON is jsonText behind its CRC-32C, as eight hex digits and a space.
func sealedJSON(v any) string {
	text := jsonText(v)
	return fmt.Sprintf("%08x %s", crc.Of([]byte(text)), text)
}

// asSealedJSON scans what sealedJSON wrote.
type asSealedJSON struct{ target any }

func (j asSealedJSON) Scan(column any) error {
	sealed, _ := column.(string)
	_, text, _ := strings.Cut(sealed, " ")
	if !json.Valid([]byte(text)) || sealedJSON(json.RawMessage(text)) != sealed {
		return fmt.Errorf("%w: a checkpoint's checksum is wrong", billing.ErrBadState)
	}
	return json.Unmarshal([]byte(text), j.target)
}

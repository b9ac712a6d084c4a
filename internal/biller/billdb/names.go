package billdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// mostNamedRows is how many rows of the table `names` a cell may have before they are joined.
const mostNamedRows = 32

// Named is what one cell's events are called, in the windows from From up to To.
type Named struct {
	Slot     int
	From, To event.Time
	Names    runs.Set
}

func namesTable(all []Named) *table {
	t := &table{name: "names"}
	for _, n := range all {
		t.add(int64(n.Slot), int64(n.From), int64(n.To), n.Names.Encode())
	}
	return t
}

func (s *Session) loadNamed(ctx context.Context, q querier) error {
	s.named = map[int]event.Time{}
	_, err := all(ctx, q, "SELECT slot, max(window_end) FROM names GROUP BY slot", nil, func(rows *sql.Rows) (end event.Time, err error) {
		var slot int
		err = rows.Scan(&slot, &end)
		s.named[slot] = end
		return end, err
	})
	return err
}

// NamedAtLoad returns the end of the last window that had a cell's names when the Session began. It
// may overlap with the other methods.
func (s *Session) NamedAtLoad(slot int) event.Time { return s.named[slot] }

// readNames joins a cell's rows. From is where the last unbroken stretch of them begins.
func readNames(ctx context.Context, q querier, slot int) (Named, error) {
	joined := Named{Slot: slot, Names: runs.Set{}}
	const query = "SELECT window_start, window_end, names FROM names WHERE slot = $1 ORDER BY window_start"
	for row, err := range each(ctx, q, query, []any{int64(slot)}, scanNamed) {
		if err != nil {
			return joined, err
		}
		if row.From != joined.To {
			joined.From = row.From
		}
		joined.To = row.To
		joined.Names.AddAll(row.Names)
	}
	return joined, nil
}

func scanNamed(rows *sql.Rows) (n Named, err error) {
	var data []byte
	if err := rows.Scan(&n.From, &n.To, &data); err != nil {
		return n, err
	}
	n.Names, err = runs.Decode(data)
	return n, err
}

// joinNames makes one row of a cell's many. A run's ranges join up, so that row grows only with the runs.
func (db *DB) joinNames(ctx context.Context, tx *sql.Tx) error {
	slots, err := all(ctx, tx, "SELECT slot FROM names GROUP BY slot HAVING count(*) > $1", []any{int64(mostNamedRows)}, scanOne[int])
	if err != nil || len(slots) == 0 {
		return err
	}
	joined, err := readNames(ctx, tx, slots[0]) // one at a time, as a window may be waiting
	if err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, "DELETE FROM names WHERE slot = $1", int64(joined.Slot)); err != nil {
		return err
	}
	return db.insert(ctx, tx, namesTable([]Named{joined}))
}

// BilledNames returns the names of all the events of a cell that have been billed. To is the end of
// the last window that was closed, and the record is whole from From on.
func (db *DB) BilledNames(ctx context.Context, cellID uint64) (Named, error) {
	if db.released {
		return Named{}, errors.New("the database is from before billers kept the names of their events")
	}
	pin, err := db.Pinned(ctx)
	if err != nil {
		return Named{}, err
	}
	slot := slices.IndexFunc(pin.Cells, func(c Cell) bool { return c.ID == cellID })
	if slot < 0 {
		return Named{}, fmt.Errorf("the database does not bill the cell with id %d", cellID)
	}
	closed, err := db.Closed(ctx)
	switch {
	case err != nil:
		return Named{}, err
	case closed.Whole == event.Unset:
		return Named{}, errors.New("the biller has closed no window")
	case closed.Tenants.Through > closed.Whole:
		return Named{}, fmt.Errorf("the windows from %v to %v are closed for only some tenants, and the database names no events of those",
			closed.Whole, closed.Tenants.Through)
	}
	named, err := readNames(ctx, db.sql, slot)
	switch {
	case err != nil:
	case named.To > closed.Whole:
		err = errors.New("a biller is still closing windows: stop it first")
	case named.To < closed.Whole:
		named.From, named.To = closed.Whole, closed.Whole
	}
	return named, err
}

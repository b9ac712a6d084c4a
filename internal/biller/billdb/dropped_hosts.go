package billdb

import (
	"context"
	"database/sql"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// NoteDrops adds some of a cell's drops, and forgets all that only closed windows have.
func (db *DB) NoteDrops(ctx context.Context, name string, drops []cell.Drop, closedThrough event.Time) error {
	const update = "content = $4, ends = $5 WHERE cell = $1 AND host = $2 AND epoch = $3"
	return db.transact(ctx, nil, func(tx *transaction) error {
		if _, err := lockPin(ctx, tx); err != nil {
			return err
		}
		for _, d := range drops {
			if err := tx.put(ctx, "dropped_hosts", update, name, d.Host, int64(d.Epoch), jsonText(d), int64(d.To)); err != nil {
				return err
			}
		}
		return tx.deleteFrom(ctx, "dropped_hosts", "ends < $1", int64(closedThrough))
	})
}

// DropsSince returns the noted drops that reach a time, by the name of their cell.
func (db *DB) DropsSince(ctx context.Context, t event.Time) (map[string][]cell.Drop, error) {
	if db.precedes(witnessedVersion) {
		return nil, nil
	}
	const query = "SELECT cell, content FROM dropped_hosts WHERE ends >= $1 ORDER BY ends, host"
	all, err := readAll(ctx, db, query, []any{int64(t)}, func(rows *sql.Rows) (d Drop, err error) {
		err = rows.Scan(&d.Cell, asJSON{&d.Drop})
		return d, err
	})
	byCell := map[string][]cell.Drop{}
	for _, d := range all {
		byCell[d.Cell] = append(byCell[d.Cell], d.Drop)
	}
	return byCell, err
}

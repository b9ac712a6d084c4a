package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"iter"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// PutTail replaces a cell's tail, unless the stored one reaches as far. Once the cell is lost, every biller must read
// the same, so it then changes nothing.
func (db *DB) PutTail(ctx context.Context, slot int, reach cell.Cursor, latest event.Time, pages iter.Seq2[[]byte, error]) error {
	err := db.transact(ctx, nil, func(tx *transaction) error {
		if err := tx.deleteFrom(ctx, "tails", "slot = $1 AND (life <> $2 OR reach < $3)", int64(slot), int64(reach.Life), int64(reach.Index)); err != nil {
			return err
		}
		var number int64
		if err := tx.QueryRowContext(ctx, "SELECT count(*) FROM tails WHERE slot = $1", int64(slot)).Scan(&number); err != nil || number > 0 {
			return cmp.Or(err, errMoved)
		}
		const together = 16 // pages in one round trip, which is also a step of progress
		some := &table{name: "tails"}
		store := func() error {
			defer func() { some.rows = nil }()
			if err := db.insert(ctx, tx, some); err != nil {
				return err
			}
			return tx.flush(ctx)
		}
		for page, err := range pages {
			if err == nil && len(some.rows) == together {
				err = store()
			}
			if err != nil {
				return err
			}
			some.add(int64(slot), number, int64(reach.Life), int64(reach.Index), int64(latest), crc.Seal(page[:len(page):len(page)]))
			number++
		}
		if err := store(); err != nil {
			return err
		}
		pin, err := lockPin(ctx, tx)
		if err == nil && (slot >= len(pin.Cells) || pin.Cells[slot].Dropped()) {
			return errMoved
		}
		return err
	})
	if errors.Is(err, errMoved) {
		return nil
	}
	return err
}

// TailPage returns a page of a cell's tail and its life, or nil after the last.
func (db *DB) TailPage(ctx context.Context, slot int, number int64) (page []byte, life uint64, err error) {
	var signed int64
	err = db.sql.QueryRowContext(ctx, "SELECT data, life FROM tails WHERE slot = $1 AND number = $2", int64(slot), number).Scan(&page, &signed)
	if errors.Is(err, sql.ErrNoRows) {
		return nil, 0, nil
	}
	page, intact := crc.Open(page)
	if err == nil && !intact {
		err = errors.Join(billing.ErrBadState, errors.New("a page of table `tails` fails its checksum"))
	}
	return page, uint64(signed), err
}

// SweepTails deletes the tails that every checkpoint has passed.
func (db *DB) SweepTails(ctx context.Context) error {
	const passed = "latest < (SELECT min(as_of) FROM checkpoints)"
	var found bool
	if err := db.sql.QueryRowContext(ctx, "SELECT count(*) > 0 FROM tails WHERE "+passed).Scan(&found); err != nil || !found {
		return err
	}
	return db.transact(ctx, nil, func(tx *transaction) error {
		err := tx.deleteFrom(ctx, "tails", passed)
		if err == nil {
			_, err = lockPin(ctx, tx)
		}
		return err
	})
}

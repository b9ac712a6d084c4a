package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// LostHost is an epoch that was declared lost.
type LostHost struct {
	Loss
	// ReturnedAt is set if its journal has turned up. All that the journal held lands before that time.
	ReturnedAt event.Time
}

// LostHosts is all that a database knows of.
type LostHosts []LostHost

// NoteLostHosts adds or replaces some.
func (db *DB) NoteLostHosts(ctx context.Context, hosts LostHosts) error {
	const update = "loss = $4, returned_at = $5 WHERE cell = $1 AND host = $2 AND epoch = $3"
	return db.transact(ctx, nil, func(tx *transaction) error {
		if _, err := lockPin(ctx, tx); err != nil {
			return err
		}
		for _, h := range hosts {
			if err := tx.put(ctx, "lost_hosts", update, h.Cell, h.Host, int64(h.Epoch), jsonText(h.Loss.Loss), int64(h.ReturnedAt)); err != nil {
				return err
			}
		}
		return nil
	})
}

// LostHosts reads them, in the order of their epochs.
func (db *DB) LostHosts(ctx context.Context) (LostHosts, error) {
	if db.precedes(witnessedVersion) {
		return nil, nil
	}
	return readAll(ctx, db, "SELECT cell, loss, returned_at FROM lost_hosts ORDER BY epoch", nil, func(rows *sql.Rows) (h LostHost, err error) {
		err = rows.Scan(&h.Cell, asJSON{&h.Loss.Loss}, &h.ReturnedAt)
		return h, err
	})
}

// Since returns the losses of a cell that reach a time.
func (hosts LostHosts) Since(name string, t event.Time) (losses []cell.Loss) {
	for _, h := range hosts {
		if h.Cell == name && h.To >= t {
			losses = append(losses, h.Loss.Loss)
		}
	}
	return losses
}

// MadeGoodAt returns a time before which the events of a loss have landed after all, or MaxTime.
// A journal that has turned up may have been damaged, or been lost again.
func (hosts LostHosts) MadeGoodAt(loss Loss) event.Time {
	if !slices.ContainsFunc(hosts, func(h LostHost) bool { return h.Cell == loss.Cell && h.Producer == loss.Producer }) {
		return event.MaxTime
	}
	var at event.Time
	for _, h := range hosts {
		if h.Cell == loss.Cell && h.Host == loss.Host && h.Epoch >= loss.Epoch && (at == event.Unset || h.From <= at) {
			at = max(at, cmp.Or(h.ReturnedAt, event.MaxTime))
		}
	}
	return at
}

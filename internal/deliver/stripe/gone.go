package stripe

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

// After cursor_diverged, usage may have moved to another window. Its new row is sent, and its old
// row never comes again. Stripe then has the usage twice, so the old row is listed.

// Rewind implements deliver.Rewinder.
func (r *Receiver) Rewind(ctx context.Context) error {
	return r.outbox.Update(ctx, func(tx *outbox.Tx) error {
		if err := tx.Relist(rowGone, nil); err != nil {
			return err
		}
		return errors.Join(tx.AwaitRows(), tx.AwaitSkipped())
	})
}

// listGone lists the rows that the markers' windows had before the last Rewind, and have no longer.
// It unlists those that had been skipped.
func (r *Receiver) listGone(tx *outbox.Tx, markers []deliver.Marker) error {
	const detail = "the bills no longer have this row, which was sent to Stripe: correct the difference in Stripe"
	for _, marker := range markers {
		if marker.Start.Std().Before(r.mapping.From) {
			continue
		}
		if err := errors.Join(tx.ListAwaited(marker.Start, marker.End, rowGone, detail), tx.EndSkipped(marker.Start, marker.End)); err != nil {
			return err
		}
	}
	return errors.Join(r.listSkipped(tx), r.unlistSettled(tx))
}

func (r *Receiver) unlistSettled(tx *outbox.Tx) error {
	return tx.Settle(slices.Collect(maps.Keys(r.mapping.Settled)), unproven, notSent)
}

package stripe

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

// An edit of `meters` or `unbilled` may be a correction or a new price, and only its dates can say which. So an edit
// holds for every window that its entries cover. It is refused if it changes a window in which Stripe may have an event
// of the meter. In any other window the meter's events are only drafts, which are made again from their rows.

// refreshMapping takes up a changed mapping. While an edit is refused, it fails, so that the edit's date stays the one to use.
func (r *Receiver) refreshMapping(ctx context.Context) error {
	changed, err := r.mapping.Await(ctx)
	if err != nil {
		return err
	}
	if changed || !r.applied {
		r.account.SetRate(r.mapping.Rate)
		r.metersRead = time.Time{}
		err := r.outbox.Update(ctx, r.applyMapping)
		if r.applied = err == nil; err != nil {
			return err
		}
	}
	if r.refusedEdit != nil {
		return fmt.Errorf("%s: %w", badMapping, r.refusedEdit)
	}
	return nil
}

func (r *Receiver) applyMapping(tx *outbox.Tx) error {
	if err := errors.Join(tx.FixSettled(slices.Collect(maps.Keys(r.mapping.Settled))), r.applyEntries(tx), tx.NoteTenants(r.mapping.Customers)); err != nil {
		return err
	}
	mistakes := map[string]string{}
	if r.refusedEdit != nil {
		mistakes["edit"] = r.refusedEdit.Error()
	}
	if r.mapping.Err != nil {
		mistakes["mapping"] = fmt.Sprintf("%v; the last mapping without a mistake stays in use", r.mapping.Err)
		r.options.Log.Error("the changed mapping is refused", "error", r.mapping.Err)
	}
	return errors.Join(tx.Relist(badMapping, mistakes), r.listSkipped(tx), r.unlistSettled(tx), r.rememberSettled(tx), tx.Wake())
}

// applyEntries sets refusedEdit, or makes the present entries those of the state.
func (r *Receiver) applyEntries(tx *outbox.Tx) error {
	r.refusedEdit = nil
	present, err := json.Marshal(r.mapping.Entries)
	if err != nil {
		return err
	}
	saved, _, err := tx.Entries()
	if err != nil || bytes.Equal(saved, present) {
		return err
	}
	fixed, err := tx.FixedOrTried()
	if err != nil {
		return err
	}
	var earlier mapping.Entries
	if saved != nil {
		if err := json.Unmarshal(saved, &earlier); err != nil {
			return err
		}
		if err := earlier.CheckEdit(&r.mapping.Entries, fixed); err != nil {
			r.refusedEdit = fmt.Errorf("nothing is sent until the mapping is mended: %w", err)
			return nil
		}
	}
	return errors.Join(tx.UndoOpenRows(fixed, noMeter, "the mapping has changed, and the row will go by it within a minute"), tx.PutEntries(present))
}

// checkEntry returns a *hold for an untried event that does not fit the entry which is in force at its date.
func (r *Receiver) checkEntry(e *outbox.Event) error {
	if e.Tried != 0 || e.Origin == nil || r.mapping.AsListed[e.Key()] {
		return nil
	}
	at := e.WindowStart.Std()
	if moved := e.Time > e.WindowEnd; moved {
		at = time.Unix(e.Time, 0)
	}
	reason := r.doubtEarlierEvent(e)
	if meter := r.mapping.Meter(at, e.EventName); reason == "" && meter != nil && meter.Unit.Size != e.Origin.Unit {
		reason = "the meter has another unit than it had at the time of this usage"
	}
	if reason == "" {
		return nil
	}
	return holdf(noMeter, day, "%s. If the value is right, put this id under `send_as_listed`. Otherwise bill the usage yourself, and settle it", reason)
}

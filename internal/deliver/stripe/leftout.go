package stripe

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

// The mapping leaves out whole rows in two ways that have no dates: by an `unbilled` tenant, and by `from`.
// The state records what each has left out, so that a later edit loses or charges nothing in silence.

// notSentSuffix makes a row's id that of its finding. The row's own id would settle the whole row.
const notSentSuffix = "-adjustments"

// skippedKey has the starts of the first and the last window.
const skippedKey = "skipped-%d-%d"

// crossesChange reports whether an amount adjusts a window from before its tenant last became `unbilled`, or ceased to be.
func (c *conversion) crossesChange(a amount) bool {
	return a.adjusts() && a.start.Before(c.changedThrough)
}

// listCrossing lists such amounts, unless they are free in any case or have been converted before.
func (r *Receiver) listCrossing(tx *outbox.Tx, c *conversion) error {
	sums := map[string]*big.Int{}
	var starts []event.Time
	for _, a := range c.amounts {
		if !c.crossesChange(a) {
			continue
		}
		meters, mapped := r.mapping.MetersFor(a.start, a.name, a.dimensions)
		converted := slices.ContainsFunc(c.open.Charges, func(charge outbox.Charge) bool { return slices.Contains(charge.Keys, a.key) })
		if converted || mapped && len(meters) == 0 {
			continue
		}
		if sums[a.name] == nil {
			sums[a.name] = new(big.Int)
		}
		sums[a.name].Add(sums[a.name], a.sum)
		starts = append(starts, event.TimeOf(a.start))
	}
	key := c.row.ID + notSentSuffix
	if len(sums) == 0 || r.mapping.Settled[key] {
		return nil
	}
	var amounts []string
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		amounts = append(amounts, fmt.Sprint(sums[name], " of ", name))
	}
	detail := fmt.Sprintf("%s was not sent. It adjusts windows from %s to %s, and the tenant has since become `unbilled`, or ceased to be. "+
		"Bill or refund the part that is for paid time yourself, and settle this", strings.Join(amounts, " and "), stamp(slices.Min(starts).Std()), stamp(slices.Max(starts).Std()))
	return tx.List(state.Finding{Kind: notSent, Key: key, Window: c.row.Start, Tenant: c.row.Tenant, Detail: detail})
}

// skip passes over a row from before `from`.
func (c *conversion) skip(tx *outbox.Tx) error {
	if len(c.amounts) == 0 {
		return nil
	}
	converted, err := tx.Row(c.record.WindowEnd, c.row.ID)
	if err != nil {
		return err
	}
	if _, err := tx.OpenRow(&c.open); err != nil || converted != nil && !c.open.Waits {
		return err
	}
	return tx.NoteSkipped(c.row.Start)
}

// setAside keeps an event from before `from` unlisted, in case `from` is put back, until it is too old for Stripe.
func (r *Receiver) setAside(tx *outbox.Tx, e *outbox.Event) error {
	if time.Since(time.Unix(e.Time, 0)) < oldestEvent {
		return tx.PutOff(e, time.Now().Add(day))
	}
	r.options.Log.Info("an event from before `from` is dropped", "id", e.Key(), "tenant", e.Tenant, "event_name", e.EventName, "value", e.Value.String())
	return tx.Remove(e)
}

// listSkipped lists the windows that an earlier `from` has skipped, and that the present one includes.
func (r *Receiver) listSkipped(tx *outbox.Tx) error {
	if err := r.settleSkipped(tx); err != nil {
		return err
	}
	count, first, last, err := tx.SkippedSince(r.mapping.From)
	if err != nil {
		return err
	}
	findings := map[string]string{}
	if count > 0 {
		findings[fmt.Sprintf(skippedKey, first.Unix(), last.Unix())] = fmt.Sprintf("`from` now includes windows that it has skipped: the %d from %s to %s. "+
			"To send them, run once with --start-over. Otherwise put `from` back, or settle this and bill what Stripe lacks of them yourself, apart from what is listed on its own. "+
			"Starting over sends no window that is 45 days old", count, stamp(first), stamp(last))
	}
	return tx.Relist(skipped, findings)
}

// settleSkipped has the windows of each settled finding neither listed nor sent again.
func (r *Receiver) settleSkipped(tx *outbox.Tx) error {
	for key := range r.mapping.Settled {
		var first, last int64
		if _, err := fmt.Sscanf(key, skippedKey, &first, &last); err != nil {
			continue
		}
		if err := tx.SettleSkipped(time.Unix(first, 0), time.Unix(last, 0)); err != nil {
			return err
		}
	}
	return nil
}

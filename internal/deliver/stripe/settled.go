package stripe

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// After a loss, nothing says how much of a settled amount had been sent before a person dealt with the rest.
// What a lane is due is therefore a range. Only the part that is due in any case is sent, and the rest is listed.

// rememberSettled keeps the settled totals in force, though a person takes their ids out of the mapping again.
func (r *Receiver) rememberSettled(tx *outbox.Tx) (err error) {
	ofOneAmount := func(id string) bool { return !strings.Contains(id, "/") }
	r.settledTotals, err = tx.RememberSettled(slices.DeleteFunc(slices.Collect(maps.Keys(r.mapping.Settled)), ofOneAmount))
	return err
}

// balance is a lane's total before a loss, compared with Stripe's.
type balance struct {
	lacking    quantity.Quantity // what is due if Stripe has none of the settled amounts
	settled    outbox.Settled
	settledDay string // the last day whose mismatch was settled, for an amount that nothing records
	trial      bool   // the total includes time in a free trial, and cannot show which usage was free
	round      int    // for the next difference's id
	unproven   int    // likewise for the next unproven amount's
}

// balanceOf takes what the mapping settles into account. The totals since a time differ by lacking.
func (r *Receiver) balanceOf(doubt outbox.Doubt, since time.Time, lacking quantity.Quantity) balance {
	b := balance{lacking: lacking, settled: doubt.Settled}
	ofMismatch := mismatchPrefix(doubt.Customer, r.meters[doubt.EventName].ID)
	for _, id := range r.settledTotals {
		if date, ok := strings.CutPrefix(id, ofMismatch); ok && date >= since.UTC().Format(time.DateOnly) {
			b.settledDay = max(b.settledDay, date)
		}
	}
	var differences, unprovens, justListed []totalID
	differences, b.round = toDeduct(r.settledTotals, difference, doubt.Lane, since)
	unprovens, b.unproven = toDeduct(r.settledTotals, unproven, doubt.Lane, since)
	for _, id := range slices.Concat(differences, unprovens) {
		b.lacking = b.lacking.Plus(id.value.Negated())
		if id.kind == difference && !id.queued && id.lost == r.lostBefore.Load() {
			justListed = append(justListed, id)
		} else {
			b.settled = b.settled.Plus(id.value)
		}
	}
	// Stripe lacked a difference of this loss when it was listed. If a person has sent it since, it now seems due with the other sign.
	due := b.proven()
	for _, id := range justListed {
		if id.value.Sign() == -due.Sign() {
			b.settled = b.settled.Plus(id.value)
		}
	}
	return b
}

// bounds returns the least and the most that can be due. Nothing is due if Stripe has all the usage, settled or not.
func (b balance) bounds() (least, most quantity.Quantity) {
	if b.lacking.Plus(b.settled.Usage).Sign() == 0 && b.settled.Credits.Sign() == 0 {
		return least, most
	}
	return b.lacking.Plus(b.settled.Credits), b.lacking.Plus(b.settled.Usage)
}

// proven returns what is due in any case.
func (b balance) proven() (due quantity.Quantity) {
	switch least, most := b.bounds(); {
	case b.settledDay != "", b.trial:
	case least.Sign() > 0:
		return least
	case most.Sign() < 0:
		return most
	}
	return due
}

// listUnproven lists what may be due besides the proven part.
func (r *Receiver) listUnproven(tx *outbox.Tx, doubt outbox.Doubt, since time.Time, b balance) error {
	least, most := b.bounds()
	least, most = least.Plus(b.proven().Negated()), most.Plus(b.proven().Negated())
	lost := stamp(time.Unix(r.lostBefore.Load(), 0))
	if least.Sign() == 0 && most.Sign() == 0 {
		return nil
	}
	key := totalID{kind: unproven, lane: doubt.Lane, lost: r.lostBefore.Load(), round: b.unproven, value: b.lacking.Plus(b.proven().Negated())}.String()
	detail := fmt.Sprintf("of %s for %s before %s, a further %v is due if none of the settled usage had been sent, and %v if all of it had",
		doubt.EventName, doubt.Customer, lost, most.Plus(b.settled.Usage.Negated()), most.Plus(b.settled.Credits))
	if b.settledDay != "" {
		detail += ", less what you billed for mismatches up to " + b.settledDay
	}
	if b.trial {
		detail += ", less what was used in the customer's free trial"
	}
	detail += ": bill what is due yourself, and settle this"
	finding := state.Finding{Kind: unproven, Key: key, Window: event.TimeOf(since), Tenant: doubt.Tenant, Detail: detail}
	return errors.Join(tx.List(finding), tx.Remember(countedPrefix+key))
}

// doubtSettled adds a settled row's charges to their lanes' doubts. They leave no remainder, which would be charged later.
func doubtSettled(tx *outbox.Tx, c *conversion) error {
	for _, charge := range c.charges {
		value, _ := charge.meter.Unit.Convert(&charge.sum)
		lane := outbox.Lane{Customer: c.customer, EventName: charge.meter.EventName}
		if err := errors.Join(tx.AddToDoubt(lane, c.row.Tenant, value, true), tx.FixMeter(lane.EventName, c.record.WindowEnd)); err != nil {
			return err
		}
	}
	return nil
}

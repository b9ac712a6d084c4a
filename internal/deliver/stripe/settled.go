package stripe

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// After a loss, nothing says how much of a settled amount had been sent before a person dealt with the rest.
// What a lane is due is therefore a range. Only the part that is due in any case is sent, and the rest is listed.

// differenceID is the id of a difference. It spells out the amount, so that the mapping alone says what was settled, to any state.
type differenceID struct {
	lane  outbox.Lane
	lost  int64 // the time of the stop, in seconds since 1970
	round int   // rises with each settled difference, so that an equal amount gets another id
	value quantity.Quantity
}

// queuedSuffix ends the id of a difference that has become an event, of which Stripe may have a part.
const queuedSuffix = "/queued"

// countedPrefix marks the remembered id of a queued difference that was settled while this state had its event.
// The state's totals then allow for it, as for any settled event.
const countedPrefix = "counted/"

func differencePrefix(lane outbox.Lane) string {
	return difference + "/" + url.QueryEscape(lane.Customer) + "/" + url.QueryEscape(lane.EventName) + "/"
}

func (d differenceID) String() string {
	return fmt.Sprintf("%s%d/%d/%v", differencePrefix(d.lane), d.lost, d.round, d.value)
}

// rememberSettled keeps the settled differences and mismatches in force, though a person takes their ids out of the mapping again.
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
	round      int    // for the next differenceID
}

// balanceOf takes what the mapping settles into account. The totals since a time differ by lacking.
func (r *Receiver) balanceOf(doubt outbox.Doubt, since time.Time, lacking quantity.Quantity) balance {
	b := balance{lacking: lacking, settled: doubt.Settled}
	ofDifference, ofMismatch := differencePrefix(doubt.Lane), mismatchPrefix(doubt.Customer, r.meters[doubt.EventName].ID)
	largest := map[int]quantity.Quantity{} // the ids of one round stand for the same usage, listed at different times
	for _, id := range r.settledTotals {
		if date, ok := strings.CutPrefix(id, ofMismatch); ok && date >= since.UTC().Format(time.DateOnly) {
			b.settledDay = max(b.settledDay, date)
		}
		id, queued := strings.CutSuffix(id, queuedSuffix)
		rest, ok := strings.CutPrefix(id, ofDifference)
		if !ok {
			continue
		}
		var d differenceID
		var text string
		var value quantity.Quantity
		if _, err := fmt.Sscanf(rest, "%d/%d/%s", &d.lost, &d.round, &text); err != nil || value.Scan(text) != nil {
			continue
		}
		if b.round = max(b.round, d.round+1); d.lost < since.Unix() || queued && slices.Contains(r.settledTotals, countedPrefix+id+queuedSuffix) {
			continue
		}
		if queued {
			b.lacking, b.settled = b.lacking.Plus(value.Negated()), b.settled.Plus(value)
		} else if value.Outweighs(largest[d.round]) {
			largest[d.round] = value
		}
	}
	for _, value := range largest {
		b.lacking = b.lacking.Plus(value.Negated())
	}
	// An amount that would undo a settled difference may be the meter event with which a person corrected it.
	due := b.proven()
	for _, value := range largest {
		if value.Sign() == -due.Sign() {
			b.settled = b.settled.Plus(value)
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
	key := r.identifier(doubt.Customer, doubt.EventName, lost, least.String(), most.String())
	if least.Sign() == 0 && most.Sign() == 0 || r.mapping.Settled[key] {
		return nil
	}
	detail := fmt.Sprintf("of %s for %s before %s, a further %v is due if none of the settled usage had been sent, and %v if all of it had",
		doubt.EventName, doubt.Customer, lost, most.Plus(b.settled.Usage.Negated()), most.Plus(b.settled.Credits))
	if b.settledDay != "" {
		detail += ", less what you billed for mismatches up to " + b.settledDay
	}
	if b.trial {
		detail += ", less what was used in the customer's free trial"
	}
	detail += ": bill what is due yourself, and settle this"
	return tx.List(state.Finding{Kind: unproven, Key: key, Window: event.TimeOf(since), Tenant: doubt.Tenant, Detail: detail})
}

// doubtSettled adds a settled row's charges to their lanes' doubts. They leave no remainder, which would be charged later.
func doubtSettled(tx *outbox.Tx, row *bills.Row, customer string, charges []*charge) error {
	for _, c := range charges {
		value, _ := c.meter.Unit.Convert(&c.sum)
		if err := tx.AddToDoubt(outbox.Lane{Customer: customer, EventName: c.meter.EventName}, row.Tenant, value, true); err != nil {
			return err
		}
	}
	return nil
}

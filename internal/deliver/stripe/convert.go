package stripe

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

const unmappedTenant = "the tenant is not under `customers` in the mapping"

// conversion is the work on one row.
type conversion struct {
	row             *bills.Row
	amounts         []amount
	customer        string
	reading         subscriptionsRead // the customer's
	changedThrough  time.Time         // see crossesChange
	inSettledWindow bool              // its window was skipped, and a person has billed that
	record          outbox.Row
	open            outbox.OpenRow

	charges []*charge
	byKey   map[chargeKey]*charge
	refusal *deliver.Refusal
}

// charge is the sum of a row's amounts that go to one meter in the same way.
type charge struct {
	chargeKey
	meter   *mapping.Meter
	payload outbox.Dimensions
	keys    []string
	sum     big.Int
}

type chargeKey struct {
	series string
	unit   int64
	trial  trialCase
	// mayBeFree is as in outbox.Origin.
	mayBeFree bool
}

// convert saves the events of the rows' amounts that have not been converted before.
func (r *Receiver) convert(ctx context.Context, rows []bills.Row) (refusals []deliver.Refusal, err error) {
	conversions, earliest, latest := make([]conversion, len(rows)), event.MaxTime, event.Unset
	for i := range rows {
		row, c := &rows[i], &conversions[i]
		earliest, latest = min(earliest, row.Start), max(latest, row.Start)
		c.row, c.customer = row, r.mapping.Customers[row.Tenant]
		c.record = outbox.Row{WindowEnd: row.End.Std().Unix(), ID: row.ID}
		c.open = outbox.OpenRow{ID: row.ID, WindowStart: row.Start, WindowEnd: c.record.WindowEnd, Tenant: row.Tenant}
		c.amounts, c.record.Digest = amountsOf(row)
	}
	if err := r.readTrials(ctx, conversions); err != nil {
		return nil, err
	}
	err = r.outbox.Update(ctx, func(tx *outbox.Tx) error {
		horizon, err := tx.Horizon()
		if err != nil {
			return err
		}
		first, err := tx.FirstWindowEnd()
		if err != nil {
			return err
		}
		fixed, err := tx.Fixed()
		if err != nil {
			return err
		}
		billedByHand, err := tx.SettledWindows(earliest, latest)
		if err != nil {
			return err
		}
		for _, c := range conversions {
			_, c.inSettledWindow = slices.BinarySearch(billedByHand, c.row.Start)
			// Stripe's total since the state's first row is compared after a loss, so no row of that time may be left out.
			compared := first <= c.record.WindowEnd && c.record.WindowEnd <= r.lostBefore.Load()
			switch {
			case c.record.WindowEnd < horizon:
			case c.row.Start.Std().Before(r.mapping.From) && !compared:
				err = c.skip(tx)
			default:
				err = r.convertRow(tx, &c, fixed)
			}
			if err != nil {
				return err
			}
			if c.refusal != nil {
				refusals = append(refusals, *c.refusal)
			}
		}
		return nil
	})
	return refusals, err
}

func (c *conversion) refuse(code, detail string) {
	c.refusal = &deliver.Refusal{ID: c.row.ID, Code: code, Detail: detail}
}

// convertRow converts each amount that has its meters. The row is refused while any amount has none.
func (r *Receiver) convertRow(tx *outbox.Tx, c *conversion, fixed mapping.Fixed) error {
	earlier, err := tx.Row(c.record.WindowEnd, c.row.ID)
	if err != nil {
		return err
	}
	if len(c.row.Adjustments) > 0 {
		if c.changedThrough, err = tx.ChangedThrough(c.row.Tenant); err != nil {
			return err
		}
	}
	changed, finished, wasBilled := false, false, false
	if earlier != nil {
		open, err := tx.OpenRow(&c.open)
		if err != nil {
			return err
		}
		c.record.Waiting = earlier.Waiting
		untouched := open && len(c.open.Charges)+len(earlier.Waiting) == 0
		changed, finished = earlier.Digest != c.record.Digest && !untouched, !open && len(earlier.Waiting) == 0
		wasBilled = earlier.Tenant != "" && !untouched
	}
	_, known := r.mapping.Customers[c.row.Tenant]
	// A lost state may have sent the amounts that have meters, before the rest of the row was settled.
	settled := r.mapping.Settled[c.row.ID] || c.inSettledWindow
	compared := known && !changed && c.record.WindowEnd <= r.lostBefore.Load()
	if known && !settled && !changed && !finished {
		if err := r.listCrossing(tx, c); err != nil {
			return err
		}
	}
	switch {
	case settled && !compared:
		c.open.Waits = false
	case known && c.customer == "" && (!changed || !wasBilled):
		c.open.Waits = false
		if wasBilled { // Stripe still has it
			c.record.Tenant = c.row.Tenant
		}
	case changed:
		c.refuse(rowChanged, "the row has changed since it was sent to Stripe: correct the difference in Stripe")
		return nil
	case finished:
		c.record.Tenant = c.row.Tenant
		return tx.PutRow(c.record)
	case !known && len(c.amounts) > 0:
		c.refuse(noCustomer, unmappedTenant)
		return nil
	default:
		if err := r.chargeAmounts(tx, c, settled); err != nil {
			return err
		}
	}
	if err := tx.PutRow(c.record); err != nil {
		return err
	}
	return tx.KeepOrFinish(&c.open, fixed, func() []byte { return c.row.AppendJSON(nil) })
}

// chargeAmounts gives each amount to those of its meters that do not have it yet.
func (r *Receiver) chargeAmounts(tx *outbox.Tx, c *conversion, settled bool) (err error) {
	done := map[[2]string]bool{}
	for _, charge := range c.open.Charges {
		for _, key := range charge.Keys {
			done[[2]string{charge.EventName, key}] = true
		}
	}
	free := map[string]bool{}
	for _, a := range c.amounts {
		halfConverted := len(c.record.Waiting) > 0 // by an earlier release
		if halfConverted && !c.record.Waiting[a.rowKey] || c.crossesChange(a) {
			continue
		}
		meters, problem := r.metersFor(a)
		if len(meters) == 0 && problem == "" {
			free[a.name] = true
		}
		if halfConverted && free[a.name] && problem == "" {
			if problem, err = r.doubtEarlierRow(tx, c, a); err != nil {
				return err
			}
		}
		if problem != "" && a.sum.Sign() != 0 {
			c.refuse(noMeter, problem)
		}
		for _, meter := range meters {
			if done[[2]string{meter.EventName, a.key}] {
				continue
			}
			if trial, known := r.trialCaseOf(c, a, meter); known {
				c.add(meter, a, trial, a.adjusts() && trial != adjustsTrial && mayHideTrial(c.reading.all, r.meters[meter.EventName].ID, a.start))
			}
		}
	}
	add := r.addEvents
	if settled {
		add, c.refusal = doubtSettled, nil
	}
	c.record.Tenant, c.open.Free, c.open.Waits = c.row.Tenant, slices.Sorted(maps.Keys(free)), c.refusal != nil
	return add(tx, c)
}

// metersFor returns all the meters of an amount, or none and the reason why the amount must wait.
func (r *Receiver) metersFor(a amount) (meters []*mapping.Meter, problem string) {
	meters, mapped := r.mapping.MetersFor(a.start, a.name, a.dimensions)
	if !mapped {
		return nil, fmt.Sprintf("%s with the dimensions %v is under neither `meters` nor `unbilled` in the mapping, at %s", a.name, a.dimensions, stamp(a.start))
	}
	for _, meter := range meters {
		if problem := r.meterProblem(meter.EventName); problem != "" {
			return nil, fmt.Sprintf("line %d of the mapping: %s", meter.Line, problem)
		}
	}
	return meters, ""
}

func (c *conversion) add(meter *mapping.Meter, a amount, trial trialCase, mayBeFree bool) {
	payload := outbox.Dimensions(meter.Payload(a.dimensions))
	key := chargeKey{fmt.Sprintf("%+q", []string{c.row.Tenant, meter.EventName, meter.Amount, payload.String()}), meter.Unit.Size, trial, mayBeFree}
	if trial == inTrial {
		key.series += " in a trial" // so that no invoice has its remainder
	} else if mayBeFree {
		key.series += " before a trial"
	}
	if c.byKey == nil {
		c.byKey = map[chargeKey]*charge{}
	}
	if c.byKey[key] == nil {
		c.byKey[key] = &charge{chargeKey: key, meter: meter, payload: payload}
		c.charges = append(c.charges, c.byKey[key])
	}
	into := c.byKey[key]
	into.keys = append(into.keys, a.key)
	if trial != adjustsTrial {
		into.sum.Add(&into.sum, a.sum)
	}
}

// addEvents saves an event for each charge that, with the remainder of its series, rounds to more than nothing.
func (r *Receiver) addEvents(tx *outbox.Tx, c *conversion) error {
	// Credits come last, so that the row's own usage can cover them.
	slices.SortStableFunc(c.charges, func(a, b *charge) int { return cmp.Compare(b.sum.Sign(), a.sum.Sign()) })
	for _, charge := range c.charges {
		note := outbox.Charge{EventName: charge.meter.EventName, Keys: charge.keys, Series: charge.series, Carried: new(big.Int), LastPlace: charge.meter.Unit.LastPlace()}
		if nothing := charge.sum.Sign() == 0 || charge.trial == inTrial && charge.sum.Sign() < 0; !nothing {
			if err := r.addEvent(tx, c, charge, &note); err != nil {
				return err
			}
		}
		c.open.Charges = append(c.open.Charges, note)
	}
	return nil
}

// addEvent notes how to undo what it does.
func (r *Receiver) addEvent(tx *outbox.Tx, c *conversion, charge *charge, note *outbox.Charge) error {
	carried, err := tx.Remainder(charge.series)
	if err != nil {
		return err
	}
	value, remainder := charge.meter.Unit.Convert(new(big.Int).Add(&charge.sum, carried))
	if note.Carried.Sub(remainder, carried).Sign() != 0 {
		err = tx.PutRemainder(charge.series, remainder)
	}
	lane := outbox.Lane{Customer: c.customer, EventName: note.EventName}
	if err == nil && value.Sign() == 0 && c.record.WindowEnd <= r.lostBefore.Load() { // in another order, a lost state may have made an event of it
		err = tx.AddToDoubt(lane, c.row.Tenant, value, false)
	}
	if err != nil || value.Sign() == 0 {
		return err
	}
	alone, _ := charge.meter.Unit.Convert(&charge.sum)
	e := outbox.Event{
		Identifier: r.identifier(c.row.ID, note.EventName, charge.keys[0]),
		Tenant:     c.row.Tenant, WindowStart: c.row.Start, WindowEnd: c.record.WindowEnd,
		Lane: lane, Dimensions: charge.payload, Value: value, Carried: charge.trial == paidInTrial,
		Origin: &outbox.Origin{Row: c.row.ID, Unit: charge.unit, Remainders: alone.Sign() == 0, MayBeFree: charge.mayBeFree},
		Time:   c.row.End.Std().Add(-time.Microsecond).Unix(), // the window's last second leaves the most time to reach its invoice
	}
	if r.options.DryRun != nil {
		return r.print(e)
	}
	err = tx.Add(&e)
	note.Event = e.Number
	return err
}

// identifier depends on nothing in the state, so Stripe can notice a delivery that has lost its state.
func (r *Receiver) identifier(parts ...string) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%+q", parts))
	return fmt.Sprintf("%s-%x", r.mapping.Prefix, hash[:16])
}

func (r *Receiver) print(e outbox.Event) error {
	payload := maps.Clone(e.Dimensions)
	payload["stripe_customer_id"], payload["value"] = e.Customer, e.Value.String()
	request := map[string]any{"event_name": e.EventName, "identifier": e.Identifier, "timestamp": e.Time, "payload": payload}
	return json.NewEncoder(r.options.DryRun).Encode(request)
}

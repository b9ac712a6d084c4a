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
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

const unmappedTenant = "the tenant is not under `customers` in the mapping"

// amountsOf returns a row's amounts other than 0, in a fixed order, and a digest of them.
func amountsOf(row *bills.Row) (amounts []outbox.Amount, digest int64) {
	var content []byte
	for i, line := range row.Lines {
		content = append(content, outbox.Dimensions(line.Dimensions).String()...)
		add := func(name string, sum *big.Int) {
			if sum != nil && sum.Sign() != 0 {
				amounts = append(amounts, outbox.Amount{Key: strconv.Itoa(i) + " " + name, Name: name, Dimensions: line.Dimensions, Sum: sum})
				content = sum.Append(strconv.AppendQuoteToASCII(content, name), 10)
			}
		}
		add(mapping.Running, line.RunningUS)
		add(mapping.VCPU, line.VCPUMilliUS)
		add(mapping.Memory, line.MemoryMiBUS)
		for _, name := range slices.Sorted(maps.Keys(line.SizesUS)) {
			add(mapping.SizePrefix+name, line.SizesUS[name])
		}
		for _, name := range slices.Sorted(maps.Keys(line.Values)) {
			add(mapping.ValuePrefix+name, line.Values[name])
		}
	}
	return amounts, int64(xxh3.Hash(content))
}

// convert saves the events of the rows' amounts that have not been converted before.
func (r *Receiver) convert(ctx context.Context, rows []bills.Row) (refusals []deliver.Refusal, err error) {
	err = r.outbox.Update(ctx, func(tx *outbox.Tx) error {
		horizon, err := tx.Horizon()
		if err != nil {
			return err
		}
		first, err := tx.FirstWindowEnd()
		if err != nil {
			return err
		}
		for i := range rows {
			start, end := rows[i].Start.Std(), rows[i].End.Std()
			// Stripe's total since the state's first row is compared after a loss, so no row of that time may be left out.
			compared := first <= end.Unix() && end.Unix() <= r.lostBefore.Load()
			if start.Before(r.mapping.From) && !compared || end.Unix() < horizon {
				continue
			}
			refusal, err := r.convertRow(tx, &rows[i])
			if err != nil {
				return err
			}
			if refusal != nil {
				refusals = append(refusals, *refusal)
			}
		}
		return nil
	})
	return refusals, err
}

// convertRow converts each amount that has its meters. The row is refused while any amount has none.
func (r *Receiver) convertRow(tx *outbox.Tx, row *bills.Row) (refusal *deliver.Refusal, err error) {
	amounts, digest := amountsOf(row)
	record := outbox.Row{WindowEnd: row.End.Std().Unix(), ID: row.ID, Digest: digest, Waiting: map[string]bool{}}
	r.noteOthers(amounts)
	earlier, err := tx.Row(record.WindowEnd, row.ID)
	if earlier != nil {
		amounts = slices.DeleteFunc(amounts, func(a outbox.Amount) bool { return !earlier.Waiting[a.Key] })
		for _, a := range amounts {
			for name := range a.Others {
				a.Others[name] = nil // an earlier mapping may have billed it
			}
		}
	}
	customer, known := r.mapping.Customers[row.Tenant]
	// A lost state may have sent the amounts that have meters, before the rest of the row was settled.
	settled := r.mapping.Settled[row.ID]
	compared := known && (earlier == nil || earlier.Digest == digest) && record.WindowEnd <= r.lostBefore.Load()
	switch {
	case err != nil:
		return nil, err
	case settled && !compared, known && customer == "":
		return nil, tx.PutRow(record)
	case earlier != nil && earlier.Digest != digest:
		return &deliver.Refusal{ID: row.ID, Code: rowChanged, Detail: "the row has changed since it was sent to Stripe: correct the difference in Stripe"}, nil
	case !known && len(amounts) > 0:
		return &deliver.Refusal{ID: row.ID, Code: noCustomer, Detail: unmappedTenant}, nil
	}
	var charges charges
	for _, a := range amounts {
		meters, problem := r.metersFor(a)
		if problem != "" && !settled {
			record.Waiting[a.Key] = true
			refusal = &deliver.Refusal{ID: row.ID, Code: noMeter, Detail: problem}
		}
		charges.add(meters, a)
	}
	add := r.addEvents
	if settled {
		add = doubtSettled
	}
	if err := add(tx, row, customer, charges.inOrder); err != nil {
		return nil, err
	}
	record.Tenant = row.Tenant
	return refusal, tx.PutRow(record)
}

// noteOthers gives each of a row's amounts its Others, which a later mapping may bill in its place.
func (r *Receiver) noteOthers(amounts []outbox.Amount) {
	for len(amounts) > 0 {
		number := strings.TrimSuffix(amounts[0].Key, amounts[0].Name)
		line := map[string]*big.Int{}
		for _, a := range amounts {
			if !strings.HasPrefix(a.Key, number) {
				break
			}
			line[a.Name] = nil
			if meters, mapped := r.mapping.MetersFor(a.Name, a.Dimensions); mapped && len(meters) == 0 {
				line[a.Name] = a.Sum
			}
		}
		for i, a := range amounts[:len(line)] {
			amounts[i] = a.In(line)
		}
		amounts = amounts[len(line):]
	}
}

// metersFor returns all the meters of an amount, or none and the reason why the amount must wait.
func (r *Receiver) metersFor(a outbox.Amount) (meters []*mapping.Meter, problem string) {
	meters, mapped := r.mapping.MetersFor(a.Name, a.Dimensions)
	if !mapped {
		return nil, fmt.Sprintf("%s with the dimensions %v is under neither `meters` nor `unbilled` in the mapping", a.Name, a.Dimensions)
	}
	for _, meter := range meters {
		if problem := r.meterProblem(meter.EventName); problem != "" {
			return nil, fmt.Sprintf("line %d of the mapping: %s", meter.Line, problem)
		}
	}
	return meters, ""
}

// charge is the sum of a row's amounts that go to one meter with the same payload.
type charge struct {
	meter   *mapping.Meter
	payload outbox.Dimensions
	amounts []outbox.Amount
	sum     big.Int
}

type charges struct {
	inOrder []*charge
	byKey   map[[2]string]*charge // by event name and payload
}

func (c *charges) add(meters []*mapping.Meter, a outbox.Amount) {
	a.Shared = a.Shared || len(meters) > 1
	for _, meter := range meters {
		payload := outbox.Dimensions(meter.Payload(a.Dimensions))
		key := [2]string{meter.EventName, payload.String()}
		if c.byKey == nil {
			c.byKey = map[[2]string]*charge{}
		}
		if c.byKey[key] == nil {
			c.byKey[key] = &charge{meter: meter, payload: payload}
			c.inOrder = append(c.inOrder, c.byKey[key])
		}
		into := c.byKey[key]
		into.amounts = append(into.amounts, a)
		into.sum.Add(&into.sum, a.Sum)
	}
}

// addEvents saves an event for each charge that, with the remainder of its series, rounds to more than nothing.
func (r *Receiver) addEvents(tx *outbox.Tx, row *bills.Row, customer string, charges []*charge) error {
	// Credits come last, so that the row's own usage can cover them.
	slices.SortStableFunc(charges, func(a, b *charge) int { return cmp.Compare(b.sum.Sign(), a.sum.Sign()) })
	end := row.End.Std()
	for _, c := range charges {
		series := fmt.Sprintf("%+q", []string{row.Tenant, c.meter.EventName, c.meter.Amount, c.payload.String()})
		carried, err := tx.Remainder(series)
		if err != nil {
			return err
		}
		value, remainder := c.meter.Unit.Convert(c.sum.Add(&c.sum, carried))
		if remainder.Cmp(carried) != 0 {
			if err := tx.PutRemainder(series, remainder); err != nil {
				return err
			}
		}
		earlier, err := tx.TakeRounded(series)
		if err != nil {
			return err
		}
		if c.amounts = append(c.amounts, earlier...); value.Sign() == 0 {
			if err := tx.PutRounded(series, c.amounts); err != nil {
				return err
			}
			continue
		}
		err = r.addEvent(tx, outbox.Event{
			Identifier: r.identifier(row.ID, c.meter.EventName, c.amounts[0].Key),
			Tenant:     row.Tenant, WindowStart: row.Start, WindowEnd: end.Unix(),
			Lane:       outbox.Lane{Customer: customer, EventName: c.meter.EventName},
			Dimensions: c.payload, Value: value,
			Origin: &outbox.Origin{Row: row.ID, Series: series, Unit: c.meter.Unit.Size, Amounts: c.amounts},
			Time:   end.Add(-time.Microsecond).Unix(), // the window's last second leaves the most time to reach its invoice
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// identifier depends on nothing in the state, so Stripe can notice a delivery that has lost its state.
func (r *Receiver) identifier(parts ...string) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%+q", parts))
	return fmt.Sprintf("%s-%x", r.mapping.Prefix, hash[:16])
}

func (r *Receiver) addEvent(tx *outbox.Tx, e outbox.Event) error {
	if r.options.DryRun == nil {
		return tx.Add(e)
	}
	payload := maps.Clone(e.Dimensions)
	payload["stripe_customer_id"], payload["value"] = e.Customer, e.Value.String()
	request := map[string]any{"event_name": e.EventName, "identifier": e.Identifier, "timestamp": e.Time, "payload": payload}
	return json.NewEncoder(r.options.DryRun).Encode(request)
}

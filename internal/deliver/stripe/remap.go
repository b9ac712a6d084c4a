package stripe

import (
	"errors"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

// An event can wait for days, and the mapping may change meanwhile. The mapping at the time of sending decides.

// remap returns the events that are still to be sent, with the present customers and meters of those that Stripe cannot have.
func (r *Receiver) remap(tx *outbox.Tx, events []outbox.Event) (left []outbox.Event, err error) {
	lossEnd := r.lossEnd()
	for _, e := range events {
		earlier := e.Customer
		if e.Tried == 0 {
			r.readdress(&e)
		}
		// A summary cannot show an event that shares its minute with a lost state's.
		inLostMinute := e.Time < lossEnd.Unix() && time.Since(lossEnd) > summaryLag && !triedWithin(e, summaryLag)
		settled := r.mapping.Settled[e.Key()]
		inDoubt := e.WindowEnd <= r.lostBefore.Load() || inLostMinute
		// One that Stripe may have stays until a summary shows that, since later totals are compared with what was sent.
		dropped := settled && (inDoubt || e.Tried == 0 || !triedWithin(e, oldestEvent))
		if dropped {
			r.options.Log.Info("a settled event is dropped", "id", e.Key(), "tenant", e.Tenant, "event_name", e.EventName, "value", e.Value.String())
		}
		if settled && strings.HasSuffix(e.Key(), queuedSuffix) {
			if err := tx.Remember(countedPrefix + e.Key()); err != nil {
				return nil, err
			}
		}
		switch {
		case inDoubt:
			err = errors.Join(tx.AddToDoubt(e.Lane, e.Tenant, e.Value, settled), tx.Remove(&e))
		case dropped, e.Tried == 0 && e.WindowStart.Std().Before(r.mapping.From):
			err = tx.Remove(&e)
		case e.Customer != earlier:
			left, err = append(left, e), tx.Save(&e)
		default:
			left = append(left, e)
		}
		if err != nil {
			return nil, err
		}
	}
	return left, nil
}

func (r *Receiver) readdress(e *outbox.Event) {
	e.MeterID = r.meters[e.EventName].ID
	if meter := r.mapping.Meter(e.EventName); meter != nil {
		maps.DeleteFunc(e.Dimensions, func(name, _ string) bool { return !slices.Contains(meter.Dimensions, name) })
		if e.Carried && e.Origin == nil { // it is of no one line
			e.Dimensions = meter.Payload(e.Dimensions)
		}
	}
	if customer := r.mapping.Customers[e.Tenant]; customer != "" {
		e.Customer = customer
	}
}

func lacksDimension(e *outbox.Event, meter *mapping.Meter) bool {
	return slices.ContainsFunc(meter.Dimensions, func(name string) bool { return e.Dimensions[name] == "" })
}

// replacement returns nil if the mapping bills an event as it is. Otherwise it returns the charges that
// take the event's place, of which free usage has none, or a *hold.
func (r *Receiver) replacement(e *outbox.Event) (*charges, error) {
	const freeCredit = "the mapping now calls this usage unbilled, and the credit may correct usage that was charged"
	customer, known := r.mapping.Customers[e.Tenant]
	meter := r.mapping.Meter(e.EventName)
	switch {
	case !known:
		return nil, holdf(noCustomer, day, unmappedTenant)
	case customer == "" && e.Value.Sign() < 0:
		return nil, holdf(heldCredit, day, freeCredit)
	case customer == "":
		return &charges{}, nil
	case e.Origin != nil:
	case meter == nil:
		return nil, holdf(noMeter, day, "the mapping no longer has this meter")
	case e.Value.Sign() > 0 && !e.Carried && r.mapping.FreesPartOf(meter):
		return nil, holdf(noMeter, day, "`unbilled` covers a part of this meter, and the state does not say which lines made this event")
	case lacksDimension(e, meter):
		return nil, holdf(noMeter, day, "this meter has a new dimension, and the state does not say which lines made this event")
	default:
		return nil, nil
	}
	var present charges
	same := meter != nil && meter.Unit.Size == e.Origin.Unit && !lacksDimension(e, meter)
	for _, a := range e.Origin.Amounts {
		meters, problem := r.metersFor(a)
		// The remainder of a line that has left the mapping stays with its meter, and holds up nothing.
		leftOver := problem != "" && a.Earlier && a.Sum.CmpAbs(big.NewInt(e.Origin.Unit)) < 0
		switch {
		case slices.Contains(meters, meter), leftOver && meter != nil && meter.Amount == a.Name:
			present.add([]*mapping.Meter{meter}, a)
			continue
		case leftOver:
			same = false
			continue
		case problem != "":
			return nil, holdf(noMeter, time.Minute, "%s", problem)
		case len(meters) == 0 && a.Sum.Sign() < 0:
			return nil, holdf(heldCredit, day, freeCredit)
		case len(meters) > 0 && a.Shared:
			return nil, holdf(noMeter, day, "the mapping no longer sends %s to this meter, and its other meters may have it already", a.Name)
		}
		same = false
		if err := r.rebillLine(&present, meter, meters, a); err != nil {
			return nil, err
		}
	}
	if same {
		return nil, nil
	}
	return &present, nil
}

// rebillLine charges an amount that has left its meter to its present meters, if any, and with it the line's
// free amounts that the mapping now bills. It returns a *hold if the line's other events may stand for those.
func (r *Receiver) rebillLine(present *charges, former *mapping.Meter, meters []*mapping.Meter, a outbox.Amount) error {
	onlyEvent := !a.Shared && !slices.Contains(slices.Collect(maps.Values(a.Others)), nil)
	names := slices.Sorted(maps.Keys(a.Others))
	line := map[string]*big.Int{a.Name: nil}
	if len(meters) == 0 && !a.Shared {
		line[a.Name] = a.Sum
	}
	maps.Copy(line, a.Others)
	takers := map[string][]*mapping.Meter{}
	for _, name := range names {
		other := a.Other(name)
		theirs, problem := r.metersFor(other)
		wasFree, takesOver := other.Sum != nil, slices.Contains(theirs, former)
		switch {
		case !wasFree && !takesOver:
		case problem != "":
			return holdf(noMeter, time.Minute, "%s", problem)
		case len(theirs) == 0:
		case onlyEvent && !takesOver && len(meters) > 0: // the amount is still billed, so nothing replaces it
		case onlyEvent, wasFree && takesOver && len(theirs) == 1:
			takers[name], line[name] = theirs, nil
		case takesOver, len(meters) == 0:
			return holdf(noMeter, day, "this is %s, but the mapping now bills the same usage by %s, and other events may cover that", a.Name, name)
		default:
			line[name] = nil // another of the line's events may take it
		}
	}
	present.add(meters, a.In(line))
	for _, name := range names {
		present.add(takers[name], a.Other(name).In(line))
	}
	return nil
}

// replace undoes the conversion that made an event, and converts the charges instead.
func (r *Receiver) replace(tx *outbox.Tx, e *outbox.Event, present *charges) error {
	if err := tx.Remove(e); err != nil || e.Origin == nil {
		return err
	}
	remainder, err := tx.Remainder(e.Origin.Series)
	if err != nil {
		return err
	}
	remainder.Add(remainder, e.Value.Times(big.NewInt(e.Origin.Unit)))
	for _, a := range e.Origin.Amounts {
		remainder.Sub(remainder, a.Sum)
	}
	if err := tx.PutRemainder(e.Origin.Series, remainder); err != nil {
		return err
	}
	row := bills.Row{ID: e.Origin.Row, Tenant: e.Tenant, Start: e.WindowStart, End: event.TimeOf(time.Unix(e.WindowEnd, 0))}
	return r.addEvents(tx, &row, e.Customer, present.inOrder)
}

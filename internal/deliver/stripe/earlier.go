package stripe

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

// Releases up to 0.5.0 kept neither the mapping nor the rows of their events. What they left waiting
// cannot be made again, so it is held by name unless the present mapping evidently bills it in the same way.

// doubtEarlierEvent says why an event of such a release may not be what the mapping asks for, or returns "".
func (r *Receiver) doubtEarlierEvent(e *outbox.Event) string {
	if e.Origin.Unit == 0 {
		return "release 0.4.0 made this event, and did not note by which amount and unit"
	}
	start := e.WindowStart.Std()
	meter := r.mapping.Meter(start, e.EventName)
	for _, a := range e.Origin.Amounts {
		meters, _ := r.mapping.MetersFor(start, a.Name, a.Dimensions)
		if !a.Earlier && (!slices.Contains(meters, meter) || len(meter.Dimensions) != len(e.Dimensions)) {
			return fmt.Sprintf("release 0.5.0 made this event of %s, by an entry that has changed", a.Name)
		}
	}
	return ""
}

// doubtEarlierRow is for a row that such a release left half converted, and one of whose waiting amounts is now free.
// If another amount of that line has taken its place, the row must not be finished, and doubtEarlierRow says so.
func (r *Receiver) doubtEarlierRow(tx *outbox.Tx, c *conversion, freed amount) (problem string, err error) {
	for _, a := range c.amounts {
		if c.record.Waiting[a.rowKey] || a.dimensions.String() != freed.dimensions.String() {
			continue
		}
		meters, _ := r.mapping.MetersFor(a.start, a.name, a.dimensions)
		for _, meter := range meters {
			made, err := tx.HasEvent(outbox.Lane{Customer: c.customer, EventName: meter.EventName}, c.row.Tenant, c.record.WindowEnd)
			if err != nil || !made {
				return fmt.Sprintf("an earlier release held %s, which is now free, and may have passed over %s, which is now billed: "+
					"undo that edit for this window, or bill the row yourself and settle it", freed.name, a.name), err
			}
		}
	}
	return "", nil
}

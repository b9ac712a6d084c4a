package actor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
)

const holdTTL = 5 * time.Minute

// heldEvent is an event that takes a hold, and is appended when it is due.
type heldEvent struct {
	due   time.Duration
	place int // how many events its batch had when it was generated
	event.Event
}

// takeHolds takes a hold for each event, and queues the events. The calls run side by side, as a daemon's
// would. One after another, each would wait for its own sync and grant while the first held the watermark.
func (h *host) takeHolds(ctx context.Context, events []heldEvent) error {
	if len(events) == 0 {
		return nil
	}
	called := h.trueTime()
	errs := make([]error, len(events))
	take := func(i int) {
		var hold producer.Hold
		hold, errs[i] = h.hold(ctx, &events[i].Event)
		if errs[i] == nil {
			events[i].Hold, events[i].Time = hold.Token, hold.Time
		}
	}
	var others sync.WaitGroup
	for i := 1; i < len(events); i++ {
		others.Go(func() { take(i) })
	}
	take(0)
	others.Wait()
	for i, e := range events {
		if errs[i] == nil {
			h.checkHold(e.Time, called)
			at, _ := slices.BinarySearchFunc(h.held, e.due, func(e heldEvent, due time.Duration) int { return cmp.Compare(e.due, due) })
			h.held = slices.Insert(h.held, at, e)
		}
	}
	for i, err := range slices.Backward(errs) { // backward, so that the earlier places stay right
		if cell.CodeOf(err) == cell.NoGrant {
			h.abandon(events[i].Sandbox, events[i].place)
		} else if err != nil && len(h.Faults) == 0 {
			return err
		}
	}
	return nil
}

// hold takes a hold for an event, which for a take comes with a grant.
func (h *host) hold(ctx context.Context, e *event.Event) (producer.Hold, error) {
	if h.waitsForGrants() && isTake(e) {
		return h.producer.HoldFor(ctx, e.Tenant, holdTTL)
	}
	return h.agent.Hold(holdTTL)
}

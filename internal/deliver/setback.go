package deliver

import (
	"context"
	"fmt"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// A state that is restored together with the billing database looks like that of a delivery which had paused.
// Only the cells know better, and the stream passes on what they know as a bills.Setback.

// noteSetbacks deals once with each setback in which this state may have gone back too.
func (c *Courier) noteSetbacks(ctx context.Context, setbacks []bills.Setback) error {
	if _, keepsPlace := c.Receiver.(PlaceKeeper); keepsPlace || len(setbacks) == 0 {
		return nil
	}
	furthest, noted, err := c.State.Setbacks(ctx)
	if err != nil {
		return err
	}
	for _, setback := range setbacks {
		if setback.NoticedAt <= noted {
			continue
		}
		if unaffected := furthest >= setback.Through || c.StartedAt < setback.HeardAt; !unaffected {
			setback.Unproven = setback.Unproven || furthest > setback.From // the state may merely have lagged
			if err := c.doubt(ctx, setback); err != nil {
				return err
			}
		}
		if err := c.State.NoteSetback(ctx, setback.NoticedAt); err != nil {
			return err
		}
	}
	return nil
}

// doubt lists a setback, unless the receiver stops for it.
func (c *Courier) doubt(ctx context.Context, setback bills.Setback) error {
	if doubter, ok := c.Receiver.(Doubter); ok {
		if stops, err := doubter.Doubt(ctx, setback); stops || err != nil {
			return err
		}
	}
	return c.State.PutFinding(ctx, state.Finding{
		Kind: state.NotCompared, Key: fmt.Sprint("setback-", int64(setback.NoticedAt)), Window: setback.From,
		Detail: fmt.Sprintf("the billing database closes the windows until %v again. If this state was restored or replaced too, "+
			"rows of that time may have been sent before: compare the receiver's totals with `plimsoll bills`", setback.Through),
	})
}

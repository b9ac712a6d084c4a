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
		if unaffected := furthest > setback.From || c.StartedAt < setback.HeardAt; !unaffected {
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

func (c *Courier) doubt(ctx context.Context, setback bills.Setback) error {
	if doubter, ok := c.Receiver.(Doubter); ok {
		return doubter.Doubt(ctx, setback)
	}
	return c.State.PutFinding(ctx, state.Finding{
		Kind: state.NotCompared, Key: fmt.Sprint("setback-", int64(setback.NoticedAt)), Window: setback.From,
		Detail: fmt.Sprintf("the billing database closes the windows before %v again, and this state may have gone back with it. "+
			"If rows of that time were sent before, compare the receiver's totals with `plimsoll bills`", setback.Through),
	})
}

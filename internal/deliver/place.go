package deliver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// place is how far a delivery has come. A PlaceKeeper stores it as JSON.
type place struct {
	Cursor  bills.Cursor `json:"cursor"`
	Through event.Time   `json:"through"` // the end of the last window whose marker was delivered
	// RefusedIn is the id of the state that keeps refused rows from before the cursor, if there are any.
	RefusedIn string `json:"refused_in,omitempty"`
	// RefusedThrough is the state.Refused.Number of the last such row, which an older copy of that state has not reached.
	RefusedThrough int64 `json:"refused_through,omitempty"`
}

func (p place) encode() (string, error) {
	encoded, err := json.Marshal(p)
	return string(encoded), err
}

// progress is what the state saves once the receiver has committed the place, the kept rows that it has taken, and the markers.
func (p place) progress(taken []state.Refused, markers []Marker) state.Progress {
	progress := state.Progress{Cursor: string(p.Cursor), Through: p.Through}
	for _, row := range taken {
		progress.Delivered = append(progress.Delivered, row.ID)
	}
	for _, marker := range markers {
		if marker.Refused == 0 {
			progress.Complete = append(progress.Complete, marker.Start)
		}
	}
	return progress
}

// resume finds the place to go on from. If it reports that the source is behind, it must be called again.
func (c *Courier) resume(ctx context.Context) (behind bool, err error) {
	if c.StartOver {
		return false, c.startOver(ctx)
	}
	if err := c.loadPlace(ctx); err != nil {
		return false, err
	}
	if c.unconfirmed != nil { // sending that page again moves the place past its rows
		return false, nil
	}
	offered, err := c.State.Offered(ctx)
	if err != nil {
		return false, err
	}
	return c.checkOffered(ctx, offered)
}

// checkOffered reads from the cursors after the pages that were sent and never confirmed. If the receiver has
// rows of those pages, and the rows have changed since, it would drop the new rows as repeats. Only these
// cursors can show such a change, as the place is still before the rows.
func (c *Courier) checkOffered(ctx context.Context, offered []string) (behind bool, err error) {
	for _, cursor := range offered {
		page, err := c.read(ctx, bills.Cursor(cursor), 1, 0)
		if err != nil {
			return false, err
		}
		behind = behind || page.Behind
	}
	return behind, nil
}

// forgetOffered is called whenever the delivery has caught up. It forgets the unconfirmed pages once the
// place has passed their rows, which is so if the source had those rows at the call before, and still has them.
func (c *Courier) forgetOffered(ctx context.Context) error {
	offered, err := c.State.Offered(ctx)
	if err != nil || len(offered) == 0 {
		return err
	}
	behind, err := c.checkOffered(ctx, offered)
	if err != nil {
		return err
	}
	if !behind && c.sourceHadOffered {
		return c.State.ForgetOffered(ctx)
	}
	c.sourceHadOffered = !behind
	return nil
}

func (c *Courier) loadPlace(ctx context.Context) error {
	if keeper, ok := c.Receiver.(PlaceKeeper); ok {
		return c.loadPlaceFrom(ctx, keeper)
	}
	cursor, through, err := c.State.Cursor(ctx)
	if err != nil {
		return err
	}
	c.moveTo(place{Cursor: bills.Cursor(cursor), Through: through})
	return nil
}

func (c *Courier) loadPlaceFrom(ctx context.Context, keeper PlaceKeeper) error {
	encoded, err := keeper.Resume(ctx)
	if err != nil {
		return err
	}
	var saved place
	if encoded != "" {
		if err := json.Unmarshal([]byte(encoded), &saved); err != nil {
			return Halt(fmt.Errorf("the place that the receiver keeps cannot be read: %w", err))
		}
	}
	_, reached, err := c.State.LastRefused(ctx)
	if err != nil {
		return err
	}
	if saved.RefusedIn != "" && (saved.RefusedIn != c.State.ID() || saved.RefusedThrough > reached) {
		return Halt(errors.New("rows that the receiver refused are kept in another --state, or in a later copy of this one: give that state, or run once with --start-over"))
	}
	c.moveTo(saved)
	return c.State.Advance(ctx, saved.progress(nil, nil))
}

// startOver saves the beginning of the stream as the place.
func (c *Courier) startOver(ctx context.Context) error {
	if keeper, ok := c.Receiver.(PlaceKeeper); ok {
		if _, err := keeper.Resume(ctx); err != nil {
			return err
		}
	}
	// The receiver's place goes back first. Otherwise a crash could leave it beyond rows that are no longer kept.
	if _, err := c.Receiver.SendRows(ctx, nil); err != nil {
		return err
	}
	if err := c.Receiver.Commit(ctx, nil, "{}"); err != nil {
		return err
	}
	if err := c.State.Rewind(ctx); err != nil {
		return err
	}
	if rewinder, ok := c.Receiver.(Rewinder); ok {
		if err := rewinder.Rewind(ctx); err != nil {
			return err
		}
	}
	c.moveTo(place{})
	c.StartOver = false
	return nil
}

// moveTo adopts a saved place. A step that failed may have saved its place all the same.
func (c *Courier) moveTo(saved place) {
	if saved.Cursor != c.place.Cursor {
		c.unconfirmed = nil
	}
	c.place = saved
}

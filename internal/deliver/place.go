package deliver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// place is how far a delivery has come. A PlaceKeeper stores it as JSON.
type place struct {
	Cursor  bills.Cursor `json:"cursor"`
	Through event.Time   `json:"through"`        // the end of the last window whose marker was delivered
	Reach   event.Time   `json:"reach,omitzero"` // the end of the last window of which a row was ever sent
	// StartedOverAt is the Reach when the delivery last started over. Only its state knows which earlier rows had changed.
	StartedOverAt event.Time `json:"started_over_at,omitzero"`
	// RefusedIn is the id of the state that keeps refused rows from before the cursor, if there are any.
	RefusedIn string `json:"refused_in,omitempty"`
	// RefusedThrough is the state.Refused.Number of the last such row, which an older copy of that state has not reached.
	RefusedThrough int64 `json:"refused_through,omitempty"`
	// Incomplete is the start of the last window before Through whose final marker the state has yet to send, if there is one.
	Incomplete event.Time `json:"incomplete,omitzero"`
	IDPrefix   string     `json:"id_prefix,omitempty"`
	// BillsPrefix is the billing database's own prefix of ids, once any has been sent.
	BillsPrefix *string `json:"bills_prefix,omitempty"`
	// Claim marks a new delivery that has sent nothing, and must still look for others that use its ids.
	Claim bool `json:"claim,omitempty"`
	// Destination is what Replaceable.Destination gave.
	Destination string `json:"destination,omitempty"`
}

func (p place) reach() event.Time { return max(p.Through, p.Reach) }

// complete fills in what a place says of the state, as that will be once it has saved the progress.
func (c *Courier) complete(ctx context.Context, p place, progress state.Progress) (place, error) {
	p.RefusedIn, p.RefusedThrough, p.Incomplete, p.IDPrefix = "", 0, 0, c.IDPrefix
	p.Destination, p.BillsPrefix = c.destination(), c.place.BillsPrefix
	if c.prefixChecked {
		p.BillsPrefix = new(c.billsPrefix)
	}
	incomplete, err := c.State.Incomplete(ctx)
	if err != nil {
		return p, err
	}
	for _, start := range slices.Backward(incomplete) {
		if start < p.Through && !slices.Contains(progress.Complete, start) {
			p.Incomplete = start
			break
		}
	}
	kept, err := c.State.CountRefused(ctx)
	if err == nil && kept > len(progress.Delivered) {
		p.RefusedIn = c.State.ID()
		p.RefusedThrough, _, err = c.State.LastRefused(ctx)
	}
	return p, err
}

// commit sends the markers, and moves the receiver and then the state to the next place.
func (c *Courier) commit(ctx context.Context, next place, taken []state.Refused, markers []Marker) error {
	progress := next.progress(taken, markers)
	next, err := c.complete(ctx, next, progress)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	err = c.Receiver.Commit(ctx, markers, string(encoded))
	if refused, ok := errors.AsType[RefusedMarkers](err); ok {
		progress.Complete = slices.DeleteFunc(progress.Complete, func(start event.Time) bool { return refused[start] != "" })
		err = c.keepMarkers(ctx, markers, refused)
	}
	if err != nil {
		return err
	}
	if err := c.State.Advance(ctx, progress); err != nil {
		return err
	}
	c.place = next
	return nil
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
	prefix, err := c.State.PinIDPrefix(ctx, c.IDPrefix)
	if err != nil {
		return false, err
	}
	if err := c.checkPrefix(prefix); err != nil {
		return false, err
	}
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
	if err := json.Unmarshal([]byte(cmp.Or(encoded, "{}")), &saved); err != nil {
		return Halt(fmt.Errorf("the place that the receiver keeps cannot be read: %w", err))
	}
	if encoded == "" || saved.Claim {
		saved, err = place{}, c.claimIDs(ctx)
	} else {
		err = c.checkState(ctx, saved)
	}
	if err != nil {
		return err
	}
	if err := c.notePlace(ctx, saved); err != nil {
		return err
	}
	c.moveTo(saved)
	return c.State.Advance(ctx, saved.progress(nil, nil))
}

// checkState halts unless the state has all that the receiver's place relies on.
func (c *Courier) checkState(ctx context.Context, saved place) error {
	_, reached, err := c.State.LastRefused(ctx)
	if err != nil {
		return err
	}
	incomplete, err := c.State.Incomplete(ctx)
	if err != nil {
		return err
	}
	lacksRows := saved.RefusedIn != "" && (saved.RefusedIn != c.State.ID() || saved.RefusedThrough > reached)
	if lacksRows || saved.Incomplete != 0 && !slices.Contains(incomplete, saved.Incomplete) {
		return Halt(errors.New("rows that the receiver refused, or their final markers, are kept in another --state, or in a later copy of this one: " +
			"give that state, or run once with --start-over"))
	}
	missed, err := c.State.MissedComparing(ctx, string(saved.Cursor))
	if err != nil {
		return err
	}
	if missed {
		return Halt(errors.New("this --state began to start over, and the receiver has another place: run once more with --start-over"))
	}
	if now := c.destination(); saved.Destination != "" && now != "" && now != saved.Destination && saved.reach() != 0 {
		return Halt(errors.New("the topic has been deleted and made again, so it lacks the rows that were sent: run once with --start-over"))
	}
	return c.checkPrefix(saved.IDPrefix)
}

func (c *Courier) destination() string {
	if replaceable, ok := c.Receiver.(Replaceable); ok {
		return replaceable.Destination()
	}
	return ""
}

// moveTo adopts a saved place. A step that failed may have saved its place all the same.
func (c *Courier) moveTo(saved place) {
	if saved.Cursor != c.place.Cursor {
		c.unconfirmed = nil
	}
	c.place, c.prefixChecked = saved, false
}

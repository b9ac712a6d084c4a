package deliver

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// A receiver drops a row whose id it has, so after starting over it would miss a change in silence. The state
// therefore keeps a digest of each row that was offered, and each window that comes again is compared.

// keepsDigests is false if the receiver compares rows by itself, or the state will not last.
func (c *Courier) keepsDigests() bool {
	_, compares := c.Receiver.(Rewinder)
	return !compares && !c.Volatile
}

// startOver saves the beginning of the stream as the place.
func (c *Courier) startOver(ctx context.Context) error {
	var saved place
	if keeper, ok := c.Receiver.(PlaceKeeper); ok {
		encoded, err := keeper.Resume(ctx)
		if err != nil {
			return err
		}
		_ = json.Unmarshal([]byte(encoded), &saved) // starting over is also the remedy for a place that cannot be read
		if err := c.checkPrefix(saved.IDPrefix); err != nil && saved.Cursor != "" {
			return err
		}
		if err := c.notePlace(ctx, saved); err != nil {
			return err
		}
		c.place.BillsPrefix, c.prefixChecked = saved.BillsPrefix, false
	}
	if err := c.checkFirstPage(ctx); err != nil {
		return err
	}
	if _, err := c.Receiver.SendRows(ctx, nil); err != nil {
		return err
	}
	// The place goes back last. A crash before that leaves delivery stopped, and not sending rows that nothing compares.
	prepare := c.listUncompared
	if rewinder, ok := c.Receiver.(Rewinder); ok {
		prepare = rewinder.Rewind
	}
	if err := prepare(ctx); err != nil {
		return err
	}
	if err := c.State.Rewind(ctx, saved.reach()); err != nil {
		return err
	}
	if err := c.commit(ctx, place{Reach: saved.reach(), StartedOverAt: saved.reach()}, nil, nil); err != nil {
		return err
	}
	c.unconfirmed, c.StartOver = nil, false
	return nil
}

// notePlace takes the place that the receiver has kept, which another state or a later copy may have reached.
func (c *Courier) notePlace(ctx context.Context, saved place) error {
	missed, err := c.State.NoteCursor(ctx, string(saved.Cursor), saved.reach(), saved.StartedOverAt)
	if err != nil || !missed || c.Volatile { // in which nobody could settle the finding
		return err
	}
	return c.listUncomparedBefore(ctx, saved.StartedOverAt)
}

// listUncompared lists the time for which the state has no digests, if there is any.
func (c *Courier) listUncompared(ctx context.Context) error {
	from, err := c.State.DigestsFrom(ctx)
	if err != nil {
		return err
	}
	return c.listUncomparedBefore(ctx, from)
}

func (c *Courier) listUncomparedBefore(ctx context.Context, from event.Time) error {
	if from == 0 {
		return nil
	}
	detail := fmt.Sprintf("the state has no record of the rows that were sent before %v: compare the receiver's totals with `plimsoll bills`", from)
	return c.State.PutFinding(ctx, state.Finding{Kind: state.NotCompared, Key: fmt.Sprint("before-", int64(from)), Window: from, Detail: detail})
}

// renewAwaited replaces the kept rows that have come again. It precedes sending, whose success the state may never learn of.
func (c *Courier) renewAwaited(ctx context.Context, rows []bills.Row) error {
	awaited, err := c.State.Awaited(ctx)
	if err != nil || len(awaited) == 0 {
		return err
	}
	var renewed []state.Refused
	for i := range rows {
		if _, found := slices.BinarySearch(awaited, rows[i].ID); found {
			renewed = append(renewed, state.Refused{ID: rows[i].ID, Content: rows[i].AppendJSON(nil)})
		}
	}
	return c.State.Renew(ctx, renewed)
}

// compareWindow lists the ways in which a window, all of whose rows have now come, differs from what it was before starting over.
func (c *Courier) compareWindow(ctx context.Context, window bills.Window) error {
	if err := c.State.HoldGone(ctx, window.Start, window.End); err != nil {
		return err
	}
	before, err := c.offeredIn(ctx, window, true)
	if err != nil || len(before) == 0 {
		return err
	}
	now, err := c.offeredIn(ctx, window, false)
	if err != nil {
		return err
	}
	var findings []state.Finding
	for key, digests := range before {
		kind, what := state.RowChanged, "the row has changed since it was sent, and the receiver drops an id that it has"
		if now[key] == nil {
			kind, what = state.RowGone, "the bills no longer have this row, which was sent"
		}
		if !slices.Equal(digests, now[key]) {
			id := c.IDPrefix + c.billsPrefix + bills.ID(key.window, key.tenant, key.part)
			findings = append(findings, state.Finding{Kind: kind, Key: id, Window: key.window, Tenant: key.tenant, Detail: what + ": compare what the receiver has, and correct any difference"})
		}
	}
	return c.State.ListDifferences(ctx, window.Start, window.End, findings)
}

func (c *Courier) offeredIn(ctx context.Context, window bills.Window, earlier bool) (map[rowKey][]uint64, error) {
	digests, err := c.State.DigestsIn(ctx, window.Start, window.End, earlier)
	if err != nil {
		return nil, err
	}
	return unpack(digests)
}

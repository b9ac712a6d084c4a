package deliver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// reofferRows is how many refused rows one step offers again. It is small, since a new page waits for the step.
const reofferRows = 250

// Reoffer begins a round in which the following steps offer each refused row again.
func (c *Courier) Reoffer() {
	c.reoffering = true
	c.reoffered = 0
}

// Reoffering reports whether the round that Reoffer began is still under way.
func (c *Courier) Reoffering() bool { return c.reoffering }

func (c *Courier) reofferSome(ctx context.Context, outcome *Outcome) error {
	kept, err := c.State.OfferableAfter(ctx, c.reoffered, min(reofferRows, c.pageLimit()))
	if err != nil {
		return err
	}
	if len(kept) == 0 {
		return c.endRound(ctx, outcome)
	}
	rows, err := rowsOf(kept)
	if err != nil {
		return err
	}
	if _, err := c.send(ctx, rows, nil, c.place, outcome); err != nil && !errors.Is(err, ErrRefusesAll) {
		return err
	}
	c.reoffered = kept[len(kept)-1].Number
	return nil
}

func rowsOf(kept []state.Refused) ([]bills.Row, error) {
	rows := make([]bills.Row, len(kept))
	for i, row := range kept {
		if err := json.Unmarshal(row.Content, &rows[i]); err != nil {
			return nil, fmt.Errorf("reading the refused row %s: %w", row.ID, err)
		}
	}
	return rows, nil
}

// endRound sends a second marker for each window whose refused rows have now all been taken, or whose marker was refused.
func (c *Courier) endRound(ctx context.Context, outcome *Outcome) error {
	completed, err := c.State.Completed(ctx)
	if err != nil {
		return err
	}
	windows := make([]bills.Window, len(completed))
	for i, content := range completed {
		if err := json.Unmarshal(content, &windows[i]); err != nil {
			return fmt.Errorf("reading an incomplete window: %w", err)
		}
		windows[i].FillProof()
	}
	for some := range slices.Chunk(windows, c.pageLimit()) {
		if _, err := c.send(ctx, nil, some, c.place, outcome); err != nil && !errors.Is(err, ErrRefusesAll) {
			return err
		}
	}
	c.reoffering = false
	return nil
}

func byID(refusals []Refusal) map[string]Refusal {
	indexed := make(map[string]Refusal, len(refusals))
	for _, refusal := range refusals {
		indexed[refusal.ID] = refusal
	}
	return indexed
}

// keep saves the rows that the refusals name.
func (c *Courier) keep(ctx context.Context, rows []bills.Row, refusals []Refusal) error {
	if len(refusals) == 0 {
		return nil
	}
	if c.Volatile {
		return fmt.Errorf("row %s was refused (%s); give --state, so that the row can be kept while the others go on", refusals[0].ID, refusals[0].Detail)
	}
	refused := byID(refusals)
	var kept []state.Refused
	for i := range rows {
		row := &rows[i]
		if why, ok := refused[row.ID]; ok {
			kept = append(kept, state.Refused{ID: row.ID, Window: row.Start, Tenant: row.Tenant, Code: why.Code, Detail: why.Detail, Content: row.AppendJSON(nil)})
		}
	}
	return c.State.Keep(ctx, kept)
}

// takenAmongKept returns the kept rows that the receiver has now taken.
func (c *Courier) takenAmongKept(ctx context.Context, rows []bills.Row, refusals []Refusal) ([]state.Refused, error) {
	kept, err := c.State.CountRefused(ctx)
	if err != nil || kept == 0 {
		return nil, err
	}
	refused := byID(refusals)
	ids := make([]string, 0, len(rows))
	for i := range rows {
		if _, ok := refused[rows[i].ID]; !ok {
			ids = append(ids, rows[i].ID)
		}
	}
	return c.State.KeptAmong(ctx, ids)
}

// markers counts each window's refused rows, leaving out the kept rows that are now taken. It saves the windows that have any.
func (c *Courier) markers(ctx context.Context, windows []bills.Window, taken []state.Refused) ([]Marker, error) {
	markers := make([]Marker, len(windows))
	for i, window := range windows {
		if window.Start >= c.place.Through { // it comes from the stream, and is no second marker
			if err := c.compareWindow(ctx, window); err != nil {
				return nil, err
			}
		}
		refused, err := c.State.CountRefusedIn(ctx, window.Start)
		if err != nil {
			return nil, err
		}
		for _, row := range taken {
			if row.Window == window.Start {
				refused--
			}
		}
		markers[i] = Marker{Window: window, Refused: refused, IDPrefix: c.IDPrefix + c.billsPrefix}
		if refused == 0 {
			continue
		}
		if err := c.keepIncomplete(ctx, window); err != nil {
			return nil, err
		}
	}
	return markers, nil
}

func (c *Courier) keepIncomplete(ctx context.Context, window bills.Window) error {
	content, err := json.Marshal(window)
	if err != nil {
		return err
	}
	return c.State.KeepIncomplete(ctx, window.Start, content)
}

// keepMarkers saves and lists the markers that the receiver has refused.
func (c *Courier) keepMarkers(ctx context.Context, markers []Marker, refused RefusedMarkers) error {
	for _, marker := range markers {
		reason := refused[marker.Start]
		if reason == "" {
			continue
		}
		if err := c.keepIncomplete(ctx, marker.Window); err != nil {
			return err
		}
		if err := c.State.PutFinding(ctx, state.Finding{Kind: state.MarkerRefused, Key: marker.Start.String(), Window: marker.Start, Detail: reason}); err != nil {
			return err
		}
	}
	return nil
}

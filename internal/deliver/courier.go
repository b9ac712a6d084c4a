package deliver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

const (
	pageRows = 10_000
	longPoll = time.Second // how long a step waits for a page
)

// Source is the stream of bills, as a billstream.Stream gives it.
type Source interface {
	Wait(ctx context.Context, cursor bills.Cursor, limit int, wait time.Duration) (*bills.Page, error)
}

// Courier moves pages from a Source to a Receiver. Whenever it is killed, these hold:
//
//   - Each row before the saved cursor has been taken by the receiver, or is kept in the state as refused.
//   - A marker that counts no refused row is sent only after the receiver has taken all its window's rows.
type Courier struct {
	Source   Source
	Receiver Receiver
	State    *state.Store
	// Volatile says that State will be lost. A refused row cannot be kept then, so it fails the step.
	Volatile bool
	// StartOver sends the stream from its beginning, whatever place was saved.
	StartOver bool
	// IDPrefix begins the id of each row and marker.
	IDPrefix string
	// StartedAt is when this process began. Its state has not been replaced since then.
	StartedAt event.Time
	// OnWaiting, if set, is told when the first window of a page was closed, before the page is sent. It is not called for a delivery's first window.
	OnWaiting func(closedAt event.Time)

	billsPrefix      string // the source's own prefix of ids
	prefixChecked    bool   // that is the state's
	place            place
	resumed          bool        // place is known to be the last one committed
	unconfirmed      *bills.Page // a page that failed; it is sent again unchanged, so that requests keep their ids
	sourceHadOffered bool        // at the last forgetOffered since a failure
	reoffering       bool        // a round of offering the refused rows again is under way
	reoffered        int64       // the state.Refused.Number that the round has reached
	smallerPage      int         // replaces pageRows after ErrTooSlow, and then grows back
	refusedAll       bool        // the last page failed with ErrRefusesAll
	scout            *scout
}

// Outcome is what one step achieved, even if the step then failed.
type Outcome struct {
	Rows     int // taken by the receiver
	Markers  int
	Refusals []Refusal  // of rows from the source; a kept row that is refused again is left out
	Through  event.Time // the end of the last window whose marker was delivered
	// Window is that window, if this step delivered it.
	Window   *bills.Window
	CaughtUp bool // the source had nothing more
	Behind   bool // the source has gone back, and has yet to reach what the receiver may have
}

// Step delivers the next page, waiting briefly for one. If the source has no more, it goes on with any
// round of refused rows. After an error other than a HaltError, pause and call Step again.
func (c *Courier) Step(ctx context.Context) (Outcome, error) {
	var outcome Outcome
	err := c.step(ctx, &outcome)
	if err != nil {
		c.resumed = false
		c.sourceHadOffered = false
	}
	outcome.Through = c.place.Through
	return outcome, err
}

func (c *Courier) step(ctx context.Context, outcome *Outcome) error {
	if !c.resumed {
		behind, err := c.resume(ctx)
		outcome.Behind = behind
		if err != nil || behind {
			return err
		}
		c.resumed = true
	}
	page, err := c.nextPage(ctx)
	if err != nil {
		return err
	}
	if err := c.noteSetbacks(ctx, page.Setbacks); err != nil {
		return err
	}
	if c.OnWaiting != nil && c.place.Through != event.Unset && !page.Empty() {
		c.OnWaiting(firstClose(page))
	}
	if !page.Empty() || page.More {
		if err := c.sendPage(ctx, page, outcome); err != nil {
			return err
		}
	}
	outcome.Behind = page.Behind
	outcome.CaughtUp = !page.More && !page.Behind
	if outcome.CaughtUp {
		if err := c.forgetOffered(ctx); err != nil {
			return err
		}
	}
	if page.More || !c.reoffering {
		return nil
	}
	return c.reofferSome(ctx, outcome)
}

// firstClose goes by the end of a window that has more rows than the page.
func firstClose(page *bills.Page) event.Time {
	if len(page.Windows) > 0 {
		return page.Windows[0].ClosedAt
	}
	return page.Rows[0].End
}

func (c *Courier) nextPage(ctx context.Context) (*bills.Page, error) {
	switch {
	case c.unconfirmed != nil:
		return c.unconfirmed, nil
	case c.reoffering:
		return c.read(ctx, c.place.Cursor, c.pageLimit(), 0)
	}
	return c.read(ctx, c.place.Cursor, c.pageLimit(), longPoll)
}

func (c *Courier) pageLimit() int { return min(cmp.Or(c.smallerPage, pageRows), pageRows) }

func (c *Courier) read(ctx context.Context, cursor bills.Cursor, limit int, wait time.Duration) (*bills.Page, error) {
	page, err := c.Source.Wait(ctx, cursor, limit, wait)
	switch {
	case errors.Is(err, bills.ErrDiverged):
		if err := c.checkFirstPage(ctx); err != nil { // starting over is no remedy for another database
			return nil, fmt.Errorf("cursor_diverged: %w", err)
		}
		return nil, Halt(fmt.Errorf("cursor_diverged: %w (to send every row again, run once with --start-over)", err))
	case errors.Is(err, bills.ErrBadCursor):
		return nil, Halt(fmt.Errorf("the saved place cannot be used: %w", err))
	case err != nil:
		return nil, fmt.Errorf("reading the bills: %w", err)
	}
	if err := c.checkBillsPrefix(ctx, page); err != nil {
		return nil, err
	}
	if c.IDPrefix != "" {
		page.Rows = slices.Clone(page.Rows)
		for i := range page.Rows {
			page.Rows[i].ID = c.IDPrefix + page.Rows[i].ID
		}
	}
	return page, nil
}

func (c *Courier) sendPage(ctx context.Context, page *bills.Page, outcome *Outcome) error {
	if c.refusedAll && page.More { // first, since the page could use up a limited rate
		c.refusedAll = false
		if err := c.tryLaterRows(ctx, page); err != nil {
			return err
		}
	}
	if err := c.renewAwaited(ctx, page.Rows); err != nil {
		return err
	}
	if err := c.offer(ctx, page); err != nil {
		return err
	}
	next := c.place
	next.Cursor = page.Cursor
	for i := range page.Rows {
		next.Reach = max(next.Reach, page.Rows[i].End)
	}
	for _, window := range page.Windows {
		next.Through = window.End
	}
	refusals, err := c.send(ctx, page.Rows, page.Windows, next, outcome)
	outcome.Refusals = refusals
	c.unconfirmed = nil
	if err != nil && !errors.Is(err, ErrRefusesAll) && !errors.Is(err, ErrTooSlow) {
		c.unconfirmed = page
	}
	if n := len(page.Windows); err == nil && n > 0 {
		outcome.Window = &page.Windows[n-1]
	}
	if err == nil && page.More {
		c.smallerPage = c.pageLimit() + 1 + c.pageLimit()/16
	}
	c.refusedAll = errors.Is(err, ErrRefusesAll)
	return err
}

// offer saves that the receiver may have any of a page's rows.
func (c *Courier) offer(ctx context.Context, page *bills.Page) error {
	var digests []state.Digests
	if c.keepsDigests() {
		digests = pack(page.Rows)
	}
	return c.State.Offer(ctx, string(page.Cursor), digests)
}

// send gives the receiver the rows and then the windows' markers, and moves to the next place.
func (c *Courier) send(ctx context.Context, rows []bills.Row, windows []bills.Window, next place, outcome *Outcome) (_ []Refusal, err error) {
	defer func() {
		if errors.Is(err, ErrTooSlow) {
			c.smallerPage = max(len(rows)/4, len(windows)/4, 1)
		}
	}()
	refusals, err := c.Receiver.SendRows(ctx, rows)
	if err != nil {
		return nil, err
	}
	// Refused rows are saved before Commit, since a PlaceKeeper's place passes them there.
	if err := c.keep(ctx, rows, refusals); err != nil {
		return nil, err
	}
	taken, err := c.takenAmongKept(ctx, rows, refusals)
	if err != nil {
		return nil, err
	}
	markers, err := c.markers(ctx, windows, taken)
	if err != nil {
		return nil, err
	}
	if err := c.commit(ctx, next, taken, markers); err != nil {
		return nil, err
	}
	outcome.Rows += len(rows) - len(refusals)
	outcome.Markers += len(markers)
	return refusals, nil
}

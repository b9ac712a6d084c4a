package deliver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/bills"
)

// Two billing databases of the same cells, or of cells that release 0.5.0 billed, give a tenant's row of one window the
// same id. A receiver that gets both drops one, unless Courier.IDPrefix keeps them apart.

// checkBillsPrefix refuses a database whose ids begin otherwise than those which the state or the receiver's place has seen.
func (c *Courier) checkBillsPrefix(ctx context.Context, page *bills.Page) error {
	if c.prefixChecked && page.IDPrefix == c.billsPrefix {
		return nil
	}
	if c.billsPrefix, c.prefixChecked = page.IDPrefix, false; page.Empty() { // a new database may have yet to learn its prefix
		return nil
	}
	if used := c.place.BillsPrefix; used != nil && *used != page.IDPrefix {
		return Halt(fmt.Errorf("this delivery has sent ids that begin with %q, and this billing database's begin with %q: it needs its own --state, and for Kafka its own "+
			"topic and transactional-id. If any of its usage has been sent before, the receiver would charge that again", *used, page.IDPrefix))
	}
	used, err := c.State.PinBillsPrefix(ctx, page.IDPrefix)
	if err == nil && used != page.IDPrefix {
		return Halt(fmt.Errorf("this --state has sent ids that begin with %q, and this billing database's begin with %q: it bills other cells, "+
			"and needs its own --state. If any of its usage has been sent before, the receiver would charge that again", used, page.IDPrefix))
	}
	c.prefixChecked = err == nil
	return err
}

// checkFirstPage is checkBillsPrefix for a courier that cannot go on from its place.
func (c *Courier) checkFirstPage(ctx context.Context) error {
	page, err := c.Source.Wait(ctx, "", 1, 0)
	if err != nil {
		return fmt.Errorf("reading the bills: %w", err)
	}
	return c.checkBillsPrefix(ctx, page)
}

// checkPrefix refuses to change the prefix once a receiver may hold ids, since it would take a repeat for a new row.
func (c *Courier) checkPrefix(used string) error {
	if used == c.IDPrefix {
		return nil
	}
	return Halt(fmt.Errorf("rows have been sent with an --id-prefix of %q, and the receiver would charge them again under another; "+
		"a second delivery needs its own --state, and for Kafka its own transactional-id", used))
}

// claimIDs commits the beginning as a new delivery's place. It looks for others again once they can see
// its claim, so that two deliveries which start together cannot miss each other.
func (c *Courier) claimIDs(ctx context.Context) error {
	shared, ok := c.Receiver.(Shared)
	if !ok {
		return nil
	}
	lookAndCommit := func(p place) error {
		if err := c.checkNeighbours(ctx, shared); err != nil {
			return err
		}
		if _, err := c.Receiver.SendRows(ctx, nil); err != nil {
			return err
		}
		return c.commit(ctx, p, nil, nil)
	}
	if err := lookAndCommit(place{Claim: true}); err != nil {
		return err
	}
	if _, err := shared.Resume(ctx); err != nil {
		return err
	}
	return lookAndCommit(place{})
}

// checkNeighbours keeps a new delivery from sending another database's ids to the same receiver.
func (c *Courier) checkNeighbours(ctx context.Context, shared Shared) error {
	for name, encoded := range shared.OtherPlaces() {
		var other place
		if json.Unmarshal([]byte(encoded), &other) != nil || other.IDPrefix != c.IDPrefix {
			continue
		}
		page, err := c.Source.Wait(ctx, other.Cursor, 1, 0)
		switch {
		case errors.Is(err, bills.ErrDiverged), other.Reach == 0: // a cursor that has passed no row fits any database
			return Halt(fmt.Errorf("%s sends the same ids to this receiver. If it reads another billing database, give this delivery an --id-prefix; "+
				"if this one replaces it, run once with --start-over", name))
		case err != nil:
			return fmt.Errorf("reading the bills from the place of %s: %w", name, err)
		case page.Behind:
			return fmt.Errorf("%s has sent windows that this billing database has yet to close: if it reads another database, give this delivery an --id-prefix", name)
		}
	}
	return nil
}

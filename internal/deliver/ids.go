package deliver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/bills"
)

// Two billing databases give a tenant's row of one window the same id, so a receiver that gets both
// drops one. Only Courier.IDPrefix can keep them apart: see journal/633-two-databases-and-one-receiver.md.

// checkPrefix refuses to change the prefix once a receiver may hold ids, since it would take a repeat for a new row.
func (c *Courier) checkPrefix(used string) error {
	if used == c.IDPrefix {
		return nil
	}
	return Halt(fmt.Errorf("rows have been sent with an --id-prefix of %q, and the receiver would charge them again under another", used))
}

// checkNeighbours keeps a new delivery from sending another database's ids to the same receiver.
func (c *Courier) checkNeighbours(ctx context.Context) error {
	shared, ok := c.Receiver.(Shared)
	if !ok {
		return nil
	}
	for name, encoded := range shared.OtherPlaces() {
		var other place
		if json.Unmarshal([]byte(encoded), &other) != nil || other.IDPrefix != c.IDPrefix {
			continue
		}
		page, err := c.Source.Wait(ctx, other.Cursor, 1, 0)
		switch {
		case errors.Is(err, bills.ErrDiverged):
			return Halt(fmt.Errorf("%s has sent another billing database's rows to this receiver, under the same ids: give this delivery an --id-prefix", name))
		case err != nil:
			return fmt.Errorf("reading the bills from the place of %s: %w", name, err)
		case page.Behind:
			return fmt.Errorf("%s has sent windows that this billing database has yet to close: if it reads another database, give this delivery an --id-prefix", name)
		}
	}
	return nil
}

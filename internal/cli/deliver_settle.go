package cli

import (
	"context"
	"database/sql"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

type deliverSettleCmd struct {
	IDs   []string `arg:"" name:"id" help:"The ids that 'deliver list' prints."`
	State string   `required:"" help:"The delivery's --state. It may be in use." placeholder:"FILE"`
}

func (cmd *deliverSettleCmd) Run(ctx context.Context) error {
	store, err := state.Inspect(ctx, cmd.State)
	if err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	defer store.Close()
	return store.Update(ctx, func(tx *sql.Tx) error {
		settled, err := state.Settle(ctx, tx, cmd.IDs)
		for _, id := range cmd.IDs {
			if err == nil && !slices.Contains(settled, id) {
				err = fmt.Errorf("%s is not listed as %s, %s or %s, so nothing was settled", id, state.RowChanged, state.RowGone, state.NotCompared)
			}
		}
		return err
	})
}

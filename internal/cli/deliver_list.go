package cli

import (
	"context"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

type deliverListCmd struct {
	State string `required:"" help:"The delivery's --state. It may be in use." placeholder:"FILE"`
	JSON  bool   `name:"json" help:"Print JSON Lines, with the whole of each refused row, instead of CSV."`
}

func (cmd *deliverListCmd) Run(ctx context.Context, c *console) error {
	store, err := state.Inspect(ctx, cmd.State)
	if err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	defer store.Close()
	out := newRecordWriter(c.Out, cmd.JSON)
	names := []string{"kind", "id", "window_start", "tenant", "code", "detail"}
	if cmd.JSON {
		names = append(names, "row")
	}
	out.header(names...)
	if err := listRefused(ctx, store, out); err != nil {
		return err
	}
	findings, err := store.Findings(ctx)
	if err != nil {
		return err
	}
	for _, f := range findings {
		if err := out.write("finding", f.Key, f.Window, f.Tenant, f.Kind, f.Detail, nil); err != nil {
			return err
		}
	}
	return out.flush()
}

func listRefused(ctx context.Context, store *state.Store, out *recordWriter) error {
	const atOnce = 1000
	for after := int64(0); ; {
		rows, err := store.RefusedAfter(ctx, after, atOnce)
		if err != nil || len(rows) == 0 {
			return err
		}
		for _, row := range rows {
			if err := out.write("refused", row.ID, row.Window, row.Tenant, row.Code, row.Detail, encoded(row.Content)); err != nil {
				return err
			}
			after = row.Number
		}
	}
}

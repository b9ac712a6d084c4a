package cli

import (
	"context"
	"fmt"
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// rangesPerRequest keeps a part of the bills within the 64 KiB that a request may have.
const rangesPerRequest = 1200

// giveBills tells a recovered cell which events its biller has billed.
func (cmd *cellRecoverCmd) giveBills(ctx context.Context, c *console) error {
	m, err := cmd.ask(ctx, c, http.MethodGet, "/v1/cell/member", nil)
	if err != nil {
		return err
	}
	db, err := billdb.OpenExisting(ctx, cmd.Bills)
	if err != nil {
		return err
	}
	defer func() { _ = db.Close() }()
	billed, err := db.BilledNames(ctx, m.Identity.Cell)
	if err != nil {
		return fmt.Errorf("--bills cannot be used: %w", err)
	}
	parts := billed.Names.EncodeParts(rangesPerRequest)
	for i, names := range parts {
		part := cell.Bills{Names: names, From: billed.From}
		if i == len(parts)-1 {
			part.Before = billed.To
		}
		if err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/bills", part, nil); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintf(c.Out, "The cell knows the %d events that were billed before %v. Hosts land the rest, and none twice.\n", billed.Names.Count(), billed.To)
	return err
}

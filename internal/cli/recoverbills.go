package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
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

var wordPattern = regexp.MustCompile(`^([^/]+)/([0-9]+)/([0-9]+)/([0-9]+)$`)

// giveWord tells a recovered cell how far one epoch had been billed.
func (cmd *cellRecoverCmd) giveWord(ctx context.Context, c *console) error {
	parts := wordPattern.FindStringSubmatch(cmd.Billed)
	if parts == nil {
		return usagef("--billed takes HOST/EPOCH/TICKET/SEQ as the host gives it, with a number for SEQ, and not %q", cmd.Billed)
	}
	epoch, epochErr := strconv.ParseUint(parts[2], 10, 32)
	ticket, ticketErr := strconv.ParseUint(parts[3], 10, 32)
	through, seqErr := strconv.ParseUint(parts[4], 10, 63)
	if err := errors.Join(epochErr, ticketErr, seqErr); err != nil {
		return usagef("--billed: %v", err)
	}
	word := &cell.Word{Producer: event.Producer{Host: parts[1], Epoch: event.Epoch(epoch)}, Ticket: uint32(ticket), Through: event.Seq(through)}
	if err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/bills", cell.Bills{Word: word}, nil); err != nil {
		return err
	}
	_, err := fmt.Fprintf(c.Out, "The events of %v after %d will land. Any in doubt up to there are left out, and an epoch will stall for their loss.\n", word.Producer, through)
	return err
}

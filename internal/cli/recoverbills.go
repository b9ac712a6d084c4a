package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/recovery"
	"github.com/larchpoint/plimsoll/internal/store/replica"
)

// These keep a part of the bills within the size that a request may have.
const (
	rangesPerRequest, heldBytesPerRequest = 1200, 60 << 10
	runsPerRequest                        = heldBytesPerRequest / (event.MaxHostBytes + 100)
)

// giveBills tells a recovered cell which events its biller has billed.
func (cmd *cellRecoverCmd) giveBills(ctx context.Context, c *console) error {
	m, err := cmd.ask(ctx, c, http.MethodGet, "/v1/cell/member", nil)
	if err != nil {
		return err
	}
	db, err := billdb.OpenCurrent(ctx, cmd.Bills)
	if err != nil {
		return err
	}
	defer func() { _ = db.Close() }()
	pin, err := db.Pinned(ctx)
	if err != nil {
		return fmt.Errorf("--bills cannot be used: %w", err)
	}
	billed, unusable := db.BilledNames(ctx, m.Identity.Cell)
	dropped := pin.HasDropped(m.Identity.Cell)
	if dropped {
		end := (pin.Cells[pin.Slot(m.Identity.Cell)].Until - 1).Window(pin.Window()).Add(pin.Window())
		if err := cmd.checkNoLaterBiller(ctx, c, db, pin, end); err != nil {
			return err
		}
		endRecord(&billed, end)
	}
	if billed.Level > cell.FirstLevel { // first, so that no billed event lands again at a lower level
		if err := consensus.CheckLevel(m.Addr, m.Level, billed.Level); err != nil {
			return fmt.Errorf("the bills show the cell's level: %w", err)
		}
		if err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/bills", cell.Bills{Level: billed.Level}, nil); err != nil {
			return err
		}
	}
	if billed.Closed.Through != event.Unset {
		if err := cmd.expectBills(ctx, c, billed.Closed); err != nil {
			return err
		}
	}
	if dropped {
		err = cmd.dropAgain(ctx, c, pin.Reader)
	} else if slot := pin.Slot(m.Identity.Cell); slot >= 0 {
		if err = cmd.tellOfDatabase(ctx, c, db, pin); err == nil {
			err = cmd.resumeAgain(ctx, c, pin.Reader, pin.Cells[slot].ResumedBy)
		}
	}
	if err != nil {
		return err
	}
	if unusable != nil {
		return fmt.Errorf("--bills cannot be used: %w", unusable)
	}
	if billed.Whole { // so it reaches back to any survivor
		billed.From = event.Unset
	}
	for _, part := range partsOf(billed) {
		part.From = billed.From
		if err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/bills", part, nil); err != nil {
			return err
		}
	}
	known := fmt.Sprintf("the %d events that were billed before %v", billed.Names.Count(), billed.Closed.Through)
	if held := len(billed.Closed.Held); held > 0 {
		known = fmt.Sprintf("which events were billed before %v, and that %d tenants were held", billed.Closed.Through, held)
	}
	_, err = fmt.Fprintf(c.Out, "The cell knows %s. Hosts land the rest, and none twice.\n", known)
	return err
}

// tellOfDatabase has the cell know again how far the database has come, and how its windows closed. It may be lost before its biller next runs.
func (cmd *cellRecoverCmd) tellOfDatabase(ctx context.Context, c *console, db *billdb.DB, pin billdb.Pin) error {
	owner, err := db.Owner(ctx, pin)
	if err != nil {
		return err
	}
	closed, err := db.Closed(ctx)
	if err != nil {
		return err
	}
	return cmd.call(ctx, c, http.MethodPost, "/v1/databases", cell.WitnessRequest{Database: new(pin.Told(owner, closed))}, nil)
}

// expectBills corrects the recovery by how far the biller has closed windows.
func (cmd *cellRecoverCmd) expectBills(ctx context.Context, c *console, closed billing.Progress) error {
	reach := recovery.Reach{Before: closed.Through}
	for _, before := range closed.Held {
		reach.Hold(before)
	}
	var had replica.Recovery
	if err := cmd.call(ctx, c, http.MethodPost, "/v1/cell/expect-bills", reach, &had); err != nil || had.Published >= reach.Before {
		return err
	}
	_, err := fmt.Fprintf(c.Out, "The --watermark %v was too low, and is now %v, up to which the biller has closed windows.\n"+
		"If any reader has seen a later one, give --watermark again before --confirm.\n", had.Published, reach.Before)
	return err
}

// partsOf cuts a record into requests. Windows between which no tenant is held go together.
func partsOf(record billdb.Record) []cell.Bills {
	levels := append(slices.Sorted(maps.Values(record.Closed.Held)), record.Closed.Through)
	names := map[event.Time]runs.Set{event.Unset: record.Names}
	for end, landed := range record.Partly {
		next, _ := slices.BinarySearch(levels, end)
		if names[levels[next]] == nil {
			names[levels[next]] = runs.Set{}
		}
		names[levels[next]].AddAll(landed)
	}
	var parts []cell.Bills
	for _, level := range slices.Sorted(maps.Keys(names)) {
		for _, encoded := range names[level].EncodeParts(rangesPerRequest) {
			parts = append(parts, cell.Bills{Names: encoded, LandedBefore: level})
		}
	}
	for some := range slices.Chunk(record.Runs, runsPerRequest) {
		parts = append(parts, cell.Bills{Names: runs.Set{}.Encode(), Runs: some})
	}
	for i, earlier := range record.Earlier {
		for _, tenants := range cutTenants(earlier.Held) {
			parts = append(parts, cell.Bills{Names: runs.Set{}.Encode(), Earlier: uint32(i + 1), Except: tenants})
		}
		for _, encoded := range earlier.Names.EncodeParts(rangesPerRequest) {
			parts = append(parts, cell.Bills{Names: encoded, Earlier: uint32(i + 1)})
		}
	}
	for _, tenants := range cutTenants(slices.Sorted(maps.Keys(record.Closed.Held))) {
		held := map[string]event.Time{}
		for _, tenant := range tenants {
			held[tenant] = record.Closed.Held[tenant]
		}
		parts = append(parts, cell.Bills{Names: runs.Set{}.Encode(), Held: held})
	}
	if len(record.Digests) > 0 {
		parts = append(parts, cell.Bills{Names: runs.Set{}.Encode(), Digests: record.Digests})
	}
	last := &parts[len(parts)-1]
	last.Before, last.IncompleteFrom, last.LateThrough = record.Closed.Through, record.IncompleteFrom, record.LateThrough
	return parts
}

// cutTenants divides some tenants among requests.
func cutTenants(tenants []string) (cuts [][]string) {
	room := 0
	for _, tenant := range tenants {
		size := 6*len(tenant) + 40 // if JSON escapes every byte
		if size > room {
			cuts, room = append(cuts, nil), heldBytesPerRequest
		}
		cuts[len(cuts)-1] = append(cuts[len(cuts)-1], tenant)
		room -= size
	}
	return cuts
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

package sim

import (
	"context"
	"fmt"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/reader"
)

// hostReader reads one exposed host of a cell by itself, to check that a stream filtered by host
// gives what the whole stream does.
type hostReader struct {
	*run
	cell   int
	host   string
	spool  check.Spool // with no file
	cursor cell.Cursor
	lease  *lease
}

func (h *hostReader) start(ctx context.Context) {
	h.lease = h.newLease(ctx, h.cell, "one-host", h.catchUp)
}

func (h *hostReader) catchUp(ctx context.Context) (cell.Cursor, error) {
	stream := h.clients[h.cell].Stream(ctx, reader.StreamOptions{From: h.cursor, Host: h.host, GiveUp: basePatience})
	err := stream.Each(ctx, func(page *reader.Page) error {
		for _, b := range page.Batches {
			if err := h.spool.Batch(b.FirstSeq, b.Columns); err != nil {
				return err
			}
		}
		h.cursor = page.Cursor
		return nil
	})
	return h.cursor, err
}

func (h *hostReader) finish(ctx context.Context, whole check.Trail) error {
	h.lease.pause()
	if _, err := h.catchUp(ctx); err != nil {
		return fmt.Errorf("reading the events of %s: %w", h.host, err)
	}
	if h.spool.Trail != whole {
		h.violations.Addf("P3", "a stream of %s alone gave %d events, which are not the %d in the whole stream", h.host, h.spool.Trail.Events, whole.Events)
	}
	return h.lease.release(ctx)
}

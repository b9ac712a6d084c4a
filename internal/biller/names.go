package biller

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

const (
	// namesPatience is the longest that a commit waits for a cell to name its events. Without the
	// names the bill is the same, but `cell recover --bills` cannot speak for those windows.
	namesPatience = time.Second
	// A request has about this many bytes, and so many are made at once.
	namesRequestBytes, namesRequests = 48 << 10, 8
)

// nameEvents asks each cell what the events of some windows are called.
func (b *biller) nameEvents(ctx context.Context, windows []*core.Window) []billdb.Named {
	windows = slices.DeleteFunc(slices.Clone(windows), func(w *core.Window) bool { return w.Seqs == nil })
	if len(windows) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, namesPatience)
	defer cancel()
	named := make([]billdb.Named, len(b.sources))
	var cells sync.WaitGroup
	for slot := range b.sources {
		cells.Go(func() {
			named[slot] = billdb.Named{Slot: slot, From: windows[0].Start, To: windows[len(windows)-1].End}
			names, err := b.askNames(ctx, slot, namesRequestsFor(windows, slot))
			if err != nil {
				b.Log.Warn("closing windows without their events' names, so `cell recover --bills` cannot use them",
					"cell", b.pin.Cells[slot].Name, "from", named[slot].From, "to", named[slot].To, "error", err)
				return
			}
			named[slot].Names = names
		})
	}
	cells.Wait()
	return slices.DeleteFunc(named, func(n billdb.Named) bool { return n.Names == nil })
}

// namesRequestsFor cuts one cell's events into requests that it will take.
func namesRequestsFor(windows []*core.Window, slot int) []cell.NamesRequest {
	const perProducer, perEnd, mostEnds = 48, 20, 1024
	byLife := map[uint64]core.Seqs{}
	for _, w := range windows {
		life := w.Lives[slot]
		if byLife[life] == nil {
			byLife[life] = core.Seqs{}
		}
		for p, seqs := range w.Seqs[slot] {
			byLife[life][p] = byLife[life][p].With(seqs)
		}
	}
	var requests []cell.NamesRequest
	for life, seqs := range byLife {
		bytes := namesRequestBytes
		for _, e := range seqs.List() {
			for ends := range slices.Chunk(e.Ends, mostEnds) {
				size := perProducer + len(e.Host) + perEnd*len(ends)
				if bytes += size; bytes > namesRequestBytes {
					requests, bytes = append(requests, cell.NamesRequest{Life: life}), size
				}
				last := &requests[len(requests)-1]
				last.Events = append(last.Events, cell.Seqs{Producer: e.Producer, Ends: ends})
			}
		}
	}
	return requests
}

func (b *biller) askNames(ctx context.Context, slot int, requests []cell.NamesRequest) (runs.Set, error) {
	parts := make([]runs.Set, len(requests))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(namesRequests)
	for i, request := range requests {
		group.Go(func() error {
			reply, err := b.sources[slot].Names(ctx, request)
			if err == nil {
				parts[i], err = runs.Decode(reply.Names)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	names := runs.Set{}
	for _, part := range parts {
		names.AddAll(part)
	}
	return names, nil
}

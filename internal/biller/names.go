package biller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// No bill waits for the names of its events. Each cell is asked for them while the window is being
// committed, and they go with the next transaction. A checkpoint does wait, so a biller that is killed
// in between comes to those windows again, and asks again.
const (
	// A cell is asked again after this long, for as long as it is away. Without the names, `cell recover
	// --bills` cannot speak for those windows.
	namesPatience, namesPause = 10 * time.Second, 100 * time.Millisecond
	// A request has about this many bytes, and so many are made at once.
	namesRequestBytes, namesRequests = 48 << 10, 8
)

// unnamed is one cell's events in a window.
type unnamed struct {
	start, end  event.Time
	life        uint64
	seqs        core.Seqs
	partsEvents uint64 // as in core.Window; zero for a whole window
}

// wantNames queues a window's events with each cell, unless the database has their names. It is called under the lock.
func (w *writer) wantNames(window *core.Window) {
	for slot, seqs := range window.Seqs {
		if window.Start >= w.session.NamedAtLoad(slot) {
			w.unnamed[slot] = append(w.unnamed[slot], unnamed{window.Start, window.End, window.Lives[slot], seqs, window.PartsEvents})
		}
	}
}

// repeat takes a window that the database has, perhaps without its names.
func (w *writer) repeat(window *core.Window) error {
	return w.update(w.ctx, nil, func() { w.wantNames(window) })
}

// awaitsNames reports whether a cell has yet to answer for a window that starts before t, or for any
// part of one. It is called under the lock.
func (w *writer) awaitsNames(t event.Time) bool {
	awaited := func(u unnamed) bool { return u.start < t || u.partsEvents > 0 }
	return slices.ContainsFunc(w.unnamed, func(queue []unnamed) bool { return slices.ContainsFunc(queue, awaited) })
}

// nameEvents serves one cell's queue, until the writer ends.
func (w *writer) nameEvents(slot int) {
	for {
		var windows []unnamed
		hasWork := func() bool {
			windows = consecutive(w.unnamed[slot])
			return len(windows) > 0
		}
		if w.update(w.ctx, hasWork, nil) != nil {
			return
		}
		from, to := windows[0].start, windows[len(windows)-1].end
		names, hosts, err := w.askNames(w.ctx, slot, namesRequestsFor(windows))
		if w.ctx.Err() != nil {
			return
		}
		if cell.CodeOf(err) == cell.Unavailable || errors.Is(err, context.DeadlineExceeded) {
			clock.Sleep(w.ctx, namesPause)
			continue
		}
		if err != nil {
			w.Log.Warn("some closed windows lack their events' names, so `cell recover --bills` cannot use them",
				"cell", w.pin.Cells[slot].Name, "from", from, "to", to, "error", err)
		}
		named := billdb.Named{Slot: slot, Life: windows[0].life, From: from, To: to, Names: names, Hosts: hosts, PartsEvents: windows[0].partsEvents}
		_ = w.update(w.ctx, nil, func() {
			w.unnamed[slot] = slices.Delete(w.unnamed[slot], 0, len(windows))
			if err == nil {
				w.names = append(w.names, named)
			}
		})
	}
}

// consecutive returns the first of some windows, up to a gap or another life. A part is named alone.
func consecutive(windows []unnamed) []unnamed {
	for i := 1; i < len(windows); i++ {
		isPart := windows[0].partsEvents > 0 || windows[i].partsEvents > 0
		if isPart || windows[i].start != windows[i-1].end || windows[i].life != windows[0].life {
			return windows[:i]
		}
	}
	return windows
}

// namesRequestsFor cuts one life's events into requests that their cell will take.
func namesRequestsFor(windows []unnamed) []cell.NamesRequest {
	const perProducer, perEnd, mostEnds = 48, 20, 1024
	all := core.Seqs{}
	for _, w := range windows {
		for p, seqs := range w.seqs {
			all[p] = all[p].With(seqs)
		}
	}
	var requests []cell.NamesRequest
	bytes := namesRequestBytes
	for _, e := range all.List() {
		for ends := range slices.Chunk(e.Ends, mostEnds) {
			size := perProducer + len(e.Host) + perEnd*len(ends)
			if bytes += size; bytes > namesRequestBytes {
				requests, bytes = append(requests, cell.NamesRequest{Life: windows[0].life}), size
			}
			last := &requests[len(requests)-1]
			last.Events = append(last.Events, cell.Seqs{Producer: e.Producer, Ends: ends})
		}
	}
	return requests
}

func (b *biller) askNames(ctx context.Context, slot int, requests []cell.NamesRequest) (runs.Set, map[uint64]string, error) {
	ctx, cancel := context.WithTimeout(ctx, namesPatience)
	defer cancel()
	parts, partHosts := make([]runs.Set, len(requests)), make([]map[uint64]string, len(requests))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(namesRequests)
	for i, request := range requests {
		group.Go(func() error {
			reply, err := b.sources[slot].Names(ctx, request)
			if partHosts[i] = reply.Hosts; err == nil {
				parts[i], err = runs.Decode(reply.Names)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	names, hosts := runs.Set{}, map[uint64]string{}
	for i, part := range parts {
		names.AddAll(part)
		maps.Copy(hosts, partHosts[i])
	}
	return names, hosts, nil
}

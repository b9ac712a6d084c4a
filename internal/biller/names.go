package biller

import (
	"context"
	"errors"
	"fmt"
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

// A window is committed with the names of its events, as its cell may be destroyed at any moment after, and
// `cell recover --bills` needs them all. Only a database of release 0.2 has windows that await theirs.
const (
	// A cell is asked again after this long, for as long as it is away.
	namesPatience, namesPause = 10 * time.Second, time.Second
	// A request has about this many bytes, and so many are made at once.
	namesRequestBytes, namesRequests = 48 << 10, 8
)

// unnamed is one cell's events in a window.
type unnamed struct {
	start, end  event.Time
	life        uint64
	seqs        core.Seqs
	partsEvents uint64 // as in core.Window; zero for a whole window
	lacksEvents uint64 // likewise
}

// repeat takes a window that the database has, perhaps without its names.
func (w *writer) repeat(window *core.Window) error {
	return w.update(w.ctx, func() bool { return len(w.unnamed) < 2*windowsPerCommit || !w.leads }, func() {
		for slot := range window.Seqs {
			if w.lacksNames(window, slot) {
				w.unnamed = append(w.unnamed, &core.Window{
					Start: window.Start, End: window.End, Lives: window.Lives, Seqs: window.Seqs, PartsEvents: window.PartsEvents,
				})
				return
			}
		}
	})
}

func (w *writer) lacksNames(window *core.Window, slot int) bool {
	return slot < len(window.Seqs) && window.Start >= w.session.NamedAtLoad(slot)
}

// toName returns the windows whose names go with a commit of the first so many. It is called under the lock.
func (w *writer) toName(committed int) []*core.Window {
	if committed == len(w.windows) {
		return slices.Clip(w.unnamed)
	}
	return w.unnamed[:slices.Index(w.unnamed, w.windows[committed])]
}

// heldWindow is the first window of a commit that waits for a cell. Those before it need not.
type heldWindow struct{ index int }

func (heldWindow) Error() string { return "a window waits for the names of its events" }

// addNames gives a transaction the names of some windows, and returns those. It leaves for the next
// transaction any later windows that wait for a cell.
func (w *writer) addNames(write *billdb.Write, windows []*core.Window) (_ []*core.Window, err error) {
	for {
		divisible := write.Windows
		if write.Checkpoint != nil { // the saved book has passed them all
			divisible = nil
		}
		write.Names, err = w.name(windows, divisible)
		held, isHeld := errors.AsType[heldWindow](err)
		if !isHeld {
			return windows, err
		}
		windows, write.Windows = windows[:slices.Index(windows, write.Windows[held.index])], write.Windows[:held.index]
	}
}

// askCells asks all the cells at once for the names of some windows' events, for a commit that closes some of them.
func (w *writer) askCells(ctx context.Context, windows, closing []*core.Window) ([]billdb.Named, error) {
	names := make([][]billdb.Named, len(w.sources))
	group, ctx := errgroup.WithContext(ctx)
	for slot := range names {
		var queue []unnamed
		for _, window := range windows {
			if w.lacksNames(window, slot) {
				queue = append(queue, unnamed{window.Start, window.End, window.Lives[slot], window.Seqs[slot], window.PartsEvents, window.LacksEvents})
			}
		}
		group.Go(func() (err error) {
			names[slot], err = w.nameEvents(ctx, slot, queue, closing)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(names...), err
}

// nameEvents waits for a cell that is away, unless the first that are closing can do without it. It goes
// on without a cell that can never answer.
func (b *biller) nameEvents(ctx context.Context, slot int, queue []unnamed, closing []*core.Window) (all []billdb.Named, err error) {
	for len(queue) > 0 {
		windows := consecutive(queue)
		first, to, name := windows[0], windows[len(windows)-1].end, b.pin.Cells[slot].Name
		names, hosts, err := b.askNames(ctx, slot, namesRequestsFor(windows))
		switch code := cell.CodeOf(err); {
		case err == nil:
			all = append(all, billdb.Named{
				Slot: slot, Life: first.life, From: first.start, To: to, Names: names, Hosts: hosts, PartsEvents: first.partsEvents, LacksEvents: first.lacksEvents,
			})
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case code == cell.CursorDiverged: // its record has been given, so no more may close from that life
			return nil, fmt.Errorf("%w: %s: %w", errReread, name, err)
		case code == cell.Unavailable || code == cell.Forbidden || errors.Is(err, context.DeadlineExceeded):
			waits := windows[max(0, slices.IndexFunc(windows, func(u unnamed) bool { return len(u.seqs) > 0 }))].start
			if i := slices.IndexFunc(closing, func(w *core.Window) bool { return w.Start == waits }); i > 0 {
				return nil, heldWindow{i}
			}
			b.Log.Warn("a window waits for the names of its events", "cell", name, "window", waits, "error", err)
			clock.Sleep(ctx, namesPause)
			continue
		default:
			b.Log.Warn("some closed windows lack their events' names, so `cell recover --bills` cannot use them",
				"cell", name, "from", first.start, "to", to, "error", err)
		}
		queue = queue[len(windows):]
	}
	return all, nil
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

func (b *biller) askNames(ctx context.Context, slot int, requests []cell.NamesRequest) (runs.Set, map[uint64]event.Producer, error) {
	ctx, cancel := context.WithTimeout(ctx, namesPatience)
	defer cancel()
	parts, partHosts := make([]runs.Set, len(requests)), make([]map[uint64]event.Producer, len(requests))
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
	names, hosts := runs.Set{}, map[uint64]event.Producer{}
	for i, part := range parts {
		names.AddAll(part)
		maps.Copy(hosts, partHosts[i])
	}
	return names, hosts, nil
}

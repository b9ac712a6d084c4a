package biller

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/reader"
)

// fakeCell serves one landing order of a history, an entry to a page.
type fakeCell struct {
	id, life  uint64
	window    time.Duration
	pages     []reader.Page
	shared    uint64        // so many pages are the same in earlier lives
	dropped   uint64        // by retention
	forgets   bool          // whether it retains nothing for a second reading
	refuses   bool          // whether it then refuses a cursor or a range, as one that retention has cut into
	nameless  bool          // whether it knows no request for names, as under release 0.1
	pace      time.Duration // the wait before each page
	droppedBy string
	memory    *cellMemory // nil for a cell that witnesses nothing
	// beforeReread is called as a second reading begins. It may send pages of its own.
	beforeReread func(ctx context.Context, visit func(*reader.Page) error) error

	mu         sync.Mutex
	hosts      []cell.Host
	clock      event.Time
	watermark  event.Time    // that it answers with, whatever its pages have
	cutoff     event.Time    // likewise
	manifest   cell.Manifest // of any window that it is asked about
	heldBy     []cell.Holder
	marked     bool // as dropped
	onMarked   func()
	starts     []cell.Cursor // where each stream began
	registered []cell.Cursor
}

// cellsOf lands a history. Each life lands it in another order.
func cellsOf(h billingtest.History, life uint64) (cells []*fakeCell) {
	for i := range h.Cells {
		id := uint64(100 + i)
		c := &fakeCell{id: id, life: life, window: h.Window, pages: h.Pages(i, id, life)}
		cells = append(cells, c)
	}
	return cells
}

// sealing counts the pages up to the one whose watermark reaches t.
func (c *fakeCell) sealing(t event.Time) uint64 {
	return uint64(1 + slices.IndexFunc(c.pages, func(p reader.Page) bool { return p.Watermark >= t }))
}

func (c *fakeCell) Cell() string { return string(rune(c.id)) }

func (c *fakeCell) Witness(_ context.Context, request cell.WitnessRequest) (cell.Testimony, error) {
	if c.memory == nil {
		return cell.Testimony{}, nil
	}
	return c.memory.witness(request), nil
}

func (c *fakeCell) Status(context.Context) (cell.Status, error) {
	return cell.Status{Cell: c.Cell(), CellID: c.id, DroppedBy: c.droppedBy, WindowSeconds: int64(c.window / time.Second)}, nil
}

func (c *fakeCell) Hosts(context.Context) ([]cell.Host, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hosts, nil
}

func (c *fakeCell) Watermark(context.Context) (cell.Watermark, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cell.Watermark{Watermark: c.watermark, Cutoff: c.cutoff, CellClock: c.clock, HeldBy: c.heldBy}, nil
}

func (c *fakeCell) Window(context.Context, event.Time) (cell.Manifest, error) {
	return c.manifest, nil
}

func (c *fakeCell) Unregister(_ context.Context, name string) error {
	c.memory.register(name, nil)
	return nil
}

func (c *fakeCell) Progress(context.Context, string, cell.Cursor, int) (cell.PassedBacklog, error) {
	return cell.PassedBacklog{}, nil
}

func (c *fakeCell) MarkDropped(context.Context, string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := checkLeft(c.hosts); err != nil {
		return err
	}
	if c.marked = true; c.onMarked != nil {
		c.onMarked()
	}
	return nil
}

// Names takes each producer for one run.
func (c *fakeCell) Names(_ context.Context, request cell.NamesRequest) (cell.Names, error) {
	if c.nameless {
		return cell.Names{}, cell.Errorf(cell.NotFound, "no such path")
	}
	names, hosts := runs.Set{}, map[uint64]event.Producer{}
	for _, e := range request.Events {
		run := runs.Derived([]byte(e.String()), "")
		names.Add(run, runs.RangesOf(e.Ends))
		hosts[uint64(run)] = e.Producer
	}
	return cell.Names{Names: names.Encode(), Hosts: hosts}, nil
}

func (c *fakeCell) RegisterClosed(_ context.Context, name string, cursor cell.Cursor, closed event.Time) error {
	c.memory.register(name, &closed)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.registered = append(c.registered, cursor)
	return nil
}

func (c *fakeCell) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	from := options.From
	c.mu.Lock()
	c.starts = append(c.starts, from)
	c.mu.Unlock()
	switch {
	case c.refuses && !options.Follow && (!from.IsZero() || options.Since != event.Unset):
		return cell.Errorf(cell.CursorExpired, "dropped")
	case c.forgets && !options.Follow:
		from.Index = uint64(len(c.pages))
	case from.IsZero():
		from.Index = c.dropped
	case from.Life != c.life && from.Index > c.shared:
		return cell.Errorf(cell.CursorDiverged, "another life")
	case from.Index > uint64(len(c.pages)):
		return cell.Errorf(cell.Unavailable, "behind")
	case from.Index < c.dropped:
		return cell.Errorf(cell.CursorExpired, "dropped")
	}
	if c.beforeReread != nil && !options.Follow {
		if err := c.beforeReread(ctx, visit); err != nil {
			return err
		}
	}
	opening := reader.Page{Cursor: cell.Cursor{Cell: c.id, Life: c.life, Index: from.Index}}
	if from.Index > 0 {
		opening.Watermark, opening.Cutoff = c.pages[from.Index-1].Watermark, c.pages[from.Index-1].Cutoff
	}
	for _, page := range append([]reader.Page{opening}, c.pages[from.Index:]...) {
		time.Sleep(c.pace)
		if err := visit(&page); err != nil {
			return err
		}
	}
	if !options.Follow {
		return io.EOF
	}
	<-ctx.Done()
	return ctx.Err()
}

package biller

import (
	"context"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// namesAhead is the requests for a window's names and for the cells' clocks, which run while the window's last slice is being billed.
type namesAhead struct {
	start  event.Time
	wait   func() ([]billdb.Named, error)
	clocks func() cellClocks
	cancel context.CancelFunc
}

// askAhead begins to name the events of a window that core.Closer.Outline has given.
func (w *writer) askAhead(outline *core.Window) {
	ctx, cancel := context.WithCancel(w.ctx)
	ahead := &namesAhead{start: outline.Start, cancel: cancel}
	ahead.wait = sync.OnceValues(func() ([]billdb.Named, error) { return w.askCells(ctx, []*core.Window{outline}, nil) })
	ahead.clocks = sync.OnceValue(func() cellClocks { return w.askClocks(ctx) })
	go func() { _, _ = ahead.wait() }() // later calls get the same results
	go ahead.clocks()
	w.ahead.Swap(ahead).end()
}

// end stops the request, if there is one.
func (a *namesAhead) end() {
	if a != nil {
		a.cancel()
		_, _ = a.wait() // only so that nothing outlasts the pass
		a.clocks()
	}
}

// name returns the names of some windows' events, for a commit that closes some of them.
func (w *writer) name(windows, closing []*core.Window) ([]billdb.Named, error) {
	ahead := w.ahead.Load()
	if ahead == nil || len(windows) != 1 || windows[0].Closed != nil || windows[0].PartsEvents > 0 || windows[0].Start != ahead.start ||
		!w.ahead.CompareAndSwap(ahead, nil) {
		return w.askCells(w.ctx, windows, closing)
	}
	defer ahead.end()
	if w.needsNumber() {
		w.clocks = ahead.clocks()
	}
	return ahead.wait()
}

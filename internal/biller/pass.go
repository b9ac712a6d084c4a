package biller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// queuedWindows is how many sealed windows may wait to be closed.
const queuedWindows = 64

// pass bills from the last commit on, in stages that work at the same time: a reader for each cell,
// the folding stage, the closing stage, and a commit.
type pass struct {
	*biller
	jobs chan job // from folding to closing
	// unclosed counts the windows that have been sealed and not closed, and freed tells of a fall.
	unclosed atomic.Int32
	freed    chan struct{}
	// previewWanted is set by the closing stage, and cleared by the folding stage as it answers.
	previewWanted atomic.Bool
	wake          chan struct{} // the folding stage
}

// job is a sealed window, a preview of those after the last, or why the next must stay open.
type job struct {
	*billing.Window
	manifests []cell.Manifest // by cell
	// before and after are the cursors to resume from, for the window's start and end.
	before, after []cell.Cursor
	preview       *billing.Preview
	refusal       error
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// pass runs until an error.
func (b *biller) pass(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	p := &pass{biller: b, jobs: make(chan job, queuedWindows), freed: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
	closer, err := p.load(ctx)
	if err != nil {
		return err
	}
	folder := p.newFolding(closer.book.Folder(closer.saved), closer.saved)
	defer folder.Discard()
	var stages sync.WaitGroup
	for i, f := range folder.feeds {
		since := closer.saved
		stages.Go(func() { stop(p.read(ctx, i, f, since)) })
	}
	stages.Go(func() { stop(folder.run(ctx)) })
	stop(closer.run(ctx))
	stages.Wait()
	return context.Cause(ctx)
}

func (p *pass) load(ctx context.Context) (*closing, error) {
	var state billdb.State
	if err := p.ask(ctx, func(ctx context.Context) (err error) { state, err = p.db.Load(ctx); return err }); err != nil {
		return nil, err
	}
	c := &closing{pass: p, committed: state.ClosedThrough, next: state.From, saved: state.From, closedAt: time.Now(), cursors: map[event.Time][]cell.Cursor{}}
	c.book = p.newBook(func(keys []billing.Key, visit func([]byte) error) error {
		if err := c.writing.wait(); err != nil { // it may have the keys
			return err
		}
		return p.ask(ctx, func(ctx context.Context) error { return p.db.Recall(ctx, keys, visit) })
	})
	if state.Billed {
		p.From = event.Unset
	} else if c.committed != event.Unset && !p.upToFirst(c.committed) {
		return nil, fmt.Errorf("the database has left out the windows before %v; give --from that time or a later one, or use a new --db", c.committed)
	}
	if c.committed != event.Unset {
		if err := c.book.Load(state.Shards); err != nil {
			return nil, err
		} else if state.From == event.Unset {
			return nil, fmt.Errorf("%w: it has no cursors", billing.ErrBadState)
		}
	}
	p.Log.Info("billing", "cells", len(p.sources), "window", p.window, "closed_through", c.committed, "reader", p.Name)
	return c, nil
}

// upToFirst reports whether the window at start is the first that From keeps, or one before it.
func (b *biller) upToFirst(start event.Time) bool { return start < b.From.Add(b.window) }

func (b *biller) newBook(recall func([]billing.Key, func([]byte) error) error) *billing.Book {
	return billing.New(billing.Options{
		Cells: len(b.sources), Window: b.window, Verbatim: b.verbatim, Retraces: b.retraces,
		MaxBytes: b.bookBytes(), MaxDormant: b.maxDormant(), Scratch: b.scratch, Recall: recall,
	})
}

// explain names the cell of a LateError.
func (b *biller) explain(err error) error {
	if late, ok := errors.AsType[*billing.LateError](err); ok {
		return fmt.Errorf("cell %q broke its watermark: %w", b.pin.Cells[late.Cell].Name, err)
	}
	return err
}

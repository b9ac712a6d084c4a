package biller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
)

const (
	// queuedSlices is how many sealed slices may wait to be billed.
	queuedSlices = 64
	// grace is how long a pass that is ending has to commit its windows, and a last checkpoint.
	grace = 5 * time.Second
)

// pass bills from the last checkpoint on, in stages that work at the same time: a reader for each
// cell, the folding stage, the closing stage, the drafting stage and the writer.
type pass struct {
	*biller
	vigil    *vigil.Vigil
	recorder *transcript.Recorder // see keep.go
	tails    []*tail              // by slot
	losses   []*lossWatch         // likewise
	encoder  transcript.Encoder   // for the tails
	copier   copier
	jobs     chan job // from folding to closing
	pace     *backlogPace
	// unclosed counts the slices that have been sealed and not billed, and freed tells of a fall.
	unclosed atomic.Int32
	freed    chan struct{}
	// sealedThrough is the end of the last slice that has been queued, and queuedThrough that of the last window.
	sealedThrough, queuedThrough atomic.Int64
	// hasPart says that a part is queued or being billed. There is one at a time, so that the most urgent goes next.
	hasPart atomic.Bool
	// level says that the biller has caught up with the cells, and they with their hosts.
	level atomic.Bool
	// low is the lowest of the cells' watermarks. See room.go for needsRoom.
	low       atomic.Int64
	needsRoom atomic.Bool
	// wantsSave asks for a checkpoint. See tail.go.
	wantsSave atomic.Bool
	// latest is about the highest time that any cell has shown.
	latest atomic.Int64
	// For the drafting stage: whether the closing stage leads and has time to spare, whether the folding
	// stage is reading a backlog, and the size of the open slices.
	atLeisure, backlogged atomic.Bool
	openBytes             atomic.Int64
	unhushed              atomic.Bool   // whether the closing stage leads, and no window's end is near
	wake                  chan struct{} // the folding stage
}

// job is a sealed slice, or a part of an open window.
type job struct {
	sealed *core.Sealed
	part   *core.Part
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// pass runs until an error. If rewind is set, it begins at the base checkpoint.
func (b *biller) pass(ctx context.Context, rewind bool) error {
	session, err := query(ctx, b, b.db.Load)
	if err != nil {
		return err
	}
	if !b.pin.Matches(session.Pin()) {
		return errRepinned
	}
	p := &pass{biller: b, jobs: make(chan job, queuedSlices+1), freed: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
	p.pace = newBacklogPace(len(b.sources), runtime.GOMAXPROCS(0), b.window)
	leave, err := p.joinRoster(ctx, session)
	if err != nil {
		return err
	}
	defer leave()
	if err := p.awaitSave(ctx, session); err != nil {
		return err
	}
	if err := b.resume(ctx, session, rewind); err != nil {
		return err
	}
	err = p.bill(ctx, session, rewind)
	// Retention follows the biller that commits, and so do the database's pages. So what one that has
	// been overtaken fails to find is no fault. Every standby counts as overtaken, so the cause is kept for the log.
	if ctx.Err() == nil && !isRivals(err) && !errors.Is(err, errRepinned) && errors.Is(b.ask(ctx, session.Verify), billdb.ErrOvertaken) {
		return fmt.Errorf("%s; %w", err.Error(), errFailedBeside)
	}
	return err
}

var errFailedBeside = fmt.Errorf("meanwhile %w", billdb.ErrOvertaken)

// joinRoster tells other billers of this one, until leave is called.
func (p *pass) joinRoster(ctx context.Context, session *billdb.Session) (leave func(), err error) {
	var files []int64
	if last := session.Saved().Checkpoint; last != nil {
		files = last.Files()
	}
	p.vigil = vigil.New(p.db, session.Name(), files, p.Log)
	if err := p.ask(ctx, p.vigil.Look); err != nil {
		return nil, err
	}
	watching, stop := context.WithCancel(context.WithoutCancel(ctx)) // a biller that is stopping still commits
	var running sync.WaitGroup
	running.Go(func() { p.vigil.Run(watching) })
	return func() {
		stop()
		running.Wait()
	}, nil
}

// resume readies a session that has just been loaded, and tells how far it has come.
func (b *biller) resume(ctx context.Context, session *billdb.Session, rewind bool) (err error) {
	if rewind && session.Base() != nil {
		err = b.ask(ctx, session.Rewind)
	}
	if err == nil && b.ByTenant {
		err = b.ask(ctx, session.CloseByTenant)
	}
	if err != nil {
		return err
	}
	if now := session.Closed(); !now.Includes(b.closed) {
		b.Log.Error("the database's closed_through has gone back, for all tenants or for some, as after a failover that lost commits; "+
			"the windows between will be closed again, and whoever has read them must not charge them twice",
			"was", b.closed.Whole, "closed_through", now.Whole, "was_for_some", b.closed.Tenants.Through, "for_some", now.Tenants.Through)
		b.closed = now
		return errRepinned // so that it is compared with the cells first
	}
	b.noteClosed(session)
	closed := b.closed.Whole
	b.Log.Info("billing", "cells", len(b.sources), "window", b.window, "closed_through", closed, "reader", b.Name, "memory_mib", b.Memory>>20)
	if b.OnResumed != nil {
		b.OnResumed(closed, b.window)
	}
	return b.recallFindings(ctx)
}

// recallFindings tells of what an earlier biller left unresolved or closed with a loss, and may not have lived to report.
func (b *biller) recallFindings(ctx context.Context) error {
	if b.OnRecalled == nil {
		return nil
	}
	return b.ask(ctx, func(ctx context.Context) error {
		unresolvedAt, err := b.db.LastUnresolved(ctx, event.TimeOf(time.Now()))
		if err != nil {
			return err
		}
		lossAt, err := b.db.LastLoss(ctx)
		if err == nil {
			b.OnRecalled(unresolvedAt, lossAt)
		}
		return err
	})
}

// bill runs the stages. Reading stops first, and the writer last.
func (p *pass) bill(ctx context.Context, session *billdb.Session, rewound bool) error {
	reading, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	writing, abort := context.WithCancelCause(context.WithoutCancel(ctx))
	defer abort(nil)
	base, saved, drafter := session.Base(), session.Saved(), session.Drafter()
	saved.LastFile = firstFile(&saved) - 1
	if rewound && saved.Checkpoint != base {
		saved.Checkpoint, saved.Rewound = base, saved.Checkpoint
	}
	since := saved.ClosedThrough
	if saved.Checkpoint != nil {
		since = max(since, saved.Checkpoint.Through())
	}
	p.recorder = transcript.NewRecorder(rand.Int64(), fold.NewGrid(p.window, 0, 0), since, 2*p.stagedBytes(), cmp.Or(p.pourBytes, transcript.PageBytes))
	p.tails = p.newTails()
	defer func() {
		for _, t := range p.tails {
			t.skipTo(event.MaxTime)
		}
	}()
	w := newWriter(writing, p, session)
	p.writing.Store(w)
	defer p.writing.Store(nil)
	standby, err := p.takeRole(ctx, w, &saved)
	if err != nil {
		return err
	}
	p.losses = p.newLossWatches(standby != nil)
	var stages sync.WaitGroup
	stages.Go(func() {
		err := w.run()
		stop(err)
		abort(err)
	})
	stages.Go(func() {
		<-reading.Done()
		select {
		case <-time.After(grace):
			abort(context.Cause(reading))
		case <-writing.Done():
		}
	})
	began := time.Now()
	intake, closer, err := core.New(p.coreConfig(reading, w), saved)
	if err == nil {
		defer intake.Discard()
		w.newScratch, w.onClosed = closer.Book().Scratch, closer.Book().Committed
		p.Log.Debug("loaded the checkpoint", "as_of", closer.Book().AsOf, "took", time.Since(began))
		intake.AbridgeFrom = since
		folder := p.newFolding(intake, base, closer.Book().AsOf)
		folder.onYield = func(yields bool) { _ = w.update(writing, nil, func() { w.yielding = yields }) }
		for i, f := range folder.feeds {
			stages.Go(func() { stop(p.read(reading, i, f, folder.since)) })
		}
		stages.Go(func() {
			defer p.copier.wait()
			if err := folder.foldLost(reading, saved.Checkpoint); err != nil {
				stop(err)
			}
			stop(folder.run(reading))
		})
		stages.Go(func() { p.keepTails(reading, w) })
		stages.Go(func() { p.watchRoom(reading, w) })
		stages.Go(func() { p.watchProof(reading) })
		stages.Go(func() { p.watchStall(reading, intake) })
		stages.Go(func() { p.makeSubtotals(reading) })
		stages.Go(func() { p.paceBacklogs(reading, w, intake) })
		stages.Go(func() {
			if err := p.changeCloseAt(reading, w); err != nil {
				stop(err)
			}
		})
		stages.Go(func() { stop(w.watchLead(reading)) })
		stages.Go(func() { stop((&drafting{p, intake, closer.Book(), drafter}).run(reading)) })
		if p.Beside != nil {
			stages.Go(func() { p.Beside(reading, intake) })
		}
		closing := newClosing(p, closer, w, saved.Checkpoint, standby)
		if standby != nil {
			p.vigil.Need(standby.inherited)
		}
		if rewound || p.hasRival { // which may have rewound
			closing.saveAt = saved.ClosedThrough
		}
		if saved.Rewound != nil {
			err = closing.replaceRewound()
		}
		if err == nil {
			err = closing.run(reading, ctx)
		}
	}
	stop(err)
	w.finish()
	stages.Wait()
	w.ahead.Load().end()
	if closing, _ := w.isClosing(); closing && isRivals(context.Cause(reading)) {
		p.lostCloses++
	}
	return context.Cause(reading)
}

func (p *pass) coreConfig(ctx context.Context, w *writer) core.Config {
	config := core.Config{
		From: p.From, ByTenant: p.ByTenant,
		Options: billing.Options{
			Window: p.window, MaxBytes: p.bookBytes(), MaxDormant: p.maxDormant(), Scratch: p.scratch, TrailBytes: p.trailBytes(),
			FreeScratch: p.shortenTails,
			Pages:       w.forBook(), Spread: spread.Tasks, Workers: runtime.GOMAXPROCS(0),
			Reread: func(cell int, since event.Time, filter billing.Filter, visit func(billing.Batch) bool) error {
				defer w.labour.reread()()
				return p.reread(ctx, cell, since, filter, func(batch billing.Batch) bool {
					w.labour.bill()()
					return visit(batch)
				})
			},
			Posted: w.posted, History: p.History, Now: func() event.Time { return event.TimeOf(time.Now()) }, CloseAt: p.pin.CloseAt,
		},
		Billed: func(from, to event.Time) ([]core.Billed, error) {
			return query(ctx, p.biller, func(ctx context.Context) ([]core.Billed, error) { return p.db.Billed(ctx, from, to) })
		},
		OnFolded: func(batches []billing.Batch) {
			p.copier.then(func() {
				w.recorder.Add(batches)
				p.addToTails(batches)
			})
		},
		WrittenOff: func(slot int, m cell.Manifest, closedEarlier event.Time) (bool, error) {
			return p.writtenOff(ctx, slot, m, closedEarlier)
		},
		RecordOf: func(slot int, closedThrough event.Time) (core.Record, error) {
			return p.recordOf(ctx, slot, closedThrough)
		},
		OnDispute: func(u billing.Unresolved) {
			p.Log.Warn("a recovered cell has other events in a closed window; its bill stands", "window", u.For, "cell", u.Cell, "detail", u.Detail)
		},
	}
	for _, c := range p.pin.Cells {
		config.Names = append(config.Names, c.Name)
		config.Tenures = append(config.Tenures, c.Tenure)
	}
	return config
}

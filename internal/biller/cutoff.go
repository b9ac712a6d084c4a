package biller

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// The pin has each change of --close-at, and every biller goes by that. A change ends all passes, and the next ones read
// nothing from a cell until they have told it of the change.
//
// A biller whose flag differs from the pin at its start changes the pin once, when it leads. From then on it follows the pin, so
// two billers with different flags do not take turns.

// checkCutoffLevel refuses --close-at cutoff for a cell that has no cutoff.
func (b *biller) checkCutoffLevel(name string, t cell.Testimony) error {
	if b.AtCutoff && t.Level < cell.CutoffLevel {
		return fmt.Errorf("--close-at cutoff needs level %d, and cell %q is below that: raise its level, or leave the flag out", cell.CutoffLevel, name)
	}
	return nil
}

// restoreCloseAt gives the database the changes that a cell shows it to have lost. It returns errRepinned if there are any.
func (r *registrar) restoreCloseAt(ctx context.Context, pin billdb.Pin, own witness.Own, t cell.Testimony) error {
	lost, err := witness.Unknown(own, t)
	if err != nil {
		return err
	}
	if len(lost) == 0 {
		return nil
	}
	restored, err := query(ctx, r.biller, func(ctx context.Context) (bool, error) { return r.db.RestoreCloseAt(ctx, pin, lost) })
	if err != nil {
		return err
	}
	if restored {
		r.Log.Warn("a cell has changes of --close-at that the database lacks; it takes them, so that its rows stay the same", "cell", r.Cell(), "from", lost[0].From)
	}
	return errRepinned
}

// checkCuts is witness.CheckCuts.
func (r *registrar) checkCuts(ctx context.Context, own witness.Own, t cell.Testimony) error {
	if len(own.CloseAt) == 0 {
		return nil
	}
	last, err := query(ctx, r.biller, func(ctx context.Context) (billdb.Window, error) { return r.db.LastWindow(ctx, event.MaxTime) })
	if err != nil {
		return err
	}
	first := event.Unset
	if last.End == event.Unset { // later, --from has no effect
		first = core.Ceiling(r.From, r.window)
	}
	if err := witness.CheckCuts(own, t, first, r.AcceptLoss); err != nil {
		return fmt.Errorf("cell %q: %w", r.Cell(), err)
	}
	return nil
}

// changeCloseAt makes the pin agree with the flag, and then returns errRepinned. It returns nil if there is nothing to do.
func (p *pass) changeCloseAt(ctx context.Context, w *writer) error {
	for slot, c := range p.pin.Cells {
		if c.Dropped() {
			continue
		}
		select {
		case <-p.registrars[slot].witnessed: // so the pin lacks no change
		case <-ctx.Done():
			return nil
		}
	}
	p.followsCloseAt = p.followsCloseAt || p.pin.CloseAt.Last(event.MaxTime).Cutoff == p.AtCutoff
	for warnedAt := time.Now().Add(p.silence - time.Minute); !p.followsCloseAt && ctx.Err() == nil; clock.Sleep(ctx, pinInterval/4) {
		if w.lastLead.Load() == nil {
			continue
		}
		from, level, err := p.firstUnclosable(ctx)
		if err != nil {
			if time.Since(warnedAt) > time.Minute {
				warnedAt = time.Now()
				p.Log.Warn("--close-at cannot take effect yet, so windows close as before", "why", err)
			}
			continue
		}
		change := cell.CloseAtChange{From: from, Cutoff: p.AtCutoff}
		p.followsCloseAt, err = query(ctx, p.biller, func(ctx context.Context) (bool, error) { return p.db.ChangeCloseAt(ctx, p.pin, change, level) })
		if err != nil {
			return err
		}
		return errRepinned
	}
	return nil
}

// firstUnclosable returns the start of the first window that no biller can have closed under this database's ids, even in a commit
// that has been lost, and the lowest of the cells' levels. If the change cannot be made now, it says why.
func (b *biller) firstUnclosable(ctx context.Context) (from event.Time, level int, err error) {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	pin, err := b.db.Pinned(ctx) // for its home, which is set after the biller's start
	if err != nil {
		return from, level, err
	}
	own, due, level := b.own(pin, *b.reached.Load()), event.MaxTime, cell.HighestLevel
	var cutsKeptFrom event.Time
	for slot, c := range b.pin.Cells {
		if c.Dropped() {
			continue
		}
		s, err := b.askAboutChange(ctx, b.sources[slot], own)
		if err != nil {
			return from, level, fmt.Errorf("cell %q: %w", c.Name, err)
		}
		from, due, level, cutsKeptFrom = max(from, s.closed), min(due, s.due), min(level, s.level), max(cutsKeptFrom, s.cutsKeptFrom)
	}
	if from = max(from, due.Window(b.window)); b.AtCutoff && from < cutsKeptFrom.Window(b.window) {
		return from, level, fmt.Errorf("a cell no longer retains what it had at the cutoff of the windows before %v, which must wait for the watermark", cutsKeptFrom.Window(b.window))
	}
	return from, level, nil
}

// changeLimits is what one cell has to say of a change of --close-at.
type changeLimits struct {
	closed       event.Time // for some tenant, under the database's ids
	due          event.Time // the windows before this can have closed for every tenant
	cutsKeptFrom event.Time
	level        int
}

func (b *biller) askAboutChange(ctx context.Context, s source, own witness.Own) (l changeLimits, err error) {
	t, err := s.Witness(ctx, cell.WitnessRequest{})
	if err != nil {
		return l, err
	}
	if l.closed, err = witness.MayChangeFrom(own, t); err != nil {
		return l, err
	}
	w, err := s.Watermark(ctx)
	if err != nil {
		return l, err
	}
	l.due, l.level = b.pin.CloseAt.Due(w.Watermark, w.Cutoff), t.Level
	err = s.each(ctx, reader.StreamOptions{Follow: true, Bare: true}, func(oldest *reader.Page) error {
		defer oldest.Release()
		l.cutsKeptFrom = oldest.Cutoff
		return io.EOF
	})
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return l, err
}

// announceCloseAt logs the latest change, if it is new to this biller.
func (b *biller) announceCloseAt(was billdb.Pin) {
	last, way := b.pin.CloseAt.Last(event.MaxTime), "windows close at the watermark"
	if last.Cutoff {
		way = "windows close at the cutoff"
	}
	switch {
	case last == was.CloseAt.Last(event.MaxTime):
	case last.From == event.Unset:
		b.Log.Info(way)
	default:
		b.Log.Info(way, "from", last.From)
	}
}

// recordOf is core.Config.RecordOf. It refuses a recovery whose cutoff does not wait for all the events of the closed windows.
func (b *biller) recordOf(ctx context.Context, slot int, closedThrough event.Time) (core.Record, error) {
	t, err := b.awaitTestimony(ctx, b.sources[slot], cell.WitnessRequest{})
	if err != nil {
		return core.Record{}, err
	}
	if max(t.Published, b.AcceptLoss) < closedThrough {
		return core.Record{}, fmt.Errorf("its --watermark was %v, and windows are closed at the cutoff through %v. Events between the two may be billed twice or never. "+
			"To go on all the same, give --accept-loss %[2]v; `plimsoll bills --unresolved` then lists each window that is affected", t.Published, closedThrough)
	}
	return query(ctx, b, func(ctx context.Context) (core.Record, error) { return b.db.RecordOf(ctx, slot, closedThrough) })
}

// watchProof tells OnProven of the last closed window, whichever biller has closed it.
func (p *pass) watchProof(ctx context.Context) {
	const interval = 100 * time.Millisecond
	for told := event.Unset; p.OnProven != nil && len(p.pin.CloseAt) > 0 && clock.Sleep(ctx, interval); {
		if closed := event.Time(p.published.Load()); closed != told {
			w, err := query(ctx, p.biller, func(ctx context.Context) (billdb.Window, error) { return p.db.LastWindow(ctx, closed) })
			if err != nil {
				continue
			}
			if told = closed; w.End != event.Unset {
				p.OnProven(w.CompleteThrough, len(w.Passed))
			}
		}
	}
}

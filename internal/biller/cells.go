package biller

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// pinInterval is how often a biller looks whether another has changed the cells. One that is waiting
	// for a cell that has been dropped makes no commit, which would have told it.
	pinInterval = time.Second
	// cellPatience is how long a cell has to answer before that is logged.
	cellPatience = 5 * time.Second
)

// errRepinned says that the biller must match its sources with the database's cells again.
var errRepinned = errors.New("the cells have changed")

// named is a source that has said which cell it is, or has refused to.
type named struct {
	source
	status cell.Status
	err    error
	index  int // among the sources
}

func (n *named) cell() billdb.Cell { return billdb.Cell{ID: n.status.CellID, Name: n.status.Cell} }

// rollCall finds out which cell each source is.
type rollCall struct {
	answers chan named // has room for all
	heard   []named
	began   time.Time
}

func (r *rollCall) silent() int { return cap(r.answers) - len(r.heard) }

func (r *rollCall) find(id uint64) int {
	return slices.IndexFunc(r.heard, func(n named) bool { return n.status.CellID == id })
}

// take notes an answer, unless it cannot be billed beside the others.
func (r *rollCall) take(n named) error {
	switch {
	case n.err != nil:
		return n.err
	case r.find(n.status.CellID) >= 0:
		return fmt.Errorf("cell %q is named twice: give one --store for each cell, with commas between its replicas", n.status.Cell)
	case len(r.heard) > 0 && n.status.WindowSeconds != r.heard[0].status.WindowSeconds:
		other := r.heard[0].status
		return fmt.Errorf("cell %q has windows of %ds and cell %q of %ds; they must be the same", n.status.Cell, n.status.WindowSeconds, other.Cell, other.WindowSeconds)
	}
	r.heard = append(r.heard, n)
	return nil
}

// lacksOnlyDropped reports whether the sources that have been silent for a while can all be cells that were dropped, or are lost.
// It also names those of them that may have been resumed.
func (b *biller) lacksOnlyDropped(pin billdb.Pin) (only bool, doubtful []string) {
	dropped := 0
	for _, c := range pin.Cells {
		if b.roll.find(c.ID) >= 0 {
			continue
		}
		if !c.Dropped() && !b.isToBeLost(c) {
			return false, nil
		}
		if !b.mayBeSilent(pin, c) {
			continue
		}
		if dropped++; b.mayHaveBeenResumed(c) {
			doubtful = append(doubtful, c.Name)
		}
	}
	return len(b.roll.heard) > 0 && b.roll.silent() <= dropped && time.Since(b.roll.began) > cellPatience, doubtful
}

// awaitCell returns the answer of the source with that number, from 0.
func (b *biller) awaitCell(ctx context.Context, s source, i int) named {
	for warnedAt := (time.Time{}); ; {
		attempt, cancel := context.WithTimeout(ctx, cellPatience)
		status, err := s.Status(attempt)
		cancel()
		if cell.CodeOf(err) != cell.Unavailable || ctx.Err() != nil {
			return named{s, status, err, i}
		}
		if time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			b.Log.Warn("waiting for a cell", "store", i+1, "error", err)
		}
	}
}

// hear waits for every source that the database may need.
func (b *biller) hear(ctx context.Context) error {
	for warnedAt := (time.Time{}); b.roll.silent() > 0; {
		select {
		case n := <-b.roll.answers:
			if err := b.roll.take(n); err != nil {
				return err
			}
			if len(b.roll.answers) > 0 {
				continue
			}
		case <-time.After(pinInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		pin, err := query(ctx, b, b.db.Pinned)
		if err != nil {
			return err
		}
		awaited := slices.ContainsFunc(b.AddCells, func(name string) bool { return !b.roll.hasName(name) && !pinnedByName(pin, name) })
		awaited = awaited || slices.ContainsFunc(b.ResumeCells, func(name string) bool { return !b.roll.hasName(name) })
		onlyDropped, doubtful := b.lacksOnlyDropped(pin)
		if b.roll.silent() == 0 || !awaited && (onlyDropped && len(doubtful) == 0 || b.mayStartWithout(pin)) {
			break
		}
		if onlyDropped && !awaited && time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			b.warnOfSilentDropped(doubtful...)
		}
	}
	return nil
}

func (r *rollCall) hasName(name string) bool {
	return slices.ContainsFunc(r.heard, func(n named) bool { return n.status.Cell == name })
}

func pinnedByName(pin billdb.Pin, name string) bool {
	return slices.ContainsFunc(pin.Cells, func(c billdb.Cell) bool { return c.Name == name })
}

// identify matches the sources with the database's cells, and adds those that it is told to.
func (b *biller) identify(ctx context.Context) (err error) {
	if err := b.hear(ctx); err != nil {
		return err
	}
	if err := b.checkNew(ctx); err != nil {
		return err
	}
	slices.SortFunc(b.roll.heard, func(a, b named) int { return cmp.Compare(a.status.CellID, b.status.CellID) })
	want := billdb.Pin{WindowSeconds: b.roll.heard[0].status.WindowSeconds, Reader: "tally-" + strings.ToLower(rand.Text()[:8])}
	for _, n := range b.roll.heard {
		want.Cells = append(want.Cells, n.cell())
	}
	was := b.pin
	if b.pin, err = query(ctx, b, func(ctx context.Context) (billdb.Pin, error) { return b.db.Pin(ctx, want) }); err != nil {
		return err
	}
	if b.owner, err = query(ctx, b, func(ctx context.Context) (string, error) { return b.db.Owner(ctx, b.pin) }); err != nil {
		return err
	}
	b.announceDropped(was)
	b.window, b.Name = b.pin.Window(), cmp.Or(b.Name, b.pin.Reader)
	for _, check := range []func() error{b.checkBilled, b.checkAdded, b.checkDropped, b.checkLost, b.checkResumed} {
		if err := check(); err != nil {
			return err
		}
	}
	if b.pin.WindowSeconds != want.WindowSeconds {
		return fmt.Errorf("the database has windows of %ds, and the cells of %ds", b.pin.WindowSeconds, want.WindowSeconds)
	}
	if slot := slices.IndexFunc(b.pin.Cells, b.isToBeLost); slot >= 0 {
		return cmp.Or(b.loseCell(ctx, slot), errRepinned)
	}
	for _, n := range b.roll.heard {
		if b.pin.Slot(n.status.CellID) < 0 {
			return cmp.Or(b.addCell(ctx, n), errRepinned)
		}
	}
	if err := b.noteStores(ctx); err != nil {
		return err
	}
	b.sources = nil
	for _, c := range b.pin.Cells {
		var s source
		if at := b.roll.find(c.ID); at >= 0 {
			s = b.roll.heard[at].source
		}
		if c.Dropped() {
			s = droppedCell{s}
		} else if s == nil {
			s = awaitedCell{}
		}
		b.sources = append(b.sources, s)
	}
	if slot := slices.IndexFunc(b.pin.Cells, b.isToBeResumed); slot >= 0 {
		return cmp.Or(b.resumeCell(ctx, slot), errRepinned)
	}
	b.ResumeCells = nil // another biller may drop them again
	return b.checkStillDropped(ctx)
}

// checkNew applies Config.CheckNew, unless this biller or another has pinned the database's cells.
func (b *biller) checkNew(ctx context.Context) error {
	isPinned := func() (bool, error) {
		pin, err := query(ctx, b, b.db.Pinned)
		return len(pin.Cells) > 0, err
	}
	if b.CheckNew == nil || len(b.pin.Cells) > 0 {
		return nil
	}
	if pinned, err := isPinned(); pinned || err != nil {
		return err
	}
	refusal := b.CheckNew(ctx)
	if pinned, err := isPinned(); refusal == nil || pinned || err != nil {
		return err
	}
	place, _ := b.db.Created()
	return fmt.Errorf("the billing database %s is new, but %w", place, refusal)
}

// checkBilled refuses to leave out a cell that the database bills.
func (b *biller) checkBilled() error {
	if b.mayStartWithout(b.pin) {
		return nil
	}
	for _, c := range b.pin.Cells {
		if c.Dropped() || b.isToBeLost(c) || b.roll.find(c.ID) >= 0 {
			continue
		}
		return fmt.Errorf("the database bills cell %q (id %d), which no --store names; a cell needs its --store until --drop-cell has dropped it, or --lost-cell if it is destroyed", c.Name, c.ID)
	}
	return nil
}

// checkAdded refuses a cell that the database does not bill, unless it is to be added under a name of its own.
func (b *biller) checkAdded() error {
	for _, name := range b.AddCells {
		if !b.roll.hasName(name) && !pinnedByName(b.pin, name) {
			return fmt.Errorf("--add-cell %s: no --store names a cell of that name", name)
		}
	}
	taken := slices.Clone(b.pin.Cells)
	for _, n := range b.roll.heard {
		c := n.cell()
		wanted, billed := slices.Contains(b.AddCells, c.Name), b.pin.Slot(c.ID) >= 0
		switch {
		case wanted && b.pin.HasDropped(c.ID):
			b.Log.Warn("--add-cell names a cell that was dropped; it is not billed without --resume-cell", "cell", c.Name)
		case billed:
		case slices.ContainsFunc(taken, func(other billdb.Cell) bool { return other.Name == c.Name }):
			return fmt.Errorf("the database does not bill cell %q (id %d), and has another cell of that name; check its --store, or give a new cell a name of its own", c.Name, c.ID)
		case !wanted:
			return fmt.Errorf("the database does not bill cell %q (id %d); to add it, give --add-cell %[1]s", c.Name, c.ID)
		}
		taken = append(taken, c)
	}
	return nil
}

// checkDropped refuses to drop what is not one cell of the database, or to leave it none.
func (b *biller) checkDropped() error {
	for _, name := range b.DropCells {
		if _, err := b.pinnedAs("--drop-cell", name); err != nil {
			return err
		}
	}
	stays := func(n named) bool {
		return !b.pin.HasDropped(n.status.CellID) && !slices.Contains(b.DropCells, n.status.Cell)
	}
	if !slices.ContainsFunc(b.roll.heard, stays) {
		return errors.New("--drop-cell would leave the database no cell")
	}
	return nil
}

// watchPin returns errRepinned once the database has other cells, or a silent source has answered.
func (b *biller) watchPin(ctx context.Context) error {
	for clock.Sleep(ctx, pinInterval) {
		asking, cancel := context.WithTimeout(ctx, b.patience)
		pin, err := b.db.Pinned(asking) // the writer tells of a database that fails
		cancel()
		if err == nil && !slices.Equal(pin.Cells, b.pin.Cells) || len(b.roll.answers) > 0 {
			return errRepinned
		}
	}
	return ctx.Err()
}

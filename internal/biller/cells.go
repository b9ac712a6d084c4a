package biller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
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

// identify matches the sources with the database's cells, and adds or gives up those that it is told to.
func (b *biller) identify(ctx context.Context) (err error) {
	if err := b.hear(ctx); err != nil {
		return err
	}
	was := b.pin
	if b.pin, err = b.pinCells(ctx); err != nil {
		return err
	}
	if b.owner, err = query(ctx, b, func(ctx context.Context) (string, error) { return b.db.Owner(ctx, b.pin) }); err != nil {
		return err
	}
	b.announceDropped(was)
	b.announceCloseAt(was)
	b.window, b.Name = b.pin.Window(), cmp.Or(b.Name, b.pin.Reader)
	if seconds := b.roll.heard[0].status.WindowSeconds; b.pin.WindowSeconds != seconds {
		return fmt.Errorf("the database has windows of %ds, and the cells of %ds", b.pin.WindowSeconds, seconds)
	}
	for _, check := range []func() error{b.checkLost, b.checkBilled, b.checkAdded, b.checkDropped} {
		if err := check(); err != nil {
			return err
		}
	}
	for _, name := range b.LostCells {
		if slot := b.pin.Named(name); slot < 0 || !b.pin.Cells[slot].Dropped() {
			return cmp.Or(b.loseCell(ctx, name), errRepinned)
		}
	}
	for _, n := range b.roll.heard {
		if b.pin.Slot(n.status.CellID) < 0 {
			return cmp.Or(b.addCell(ctx, n), errRepinned)
		}
	}
	if len(was.Cells) == 0 { // later, a status is too old to go by
		if err := b.checkNoHosts(ctx); err != nil {
			return err
		}
	}
	b.fillSlots()
	closed, err := query(ctx, b, b.db.Closed)
	b.reached.Store(&closed)
	return err
}

// fillSlots gives each of the database's cells its source and registrar.
func (b *biller) fillSlots() {
	b.sources, b.registrars = nil, nil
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
		b.sources, b.registrars = append(b.sources, s), append(b.registrars, b.newRegistrar(s))
	}
}

// pinCells returns the database's pin. It gives a new database one, unless the cells refuse that.
func (b *biller) pinCells(ctx context.Context) (billdb.Pin, error) {
	if pin, err := query(ctx, b, b.db.Pinned); err != nil || len(pin.Cells) > 0 {
		return pin, err
	}
	slices.SortFunc(b.roll.heard, func(a, b named) int { return cmp.Compare(a.status.CellID, b.status.CellID) })
	want := billdb.Pin{WindowSeconds: b.roll.heard[0].status.WindowSeconds, Reader: "tally-" + randomText()}
	newcomer := witness.Newcomer{Intent: b.Intent, From: b.From, Lost: b.LostCells, FreshPrefix: randomText() + "-", SaidPrefix: b.IDPrefix}
	for _, n := range b.roll.heard {
		t, err := b.awaitTestimony(ctx, n, cell.WitnessRequest{})
		if err == nil {
			err = b.checkCutoffLevel(n.status.Cell, t)
		}
		if err != nil {
			return want, err
		}
		want.Cells, newcomer.Cells = append(want.Cells, n.cell()), append(newcomer.Cells, witness.Heard{Status: n.status, Testimony: t})
	}
	newcomer.AtCutoff, newcomer.AcceptLoss = b.AtCutoff, b.AcceptLoss
	beginning, refusal := newcomer.Begin()
	if refusal != nil {
		if pin, err := query(ctx, b, b.db.Pinned); err != nil || len(pin.Cells) > 0 { // the cells may have told of its own other biller
			return pin, err
		}
		place, _ := b.db.Created()
		return want, fmt.Errorf("the billing database %s is new, but %w", place, refusal)
	}
	want.IDPrefix, want.CloseAt = beginning.IDPrefix, beginning.CloseAt
	if setback := beginning.Setback; setback != nil {
		setback.NoticedAt = event.TimeOf(time.Now())
		want.Setbacks = append(want.Setbacks, *setback)
	}
	for _, c := range beginning.Gone {
		want.Cells = append(want.Cells, b.lostCell(ctx, c))
	}
	return query(ctx, b, func(ctx context.Context) (billdb.Pin, error) { return b.db.Pin(ctx, want) })
}

// checkBilled refuses to leave out a cell that the database bills.
func (b *biller) checkBilled() error {
	for _, c := range b.pin.Cells {
		if c.Dropped() || b.roll.find(c.ID) >= 0 || slices.Contains(b.roll.silent, c.Name) {
			continue
		}
		return fmt.Errorf("the database bills cell %q (id %d), which no --store names; a cell needs its --store until --drop-cell has dropped it, or --lost-cell has given it up", c.Name, c.ID)
	}
	return nil
}

// checkAdded refuses a cell that the database does not bill, unless it is to be added under a name of its own.
func (b *biller) checkAdded() error {
	for _, name := range b.AddCells {
		if !b.roll.hasHeard(name) && !slices.Contains(b.roll.silent, name) && b.pin.Named(name) < 0 {
			return fmt.Errorf("--add-cell %s: no --store names a cell of that name", name)
		}
	}
	taken := slices.Clone(b.pin.Cells)
	for _, n := range b.roll.heard {
		c := n.cell()
		wanted, billed := slices.Contains(b.AddCells, c.Name), b.pin.Slot(c.ID) >= 0
		switch {
		case wanted && b.pin.HasDropped(c.ID):
			b.Log.Warn("--add-cell names a cell that was dropped; a drop is final", "cell", c.Name)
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
		if err := b.checkOneNamed("--drop-cell", name); err != nil {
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

// checkOneNamed refuses a flag that does not name one cell of the database.
func (b *biller) checkOneNamed(flag, name string) error {
	if found := slices.DeleteFunc(slices.Clone(b.pin.Cells), func(c billdb.Cell) bool { return c.Name != name }); len(found) != 1 {
		return fmt.Errorf("%s %s: the database has %d cells of that name", flag, name, len(found))
	}
	return nil
}

// watchPin returns errRepinned once the database has other cells, or a silent source has answered.
func (b *biller) watchPin(ctx context.Context) error {
	for clock.Sleep(ctx, pinInterval) {
		asking, cancel := context.WithTimeout(ctx, b.patience)
		pin, err := b.db.Pinned(asking) // the writer tells of a database that fails
		cancel()
		if err == nil && !pin.Matches(b.pin) || len(b.roll.answers) > 0 {
			return errRepinned
		}
	}
	return ctx.Err()
}

package biller

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// registerInterval is how often a cell hears from the biller, if no window closes.
const registerInterval = 5 * time.Second

// registrar tells one cell how far the database has come, and compares the two. It runs beside the passes, so that
// a slow cell never delays a close.
type registrar struct {
	*biller
	source
	position  chan cell.Cursor // the latest to register
	witnessed chan struct{}    // closed once the cell has been compared and told, before which it must not be read
}

func (b *biller) newRegistrar(s source) *registrar {
	return &registrar{biller: b, source: s, position: make(chan cell.Cursor, 1), witnessed: make(chan struct{})}
}

func (b *biller) advertiseBase(base *core.Checkpoint) {
	for i, cursor := range base.Cursors {
		b.advertise(i, cursor)
	}
}

// advertise has retention keep what a restart would read of a cell.
func (b *biller) advertise(i int, cursor cell.Cursor) {
	for position := b.registrars[i].position; ; {
		select {
		case position <- cursor:
			return
		case <-position: // it was never sent
		}
	}
}

// run tells of each close at once, and repeats itself to show that the biller runs.
// It returns errRepinned if the database has gone back.
func (r *registrar) run(ctx context.Context) error {
	const leastInterval = 50 * time.Millisecond
	if err := r.begin(ctx); err != nil {
		return err
	}
	var cursor cell.Cursor
	select {
	case <-ctx.Done():
	case cursor = <-r.position:
	}
	for ctx.Err() == nil {
		own := r.own(r.pin, *r.reached.Load())
		t, failure := r.register(ctx, own, cursor)
		if failure != nil && ctx.Err() == nil {
			r.Log.Warn("cannot register as a reader, so retention may not wait", "cell", r.Cell(), "error", failure)
		}
		// A standby is often behind the cell, so only the database can confirm a difference.
		if v, err := witness.Compare(own, t, false); err != nil || v != (witness.Verdict{}) || len(witness.Unknown(own, t, false)) > 0 {
			if err := r.compare(ctx, t, false); err != nil {
				return err
			}
		}
		for began := time.Now(); clock.Sleep(ctx, leastInterval) && time.Since(began) < registerInterval; {
			if now := r.reached.Load(); failure == nil && (now.Whole != own.ClosedThrough || frontierOf(*now) != own.Frontier) {
				break
			}
		}
		select {
		case cursor = <-r.position:
		default:
		}
	}
	return ctx.Err()
}

// begin compares the database with the cell, and then tells the cell of it.
func (r *registrar) begin(ctx context.Context) error {
	t, err := r.awaitTestimony(ctx, r.source, cell.WitnessRequest{})
	if err == nil {
		err = r.checkCutoffLevel(r.Cell(), t)
	}
	if err == nil {
		err = r.compare(ctx, t, true)
	}
	if err == nil {
		_, err = r.awaitTestimony(ctx, r.source, cell.WitnessRequest{Database: new(r.own(r.pin, *r.reached.Load()).Database)})
	}
	if err == nil {
		close(r.witnessed)
	}
	return err
}

// register moves the position, and removes those that the database has left behind.
func (r *registrar) register(ctx context.Context, own witness.Own, cursor cell.Cursor) (cell.Testimony, error) {
	t, err := testify(ctx, r.source, cell.WitnessRequest{Database: &own.Database})
	if err == nil {
		err = r.RegisterClosed(ctx, cell.OwnedName(r.Name, r.owner), cursor, own.ClosedThrough)
	}
	for _, owner := range witness.LeftBehind(r.Name, r.owner, t) {
		if err == nil {
			err = r.Unregister(ctx, cell.OwnedName(r.Name, owner))
		}
	}
	return t, err
}

// compare reads the database, and commits what a testimony shows of it.
func (r *registrar) compare(ctx context.Context, t cell.Testimony, starting bool) error {
	closed, err := query(ctx, r.biller, r.db.Closed)
	if err != nil {
		return err
	}
	pin, err := query(ctx, r.biller, r.db.Pinned)
	for err == nil && pin.Matches(r.pin) {
		own := r.own(pin, closed)
		v, refusal := witness.Compare(own, t, starting)
		if refusal != nil {
			return refusal
		}
		if v == (witness.Verdict{}) {
			return r.restoreCloseAt(ctx, pin, own, t, starting)
		}
		pin, err = r.noteVerdict(ctx, pin, v)
	}
	if err == nil {
		err = errRepinned
	}
	return err
}

// noteVerdict returns the pin in force, which lacks the verdict if another has come first.
func (r *registrar) noteVerdict(ctx context.Context, was billdb.Pin, v witness.Verdict) (billdb.Pin, error) {
	branch := was.Branch
	if v.NewOwner {
		branch = randomText()
	}
	if v.Setback != nil {
		v.Setback.NoticedAt = event.TimeOf(time.Now())
	}
	pin, err := query(ctx, r.biller, func(ctx context.Context) (billdb.Pin, error) { return r.db.NoteSetback(ctx, was, v.Setback, branch) })
	if v.Setback != nil && !v.Setback.Unproven && slices.Contains(pin.Setbacks, *v.Setback) {
		r.Log.Warn("a cell shows that the database has gone back, as after a restore; the windows between will be closed again",
			"cell", r.Cell(), "closed_through", v.Setback.From, "was", v.Setback.Through)
	}
	return pin, err
}

func randomText() string { return strings.ToLower(rand.Text()[:8]) }

func frontierOf(closed billdb.Closed) event.Time { return max(closed.Whole, closed.Tenants.Through) }

// own returns the database as a cell is told of it.
func (b *biller) own(pin billdb.Pin, closed billdb.Closed) witness.Own {
	own := witness.Own{Setbacks: pin.Setbacks, Window: pin.Window()}
	own.Database = cell.Database{Owner: b.owner, ID: pin.Reader, IDPrefix: pin.IDPrefix, ClosedThrough: closed.Whole, Frontier: frontierOf(closed), CloseAt: pin.CloseAt}
	for _, c := range pin.Cells {
		own.Cells = append(own.Cells, cell.BilledCell{ID: c.ID, Name: c.Name, Until: c.Until})
		if c.Lost {
			own.Lost = append(own.Lost, c.ID)
		}
	}
	return own
}

func testify(ctx context.Context, s source, request cell.WitnessRequest) (cell.Testimony, error) {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	return s.Witness(ctx, request)
}

// awaitTestimony asks until the cell answers or refuses.
func (b *biller) awaitTestimony(ctx context.Context, s source, request cell.WitnessRequest) (cell.Testimony, error) {
	for warnedAt := (time.Time{}); ; clock.Sleep(ctx, pinInterval/10) {
		t, err := testify(ctx, s, request)
		if cell.CodeOf(err) != cell.Unavailable || ctx.Err() != nil {
			return t, err
		}
		if time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			b.Log.Warn("waiting for a cell", "cell", s.Cell(), "error", err)
		}
	}
}

// writtenOff is core.Config.WrittenOff.
func (b *biller) writtenOff(ctx context.Context, slot int, m cell.Manifest) (bool, error) {
	t, err := b.awaitTestimony(ctx, b.sources[slot], cell.WitnessRequest{Window: m.Start})
	if err != nil || !witness.LacksBilled(t, m) {
		return false, err
	}
	if m.End > b.AcceptLoss {
		return false, fmt.Errorf("cell %q was recovered with bills that were closed through %v, and lacks events that those had: "+
			"restore a backup from after then, or give --accept-loss %[2]v to bill without them", b.pin.Cells[slot].Name, t.BilledThrough)
	}
	return true, nil
}

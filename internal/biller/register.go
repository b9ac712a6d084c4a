package biller

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// registerInterval is how often a cell hears from the biller, if no window closes. Otherwise it is at most every leastInterval.
const registerInterval, leastInterval = 5 * time.Second, 50 * time.Millisecond

// sharedFor is how long a database that shares its ids may read a cell after it has last compared itself with it. That is less
// than the cell takes it to be running, so no other changes --close-at for the windows that it can have read.
const sharedFor = 8 * time.Second

// registrar tells one cell how far the database has come, and compares the two. It runs beside the passes, so that
// a slow cell never delays a close.
type registrar struct {
	*biller
	source
	position  chan cell.Cursor // the latest to register
	witnessed chan struct{}    // closed once the cell has been compared and told, before which it must not be read
	// readUntil is when the cell must have been compared again. It is nil if no other database has the same ids.
	readUntil atomic.Pointer[time.Time]
	level     int // the cell's, when it last answered
}

// mayRead reports whether what has come from the cell so far can be billed.
func (r *registrar) mayRead() bool {
	until := r.readUntil.Load()
	return until == nil || time.Now().Before(*until)
}

// awaitMayRead waits for that.
func (r *registrar) awaitMayRead(ctx context.Context) error {
	for !r.mayRead() && clock.Sleep(ctx, leastInterval) {
	}
	return ctx.Err()
}

// noteCompared takes in a testimony that was asked for at some time, and that has left the database nothing to learn.
func (r *registrar) noteCompared(own witness.Own, t cell.Testimony, askedAt time.Time) {
	if r.level = t.Level; witness.IsShared(own, t) {
		r.readUntil.Store(new(askedAt.Add(sharedFor)))
	} else {
		r.readUntil.Store(nil)
	}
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
	if err := r.begin(ctx); err != nil {
		return err
	}
	var cursor *cell.Cursor // nil until a pass has given one
	select {
	case <-ctx.Done():
	case <-time.After(registerInterval):
	case first := <-r.position:
		cursor = &first
	}
	for warnedAt := (time.Time{}); ctx.Err() == nil; {
		own, askedAt := r.own(r.pin, *r.reached.Load()), time.Now()
		own.Closing = event.Time(r.committing.Load())
		t, failure := testify(ctx, r.source, cell.WitnessRequest{Database: own.AtLevel(r.level)})
		if failure == nil {
			if err := r.review(ctx, own, t); err != nil {
				return err
			}
			if r.noteCompared(own, t, askedAt); cursor != nil {
				failure = r.register(ctx, own, t, *cursor)
			}
		}
		if failure != nil && ctx.Err() == nil && time.Since(warnedAt) >= registerInterval {
			warnedAt = time.Now()
			r.Log.Warn("cannot register as a reader, so retention may not wait", "cell", r.Cell(), "error", failure)
		}
		for began := time.Now(); clock.Sleep(ctx, leastInterval) && time.Since(began) < registerInterval && r.mayRead(); {
			if failure == nil && (r.hasNews(own) || cursor == nil && len(r.position) > 0) {
				break
			}
		}
		select {
		case latest := <-r.position:
			cursor = &latest
		default:
		}
	}
	return ctx.Err()
}

// hasNews reports whether a window has closed since the cell was told of the database, or is slow to commit.
func (r *registrar) hasNews(told witness.Own) bool {
	now := r.reached.Load()
	return now.Whole != told.ClosedThrough || now.Frontier() != told.Frontier || event.Time(r.committing.Load()) != told.Closing
}

// review is compare for a biller that runs. A standby is often behind the cell, so only the database can confirm a difference.
func (r *registrar) review(ctx context.Context, own witness.Own, t cell.Testimony) error {
	v, refusal := witness.Compare(own, t, false)
	if lost, err := witness.Unknown(own, t); refusal == nil && err == nil && v == (witness.Verdict{}) && len(lost) == 0 {
		return nil
	}
	return r.compare(ctx, t, false)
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
	if err != nil {
		return err
	}
	own, askedAt := r.own(r.pin, *r.reached.Load()), time.Now()
	if t, err = r.awaitTestimony(ctx, r.source, cell.WitnessRequest{Database: own.AtLevel(t.Level)}); err == nil {
		err = r.review(ctx, own, t) // until this request, the cell did not take it to be running
	}
	if err == nil {
		r.noteCompared(own, t, askedAt)
		close(r.witnessed)
	}
	return err
}

// register moves the position, and removes those that the database has left behind.
func (r *registrar) register(ctx context.Context, own witness.Own, t cell.Testimony, cursor cell.Cursor) error {
	err := r.RegisterClosed(ctx, cell.OwnedName(r.Name, r.owner), cursor, own.ClosedThrough)
	for _, owner := range witness.LeftBehind(r.Name, r.owner, t) {
		if err == nil {
			err = r.Unregister(ctx, cell.OwnedName(r.Name, owner))
		}
	}
	return err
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
			if err := r.restoreCloseAt(ctx, pin, own, t); err != nil || !starting {
				return err
			}
			return r.checkStart(ctx, own, t)
		}
		pin, err = r.noteVerdict(ctx, pin, v)
	}
	if err == nil {
		err = errRepinned
	}
	return err
}

// checkStart ends the comparison of a database that has learnt all that the cell knows of it.
func (r *registrar) checkStart(ctx context.Context, own witness.Own, t cell.Testimony) error {
	if err := r.checkCuts(ctx, own, t); err != nil {
		return err
	}
	home := witness.Home(own, t)
	if home == own.Home {
		return nil
	}
	return r.ask(ctx, func(ctx context.Context) error { return r.db.SetHome(ctx, home) })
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

// own returns the database as it is compared with a cell.
func (b *biller) own(pin billdb.Pin, closed billdb.Closed) witness.Own {
	own := witness.Own{Database: pin.Told(b.owner, closed), Setbacks: pin.Setbacks, Window: pin.Window(), Home: pin.Home}
	for _, c := range pin.Cells {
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
func (b *biller) writtenOff(ctx context.Context, slot int, m cell.Manifest, closedEarlier event.Time) (bool, error) {
	t, err := b.awaitTestimony(ctx, b.sources[slot], cell.WitnessRequest{Window: m.Start})
	if err != nil || closedEarlier >= t.BilledThrough || !witness.LacksBilled(t, m) {
		return false, err
	}
	if m.End > b.AcceptLoss {
		return false, fmt.Errorf("cell %q was recovered with bills that were closed through %v, and lacks events that those had: "+
			"restore a backup from after then, or give --accept-loss %[2]v to bill without them", b.pin.Cells[slot].Name, t.BilledThrough)
	}
	return true, nil
}

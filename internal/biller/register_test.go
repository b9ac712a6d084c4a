package biller

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// registry is a cell that keeps what it was last told is closed.
type registry struct {
	*fakeCell
	closed, calls atomic.Int64
}

func (r *registry) RegisterClosed(_ context.Context, _ string, _ cell.Cursor, closedThrough event.Time) error {
	r.closed.Store(int64(closedThrough))
	r.calls.Add(1)
	return nil
}

func TestACellIsToldOfEachCloseAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := &registry{fakeCell: new(fakeCell)}
		b := &biller{Config: tempDB(t)}
		b.Log = slog.New(slog.DiscardHandler)
		b.patience = patience
		testkit.Check(t, b.open(t.Context()))
		defer b.db.Close()
		b.pin = testkit.Must(b.db.Pin(t.Context(), billdb.Pin{WindowSeconds: 1}))
		b.reached.Store(new(billdb.Closed))
		registrar := b.newRegistrar(r)
		registrar.position <- cell.Cursor{}
		go registrar.run(t.Context()) //nolint:errcheck // it ends with the test
		for closed := int64(1); closed <= 5; closed++ {
			time.Sleep(2 * time.Second)
			b.reached.Store(&billdb.Closed{Whole: event.Time(closed)})
			if time.Sleep(100 * time.Millisecond); r.closed.Load() != closed {
				t.Fatalf("the cell knows of close %d, after close %d", r.closed.Load(), closed)
			}
		}
		if time.Sleep(12 * time.Second); r.calls.Load() != 8 {
			t.Errorf("it registered %d times, for a start, five closes and two repeats", r.calls.Load())
		}
	})
}

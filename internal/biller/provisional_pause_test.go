package biller

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The biller has read nothing, so ErrUnread shows that a preview has begun.
func TestAPreviewWaitsForABacklogAndForAClose(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := billing.Options{Window: time.Hour, MaxBytes: DefaultMemory}
		intake, closer, err := core.New(core.Config{Names: []string{"c"}, Options: options}, core.Saved{})
		testkit.Check(t, err)
		d := &drafting{pass: new(pass), intake: intake, book: closer.Book()}
		for _, c := range []struct {
			backlogged, closing bool
			want                error
		}{
			{backlogged: true, want: context.DeadlineExceeded},
			{closing: true, want: context.DeadlineExceeded},
			{want: core.ErrUnread},
		} {
			d.backlogged.Store(c.backlogged)
			d.atLeisure.Store(!c.closing)
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			_, _, err := d.draft(ctx)
			stop()
			if !errors.Is(err, c.want) {
				t.Errorf("%+v gives %v", c, err)
			}
		}
	})
}

func TestBug2113APreviewDoesNotWaitForEverForABusyBiller(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := shortLivesFor(200), tempDB(t)
		config.OnClosed = func(_, _ event.Time) { time.Sleep(time.Second) } // so some window always waits for the writer
		db, c := openDB(t, mustExist(t, config.DB)), &gatedCell{fakeCell: cellsOf(h, 1)[0]}
		c.through.Store(int64(minute(3)))
		defer testkit.Background(t, func(ctx context.Context) error {
			_ = run(ctx, config, []source{c}) // a failure leaves no rows
			return nil
		})()
		draftedAfterMore := func() event.Time {
			for range 15 {
				time.Sleep(300 * time.Millisecond)
				c.through.Add(time.Minute.Microseconds())
			}
			return testkit.Must(db.ProvisionalThrough(t.Context()))
		}
		if first, second := draftedAfterMore(), draftedAfterMore(); second <= first {
			t.Errorf("the provisional rows ended at %v, and then at %v", first, second)
		}
	})
}

func TestBug2271ARestartBesideASilentCellKeepsTheProvisionalRows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := twoTenants(3, []int{0, 1}, []int{0, 1}), tempDB(t)
		stalled := func(slot int) source { return stalledAt(cellsOf(h, 1)[slot], minute(1)+2) } // no checkpoint has the last events
		db := openDB(t, mustExist(t, config.DB))
		eventsAfter := func(sources ...source) (events int) {
			ctx, stop := context.WithTimeout(t.Context(), 4*cellPatience)
			defer stop()
			if err := run(ctx, config, sources); ctx.Err() == nil {
				t.Fatal(err)
			}
			for _, row := range testkit.Must(db.Provisional(t.Context())) {
				events += int(row.Events)
			}
			return events
		}
		before := eventsAfter(stalled(0), stalled(1))
		if after := eventsAfter(stalled(0), late{source: stalled(1)}); before != 2 || after != 2 {
			t.Errorf("the rows have %d events before the restart and %d after it, want 2", before, after)
		}
	})
}

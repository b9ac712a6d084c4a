package biller

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// writerAndRival runs the writer of a biller whose cell is empty, and loads another biller's session.
func writerAndRival(t *testing.T, r rivalry) (*writer, core.Config, *billdb.Session) {
	ctx, stop := context.WithCancelCause(t.Context())
	db := testkit.Must(billdb.Open(ctx, tempDB(t).DB))
	pin := billdb.Pin{Cells: []billdb.Cell{{ID: 1, Name: "c"}}, WindowSeconds: 60}
	testkit.Must(db.Pin(ctx, pin))
	b := &biller{Config: Config{Log: slog.New(slog.DiscardHandler), Memory: DefaultMemory, patience: time.Minute, deference: time.Nanosecond}, db: db}
	b.pin, b.sources, b.rivalry = pin, []source{&fakeCell{id: 1, life: 1}}, r
	w, rival := newWriter(ctx, b, testkit.Must(db.Load(ctx))), testkit.Must(db.Load(ctx))
	var running sync.WaitGroup
	running.Go(func() { stop(w.run()) })
	t.Cleanup(func() { stop(nil); running.Wait(); _ = db.Close() })
	return w, b.coreConfig(ctx, w), rival
}

// A revision asks the database hundreds of times within one slice, which takes long if that is distant.
func TestABillerThatGetsAnswersFromItsDatabaseGivesSignsOfLife(t *testing.T) {
	for name, ask := range map[string]func(core.Config) error{
		"Scan":   func(c core.Config) error { _, err := c.Pages.Scan(1, 0, 1); return err },
		"Find":   func(c core.Config) error { _, err := c.Pages.Find([]int64{1}, []int64{0}); return err },
		"Billed": func(c core.Config) error { _, err := c.Billed(minute(0), minute(1)); return err },
		"Posted": func(c core.Config) error {
			return c.Posted("t", minute(0), minute(1), func(billing.Row, event.Time) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, config, rival := writerAndRival(t, rivalry{})
			w.beginBilling()
			testkit.Check(t, ask(config))
			testkit.Eventually(t, "a sign of life", func() bool { return errors.Is(rival.Verify(t.Context()), billdb.ErrOvertaken) })
		})
	}
}

// A merge may go on beside a slice that hangs, and a biller that is only loading its state has no work to lose.
func TestReadsThatBillNothingGiveNoSignOfLife(t *testing.T) {
	w, config, rival := writerAndRival(t, rivalry{})
	testkit.Must(config.Pages.Scan(1, 0, 1))
	w.beginBilling()
	testkit.Must(w.forMerges().Scan(1, 0, 1))
	w.endBilling()
	testkit.Must(config.Pages.Scan(1, 0, 1))
	testkit.Check(t, w.update(t.Context(), func() bool { return !w.signOwed }, nil))
	testkit.Check(t, rival.Verify(t.Context()))
}

func TestAStandbyReadsACellAgainOnlyOnceTheOtherIsSilent(t *testing.T) {
	for _, silent := range []bool{false, true} {
		w, config, rival := writerAndRival(t, rivalry{hasRival: true, overtaken: true})
		if !silent {
			testkit.Check(t, rival.Touch(t.Context()))
		}
		err := config.Reread(0, event.Unset, billing.Filter{Before: minute(1)}, func(billing.Batch) bool { return true })
		readings := len(w.sources[0].(*fakeCell).starts)
		if silent && (err != nil || readings != 1) || !silent && (!errors.Is(err, billdb.ErrOvertaken) || readings != 0) {
			t.Errorf("the other is silent: %v; %d readings: %v", silent, readings, err)
		}
		testkit.Check(t, rival.Verify(t.Context())) // it takes over only with what it has read
	}
}

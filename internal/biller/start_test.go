package biller

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestABillerStartsWhicheverReplyIsLost(t *testing.T) {
	t.Parallel()
	_, dsn := billingtest.Postgres(t)
	proxy := &flakyProxy{}
	url := proxy.start(t, dsn)
	start := func(lost *outage, spared int32) {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		proxy.spared.Store(spared)
		proxy.armed.Store(lost)
		config := Config{DB: url, patience: time.Second, OnResumed: func(event.Time, time.Duration) { stop() }}
		if err := run(ctx, config, []source{&fakeCell{id: 'c', window: time.Hour}}); !errors.Is(ctx.Err(), context.Canceled) {
			t.Fatalf("with %+v after %d replies: %v", lost, spared, err)
		}
	}
	for spared := int32(0); proxy.armed.Load() == nil; spared++ {
		start(&outage{}, spared)
	}
	for _, word := range []string{"server_encoding", "UPDATE 0"} { // in opening, and in pinning the cells
		if start(&outage{word, true}, 0); proxy.armed.Load() != nil {
			t.Errorf("no reply had %q", word)
		}
	}
}

func TestTimeoutsThatHavePassedDoNotLengthenTheNext(t *testing.T) {
	b := &biller{Config: Config{Log: slog.New(slog.DiscardHandler), patience: time.Millisecond}}
	tries := 0
	testkit.Check(t, b.ask(t.Context(), func(ctx context.Context) error {
		if tries++; tries <= 6 {
			<-ctx.Done()
		}
		return ctx.Err()
	}))
	var first time.Duration
	testkit.Check(t, b.ask(t.Context(), func(ctx context.Context) error {
		deadline, _ := ctx.Deadline()
		first = time.Until(deadline)
		return nil
	}))
	if first > b.patience {
		t.Errorf("a new request has %v", first)
	}
}

// The standby was given the cell with --add-cell, and keeps that.
func TestADroppedCellIsToldSoAndEndsNoBillerThatOnceAddedIt(t *testing.T) {
	t.Parallel()
	h, config := withTenure(steady(), 0, minute(60)), tempDB(t)
	cells := cellsOf(h, 1)
	config.DropCells = []string{second}
	billWhile(t, config, []*fakeCell{stalledAt(cells[0], minute(180)), cells[1]}, hasDropped)
	if !cells[1].marked {
		t.Error("the cell would enrol new hosts")
	}
	config.DropCells, config.AddCells = nil, []string{second}
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), minute(240)))
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1)[:1], h.End))
	checkBills(t, config.DB, h, billingtest.Start)
}

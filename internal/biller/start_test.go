package biller

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestABillerStartsWhicheverReplyIsLost(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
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
	direct := testkit.Must(sql.Open("pgx", dsn))
	defer direct.Close()
	for _, word := range []string{"server_encoding", "UPDATE 1"} { // in opening, and in pinning the cells
		testkit.Must(direct.Exec("UPDATE biller SET pin = ''"))
		if start(&outage{word, true}, 0); proxy.armed.Load() != nil {
			t.Errorf("no reply had %q", word)
		}
	}
}

func TestTimeoutsThatHavePassedDoNotLengthenTheNext(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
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
	testkit.Slow(t)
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

// The reply to the commit that drops the cell is lost. A biller that is started later cannot know whether that was logged.
func TestADropIsLoggedEvenIfItsCommitIsNotHeardOf(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	_, dsn := billingtest.Postgres(t)
	h, proxy := withTenure(steady(), 0, minute(60)), &flakyProxy{}
	stalled := func() []*fakeCell { return []*fakeCell{stalledAt(cellsOf(h, 1)[0], minute(180)), cellsOf(h, 1)[1]} }
	billUntilSaved(t, Config{DB: dsn}, stalled(), minute(180))
	url := proxy.start(t, dsn)
	for _, lose := range []bool{true, false} {
		logged, cells := make(chan struct{}, 1), stalled()
		config := Config{DB: url, DropCells: []string{second}, Log: slog.New(slog.NewTextHandler(listener{"dropped a cell", logged}, nil))}
		if lose {
			cells[1].onMarked = sync.OnceFunc(func() { proxy.armed.Store(&outage{word: "COMMIT"}) })
		}
		billWhile(t, config, cells, func(*billdb.DB) bool { return len(logged) > 0 })
	}
	if proxy.struck.Load() != 1 {
		t.Error("no reply was lost")
	}
}

// listener is a log that signals each line with some words.
type listener struct {
	words string
	heard chan struct{}
}

func (l listener) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(l.words)) {
		signal(l.heard)
	}
	return len(line), nil
}

// An upgrade is one request, and takes as long as the database is large.
func TestARequestThatIsSlowGetsAsLongAsItNeeds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := &biller{Config: Config{Log: slog.New(slog.DiscardHandler), patience: patience}}
		ctx, stop := context.WithTimeout(t.Context(), 24*time.Hour)
		defer stop()
		testkit.Check(t, b.ask(ctx, func(ctx context.Context) error {
			clock.Sleep(ctx, 3*time.Hour)
			return ctx.Err()
		}))
	})
}

func TestABillerTellsOfWhatAnEarlierOneLeftUnresolved(t *testing.T) {
	t.Parallel()
	h, config, began := steady(), tempDB(t), event.TimeOf(time.Now())
	testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(h, 1), minute(120)), minute(60)))
	file := testkit.Must(sql.Open("sqlite", config.DB))
	testkit.Must(file.Exec("INSERT INTO unresolved VALUES ($1, 0, $1, 'not_retained', 't', 's', '', '')", int64(minute(0))))
	testkit.Check(t, file.Close())
	var at event.Time
	config.OnRecalled = func(last, _ event.Time) { at = last }
	if testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End)); at < began {
		t.Errorf("it told of %v", at)
	}
}

package biller

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// silence is a biller whose second cell has been silent for as long as the manual asks. That cell's last sealed slices have a reap.
type silence struct {
	*testing.T
	*member
	h      billingtest.History
	config Config
	steps  []event.Time
}

func newSilence(t *testing.T, save time.Duration) *silence {
	text := "b 0 claim; 1/a 0 claim lease=7200 size=1; 1/a 3590 reap" + strings.Repeat("; 1/a 3591 renew", 1000) + "; 1/a 3598 renew"
	x := &silence{T: t, h: withLargeState(billingtest.Parse(text, time.Hour)), config: tempDB(t)}
	x.h.End, x.steps = minute(60), []event.Time{minute(60).Add(-25 * time.Second), minute(60).Add(-3 * time.Second)}
	for i := range x.h.Journals[1].Events[2:] { // so that the reap's page of the tail is over
		e := &x.h.Journals[1].Events[2+i]
		e.Tenant, e.Sandbox = "filler", fmt.Sprintf("%0200d", i)
	}
	slow, config, cells := stages{Handler: slog.DiscardHandler, save: save, over: new(atomic.Bool)}, x.config, cellsOf(x.h, 1)
	slow.over.Store(true)
	config.Log = slog.New(slow)
	x.member = startOnCells(t, config, []*fakeCell{inSteps(cells[0], x.steps...), inSteps(cells[1], x.steps...)}, x.steps[0])
	time.Sleep(time.Second)
	slow.over.Store(false)
	x.allow(x.steps[1])
	time.Sleep(cellPatience)
	return x
}

// kill returns the database that a kill would leave.
func (x *silence) kill() Config {
	killed, pool := tempDB(x.T), testkit.Must(sql.Open("sqlite", x.config.DB))
	defer pool.Close()
	testkit.Must(pool.Exec("VACUUM INTO $1", killed.DB))
	x.stop()
	return killed
}

// loseCell closes the hour without the cell, and returns how long its sandbox is billed for.
func (x *silence) loseCell(config Config) time.Duration {
	config.LostCells = []string{second}
	testkit.Check(x, runFor(x.T, config, inSteps(cellsOf(x.h, 1)[0], append(x.steps, x.h.End)...), destroyed{name: second}))
	db := openDB(x.T, config.DB)
	defer db.Close()
	var micros int64
	for row, err := range db.TenantRows(x.Context(), x.h.Journals[1].Events[0].Tenant, event.Unset, event.Unset) {
		testkit.Check(x, err)
		micros += row.VCPUMilliUS.Int64()
	}
	return time.Duration(micros) * time.Microsecond
}

func TestBug5012ALostCellKeepsWhatWasReadOfItThoughSavingIsSlow(t *testing.T) {
	t.Parallel()
	for name, stops := range map[string]bool{"its biller is stopped": true, "its biller runs on": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				x := newSilence(t, 14*time.Second)
				config := x.config
				if stops {
					x.stop()
				}
				if billed := x.loseCell(config); billed != 3590*time.Second {
					t.Errorf("the sandbox is billed %v", billed)
				}
				checkBills(t, config.DB, x.h, billingtest.Start)
			})
		})
	}
}

func TestAStopWaitsForNoRescueThatStandsStill(t *testing.T) {
	t.Parallel()
	for failures, want := range []time.Duration{rescuePatience, failingRescuePatience} {
		synctest.Test(t, func(t *testing.T) {
			log := new(member)
			b, began := &biller{Config: Config{Log: slog.New(slog.NewTextHandler(log, nil))}}, time.Now()
			w := &writer{biller: b}
			b.writing.Store(w)
			w.beginRescue(minute(1))()
			time.Sleep(time.Second)
			b.failedAt.Store(int64(failures) * time.Now().Add(time.Second).UnixNano())
			process, stop := context.WithCancel(t.Context())
			stop()
			b.awaitStop(t.Context(), process)
			if waited := time.Since(began); waited.Round(time.Second) != want || !log.hasLogged("stopping before") {
				t.Errorf("it waited %v, and %s", waited, log.story())
			}
		})
	}
}

func TestBug6200AStopWaitsForASaveThatShowsNoProgressForMostOfAMinute(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		x := newSilence(t, 50*time.Second)
		x.stop()
		if billed := x.loseCell(x.config); billed != 3590*time.Second {
			t.Errorf("the sandbox is billed %v", billed)
		}
	})
}

// revived is a cell that answers from a time on.
type revived struct {
	*fakeCell
	at time.Time
}

func (c revived) Status(ctx context.Context) (cell.Status, error) {
	if time.Now().Before(c.at) {
		return destroyed{name: c.Cell()}.Status(ctx)
	}
	return c.fakeCell.Status(ctx)
}

func TestBug6201ACellThatAnswersWhileLostCellWaitsIsNotGivenUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		x := newSilence(t, 14*time.Second)
		cells, config := cellsOf(x.h, 1), x.config
		config.LostCells = []string{second}
		err := runFor(t, config, cells[0], revived{cells[1], time.Now().Add(cellPatience + 3*time.Second)})
		if err == nil || !strings.Contains(err.Error(), "that cell answers") || pinOf(t, config).Cells[1].Dropped() {
			t.Errorf("it ends with %v, and the cells are %+v", err, pinOf(t, config).Cells)
		}
	})
}

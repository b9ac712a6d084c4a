package biller

import (
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// script is a history with windows of a minute, which lasts ten. A host of its own ticks every
// second, so that watermarks rise little by little.
func script(events string) billingtest.History {
	h := billingtest.Parse(events, time.Minute)
	h.End = minute(10)
	for slot := range h.Cells {
		j := billingtest.Journal{Cell: slot, Producer: event.Producer{Host: "ticker", Epoch: 1}}
		for at := billingtest.Start; at < h.End; at = at.Add(time.Second) {
			j.Events = append(j.Events, event.Event{Type: event.Reap, Tenant: "ticks", Sandbox: "tick", Time: at})
		}
		h.Journals = append(h.Journals, j)
	}
	return h
}

// renews returns a host's renews, every ten seconds in [from, to).
func renews(host string, from, to int) (text string) {
	for at := from; at < to; at += 10 {
		text += fmt.Sprint("; ", host, " ", at, " renew")
	}
	return text
}

// adjusted lists the adjustments as "minute of the row>minute adjusted: seconds values".
func adjusted(t *testing.T, dsn string) (all []string) {
	for a, err := range openDB(t, dsn).Adjustments(t.Context(), "", 0, 0) {
		testkit.Check(t, err)
		minutes := func(at event.Time) float64 { return at.Sub(billingtest.Start).Minutes() }
		all = append(all, fmt.Sprintf("%v>%v: %v %v", minutes(a.Start), minutes(a.For), float64(a.RunningUS.Int64())/1e6, a.Values))
	}
	return all
}

func TestP9WhatComesLateIsAnAdjustmentForItsOwnWindow(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for name, c := range map[string]struct{ events, want string }{
		"a reap just after its window": {"a 50 claim; a 59.9 reap egress=1000 at=60.5", "[1>0: -0.1 map[egress:1000]]"},
		"a lost host's reap":           {"a 10 claim lease=70; a 12.5 reap at=200", "[3>0: -47.5 map[] 3>1: -20 map[]]"},
		"a lost host's whole sandbox":  {"a 10 claim at=200; a 25 reap at=200", "[3>0: 15 map[]]"},
		"a reap among hidden renews":   {"a 0 claim lease=30" + renews("a", 10, 100) + "; a 45 reap at=200", "[3>0: -5 map[] 3>1: -30 map[]]"},
	} {
		h, config := script(c.events), tempDB(t)
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End))
		checkBills(t, config.DB, h, billingtest.Start)
		if got := fmt.Sprint(adjusted(t, config.DB)); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestP9RenewsThatRetentionHasDroppedAreUnresolved(t *testing.T) {
	t.Parallel()
	h, config, log := script("a 0 claim lease=30"+renews("a", 10, 100)+"; a 45 reap at=400"), tempDB(t), &strings.Builder{}
	cells := cellsOf(h, 1)
	cells[0].forgets, config.noTrails = true, true
	config.Log = slog.New(slog.NewTextHandler(log, nil))
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	want := billdb.Unresolved{Start: minute(6), Unresolved: billing.Unresolved{For: minute(0), Reason: billing.NotRetained, Tenant: "acme", Sandbox: "sb"}}
	if got := unresolvedIn(t, config.DB); len(got) != 1 || got[0] != want || !strings.Contains(log.String(), "unresolved") {
		t.Errorf("%+v\n%s", got, log)
	}
}

func TestWhatFromHasLeftOutIsUnresolved(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for events, want := range map[string]billdb.Unresolved{
		"a 100 renew; a 130 reap":             {Start: minute(2), Unresolved: billing.Unresolved{For: minute(2), Reason: billing.UnknownSize}},
		"a 70 claim size=1; a 80 reap at=200": {Start: minute(3), Unresolved: billing.Unresolved{For: minute(1), Reason: billing.BeforeHistory}},
	} {
		h, config, log := script(events), tempDB(t), &strings.Builder{}
		config.From, config.Log = minute(2), slog.New(slog.NewTextHandler(log, nil))
		testkit.Check(t, billUntil(t.Context(), config, truncated(h), h.End))
		want.Tenant, want.Sandbox = "acme", "sb"
		if got := slices.DeleteFunc(unresolvedIn(t, config.DB), isOfDroppedLeases); len(got) != 1 || got[0] != want || !strings.Contains(log.String(), string(want.Reason)) {
			t.Errorf("%s: %+v\n%s", events, got, log)
		}
	}
}

// The lease is known only to the book, and not from the events that the renews follow.
func TestALateRenewAfterAWakeNeedsNoSecondReading(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := script("a 0 claim lease=15; a 5 hibernate; b 120 wake; b 125 renew; b 130 renew; b 155 renew; b 160 renew; b 165 renew; b 170 reap"), tempDB(t)
	cells := cellsOf(h, 1)
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	if checkBills(t, config.DB, h, billingtest.Start); len(cells[0].starts) != 1 {
		t.Errorf("the cell was read %d times", len(cells[0].starts))
	}
}

func TestStaysExplainARow(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := script("a 30 claim lease=60 size=2; a 70 hibernate; 1/b 100 wake; 1/b 150 renew"), Config{DB: fresh()}
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End))
		got := ""
		for _, s := range testkit.Must(openDB(t, config.DB).Explain(t.Context(), billing.Options{Cells: 2, Window: h.Window}, "acme", minute(1), minute(2))) {
			got += fmt.Sprintln(s.Sandbox, s.Host, s.From.Sub(billingtest.Start), s.To.Sub(billingtest.Start), s.Began, s.Ended, s.Running.Big(), s.Sized[0].Big())
		}
		if want := "sb {0 a} 30s 1m10s claim hibernate 10000000 20000000\nsb {1 b} 1m40s 3m30s wake lease 20000000 40000000\n"; got != want {
			t.Errorf("got\n%swant\n%s", got, want)
		}
	})
}

func TestNoRowIsExplainedByACheckpointFromBeforeItsAdjustment(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	before, earlier := billingtest.Parse("a 10 claim lease=70", time.Minute), tempDB(t)
	before.End = minute(2)
	billUntilSaved(t, earlier, cellsOf(before, 1), before.End)
	h, config := script("a 10 claim lease=70; a 12.5 reap at=200"), tempDB(t)
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End))
	tables := testkit.Must(sql.Open("sqlite", config.DB))
	defer tables.Close()
	testkit.Must(tables.Exec(`ATTACH $1 AS earlier; DELETE FROM checkpoints; DELETE FROM pages;
		INSERT INTO checkpoints SELECT * FROM earlier.checkpoints; INSERT INTO pages SELECT * FROM earlier.pages`, earlier.DB))
	for _, from := range []event.Time{minute(0), minute(0).Add(10 * time.Second)} { // a range may begin inside a window
		stays, err := openDB(t, config.DB).Explain(t.Context(), billing.Options{Cells: 1, Window: h.Window}, "acme", from, minute(1))
		if _, lags := errors.AsType[*billdb.LagError](err); !lags {
			t.Errorf("from %v, 2.5 s are explained as %+v: %v", from, stays, err)
		}
	}
}

func isOfDroppedLeases(u billdb.Unresolved) bool { return u.Detail == billing.DroppedLeases }

package billstream

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestEveryRowAndLineComesOnceAtAnyLimit(t *testing.T) {
	testkit.Slow(t)
	usages := []usage{{"odd \"\\0\x00é", 2, 1 << 50}}
	for i, lines := range []int{0, 3, 997, 1, 1000, 1001, 0, 2345} {
		usages = append(usages, usage{fmt.Sprint("large-", i), lines, 7})
	}
	for i := range 70 {
		usages = append(usages, usage{fmt.Sprint("small-", i), i % 3, 9})
	}
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn := fresh()
		w := openWriter(t, dsn)
		w.commit(t, hour(9), windowWith(0, 1, usages...), windowWith(1, 1), windowWith(2, 1, usages[:3]...), windowWith(3, 1, usages[6:]...), windowWith(4, 1))
		for _, limit := range []int{1, 2, 33, 100, 0} {
			var f follower
			testkit.Check(t, f.catchUp(t, openStream(t, dsn), limit))
			testkit.Check(t, f.compare(t, w.db))
			last := f.charged[bills.ID(hour(3), "large-7", 2)]
			if f.repeats > 0 || last.Parts != 3 || len(last.Lines) != 345 {
				t.Errorf("with limit %d, %d rows repeat, and the last of %d parts has %d lines", limit, f.repeats, last.Parts, len(last.Lines))
			}
		}
	})
}

func TestAWindowHasItsCaveats(t *testing.T) {
	dsn := t.TempDir() + "/bills.db"
	window := windowWith(0, 1, usage{"acme", 0, 1})
	window.Losses = []core.Loss{{Cell: "c", Loss: cell.Loss{Reason: "fire"}}}
	window.Drops = []core.Drop{{Cell: "c", Drop: cell.Drop{LandedSeq: 4}}}
	window.Unresolved = []billing.Unresolved{{For: hour(0), Reason: billing.Resealed}}
	window.Counts = billing.Counts{Lapsed: 2, Ignored: 3, Unsized: 4}
	openWriter(t, dsn).commit(t, hour(1), window)
	got := testkit.Must(openStream(t, dsn).Read(t.Context(), "", 0)).Windows[0]
	if got.Losses[0].Reason != "fire" || got.Drops[0].LandedSeq != 4 || [...]int64{got.Unresolved, got.Lapsed, got.Ignored, got.Unsized} != [...]int64{1, 2, 3, 4} {
		t.Errorf("%+v", got)
	}
}

func TestFollowWaitsForEachCommit(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn := fresh()
		w, stream := openWriter(t, dsn), openStream(t, dsn)
		if page := testkit.Must(stream.Wait(t.Context(), "", 0, 2*pollEvery)); !page.Empty() || page.More || page.Behind {
			t.Fatalf("a new database gives %+v", page)
		}
		ctx, cancel := context.WithCancel(testkit.Context(t))
		defer cancel()
		closeHour := make(chan int, 1)
		closeHour <- 0
		go func() {
			for n := range closeHour {
				time.Sleep(pollEvery)
				w.commit(t, hour(n+1), windowWith(n, 1, usage{"acme", 1, 5}))
			}
			cancel()
		}()
		var f follower
		for page, err := range stream.Follow(ctx, "", 0) {
			if errors.Is(err, context.Canceled) {
				break
			}
			testkit.Check(t, f.take(testkit.Must(page, err)))
			if n := len(f.charged); n < 3 {
				closeHour <- n
			} else {
				close(closeHour)
			}
		}
		testkit.Check(t, f.compare(t, w.db))
	})
}

// pg_restore fills one table after another.
func TestAHalfRestoredDatabaseGivesNoWindowWithoutItsRows(t *testing.T) {
	dsn := t.TempDir() + "/bills.db"
	window := windowWith(0, 1, usage{"acme", 0, 1})
	window.Tallies = append(window.Tallies, window.Tally())
	window.Tallies[0].Events = 3
	openWriter(t, dsn).commit(t, hour(1), window)
	raw := testkit.Must(sql.Open("sqlite", dsn))
	defer func() { _ = raw.Close() }()
	testkit.Must(raw.ExecContext(t.Context(), "DELETE FROM sheets"))
	if page, err := openStream(t, dsn).Read(t.Context(), "", 0); !errors.Is(err, billing.ErrBadState) {
		t.Errorf("got %+v, %v", page, err)
	}
}

// A follower also goes on, from any place, once a biller has upgraded the database under it.
func TestDatabasesOfEarlierReleasesStreamWhole(t *testing.T) {
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		suffix := ".sql.gz"
		if dbconn.IsFile(fresh()) {
			suffix = ".db.gz"
		}
		frozen := testkit.Must(filepath.Glob("../testdata/bills-*" + suffix))
		for _, name := range append(frozen, "../../testing/e2e/frozentest/testdata/v0.3.0/bills") {
			t.Run(filepath.Base(name), func(t *testing.T) {
				dsn := fresh()
				billingtest.Thaw(t, strings.TrimSuffix(name, suffix), dsn)
				followThroughUpgrade(t, dsn)
			})
		}
	})
}

func followThroughUpgrade(t *testing.T, dsn string) {
	stream, earlier := openStream(t, dsn), testkit.Must(billdb.OpenExisting(t.Context(), dsn))
	var whole, half, begun, late follower
	testkit.Check(t, whole.catchUp(t, stream, 0))
	testkit.Check(t, whole.compare(t, earlier))
	testkit.Check(t, earlier.Close())
	testkit.Check(t, half.take(testkit.Must(stream.Read(t.Context(), "", len(whole.charged)/2))))
	testkit.Check(t, begun.take(testkit.Must(stream.Read(t.Context(), "", 1))))
	testkit.Check(t, begun.take(testkit.Must(stream.Read(t.Context(), begun.cursor, 1))))

	upgraded := testkit.Must(billdb.Open(t.Context(), dsn))
	defer func() { _ = upgraded.Close() }()
	for _, f := range []*follower{&whole, &half, &begun, &late} {
		testkit.Check(t, f.catchUp(t, stream, len(whole.charged)/5+1))
		testkit.Check(t, f.compare(t, upgraded))
	}
	if len(whole.charged) == 0 {
		t.Error("the database has no row")
	}
}

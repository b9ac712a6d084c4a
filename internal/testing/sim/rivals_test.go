package sim

import (
	"database/sql"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAFaultHitsTheRivalThatClosedLastAndAWindowClosedByBothIsCaught(t *testing.T) {
	const origin = event.Time(1e15)
	r := &run{Config: Config{Workload: &workload.Workload{Standby: true}}}
	r.timeline.Store(&fault.Timeline{Origin: origin, Start: origin})
	b := r.newBills(0)
	first, second := b.rivals[0], b.rivals[1]
	closes := func(p *process, window int) {
		start := origin.Add(time.Duration(window) * time.Second)
		p.takeNote(actor.Note{Closed: &actor.Closed{Start: start, End: start.Add(time.Second)}})
	}
	closes(second, 1)
	closes(first, 0) // a note that was delayed
	if b.victimOf(0) != second || len(b.Closes) != 2 || len(r.violations.List()) > 0 {
		t.Errorf("%s is hit after %v: %v", b.victimOf(0).name, b.Closes, r.violations.List())
	}
	closes(first, 2)
	closes(second, 2)
	if b.victimOf(0) != second || b.victimOf(1) != first || len(r.violations.List()) != 1 {
		t.Errorf("%s and %s are hit: %v", b.victimOf(0).name, b.victimOf(1).name, r.violations.List())
	}
}

func TestAWindowThatIsReportedLateIsTimedWhenItBecameVisible(t *testing.T) {
	origin := event.TimeOf(time.Now())
	timeline := &fault.Timeline{Origin: origin, Start: origin}
	r := &run{Config: Config{Workload: &workload.Workload{Standby: true}}}
	r.timeline.Store(timeline)
	b := r.newBills(0)
	db := testkit.Must(sql.Open("sqlite", filepath.Join(t.TempDir(), "bills.db")))
	defer db.Close()
	look := func() time.Duration {
		testkit.Check(t, b.lookForCloses(t.Context(), db))
		time.Sleep(time.Millisecond)
		defer time.Sleep(time.Millisecond)
		return timeline.True().Sub(origin)
	}
	testkit.Must(db.ExecContext(t.Context(), "CREATE TABLE windows (window_start, window_end)"))
	tx := testkit.Must(db.BeginTx(t.Context(), nil))
	testkit.Must(tx.ExecContext(t.Context(), "INSERT INTO windows VALUES ($1, $2)", int64(origin), int64(origin.Add(time.Second))))
	uncommitted := look()
	testkit.Check(t, tx.Commit())
	visible := look()
	look()
	for _, start := range []event.Time{origin, origin.Add(time.Second)} { // no query has seen the second
		b.biller.takeNote(actor.Note{Closed: &actor.Closed{Start: start, End: start.Add(time.Second), At: origin.Add(time.Hour)}})
	}
	if at := b.Closes[0].At; at < uncommitted || at > visible || b.Closes[1].At != time.Hour || len(r.violations.List()) > 0 {
		t.Errorf("the first became visible between %v and %v, and the closes are %v: %v", uncommitted, visible, b.Closes, r.violations.List())
	}
}

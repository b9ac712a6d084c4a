package billdb

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A part has named ten events while one tenant was held. The cell is recovered, and seals the window with four.
func TestP7AnEarlierLifesNamesAreKeptWithTheTenantsThatWereHeld(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db := testkit.Must(Open(t.Context(), fresh()))
		defer func() { _ = db.Close() }()
		testkit.Must(db.Pin(t.Context(), Pin{WindowSeconds: 3600, Cells: []Cell{{Name: "a", ID: 7}}}))
		start, end := billingtest.Start, billingtest.Start.Add(time.Hour)
		read, sealed := runs.Set{1: runs.Between(0, 10)}, runs.Set{1: runs.Between(0, 4)}
		closed := billing.Progress{Through: end, Held: map[string]event.Time{"held\x00": start}}
		for _, write := range []*Write{
			{Checkpoint: &core.Checkpoint{State: billing.State{AsOf: start, File: 1}}, Pages: []history.Page{history.NewPage(1, 0, history.End, nil)}},
			{
				Windows: []*core.Window{{Start: start, End: end, Closed: &closed, Lives: []uint64{1}}},
				Names:   []Named{{Life: 1, From: start, To: end, Names: read, PartsEvents: 3}},
			},
			{Windows: []*core.Window{{Start: start, End: end, Lives: []uint64{1 << 63}}}},
			{Names: []Named{{Life: 1 << 63, From: start, To: end, Names: sealed}}},
		} {
			session := testkit.Must(db.Load(t.Context()))
			testkit.Check(t, session.CloseByTenant(t.Context()))
			testkit.Check(t, session.Write(t.Context(), write))
		}
		record := testkit.Must(db.BilledNames(t.Context(), 7))
		if record.Names.Count() != 4 || len(record.Earlier) != 1 ||
			record.Earlier[0].Names.Count() != 10 || !slices.Equal(record.Earlier[0].Held, []string{"held\x00"}) {
			t.Errorf("%+v", record)
		}
	})
}

// Each window has hosts that no other window has, so the joined names only grow.
func TestTheNamesOfHostsThatLeftLongAgoAreSeldomWrittenAgain(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		const joins, perJoin = 150, 20
		db, start := openNew(t, fresh()), billingtest.Start
		var added, written, rows int
		for join := range joins {
			var named []Named
			for i := range perJoin {
				named = append(named, Named{From: start, To: start.Add(time.Hour), Names: runs.Set{runs.Derived([]byte{byte(join), byte(i)}, ""): runs.Between(0, 10)}})
				start, added = start.Add(time.Hour), added+len(named[i].Names.Encode())
			}
			testkit.Check(t, db.transact(t.Context(), nil, func(tx *transaction) error {
				return errors.Join(db.insert(t.Context(), tx, namesTable(named)), db.joinNames(t.Context(), tx))
			}))
			var last int
			testkit.Check(t, db.sql.QueryRow("SELECT length(names), count(*) OVER () FROM names ORDER BY window_start DESC LIMIT 1").Scan(&last, &rows))
			written += last
		}
		all := testkit.Must(readNames(t.Context(), db.sql, 0, event.Unset))
		if all.From != billingtest.Start || all.To != start || all.Names.Count() != 10*joins*perJoin {
			t.Errorf("%d names from %v to %v", all.Names.Count(), all.From, all.To)
		}
		if written > 10*added || rows > mostNamedRows {
			t.Errorf("%d bytes of names took %d bytes of writing, and %d rows", added, written, rows)
		}
	})
}

// The cell had no event before the database's first window. A survivor from before that window needs the record to reach back to it.
func TestBug5445TheRecordOfADatabaseThatHasLeftNothingOutReachesBackToAnySurvivor(t *testing.T) {
	start, second, end := billingtest.Start, billingtest.Start.Add(time.Hour), billingtest.Start.Add(2*time.Hour)
	for name, c := range map[string]struct {
		named, added event.Time
		truncated    bool
		setbacks     []bills.Setback
		whole        bool
	}{
		"nothing left out":              {named: start, whole: true},
		"a window with no names":        {named: second},
		"a cell that was added":         {named: second, added: second, whole: true},
		"a log whose start had expired": {named: start, truncated: true},
		"in place of another database":  {named: start, setbacks: []bills.Setback{{Through: start}}},
	} {
		db := testkit.Must(Open(t.Context(), filepath.Join(t.TempDir(), "bills.db")))
		cells := []Cell{{Name: "a", ID: 7, Tenure: core.Tenure{From: c.added}}}
		testkit.Must(db.Pin(t.Context(), Pin{WindowSeconds: 3600, Cells: cells, Setbacks: c.setbacks}))
		testkit.Check(t, testkit.Must(db.Load(t.Context())).Write(t.Context(), &Write{
			Checkpoint: &core.Checkpoint{State: billing.State{AsOf: start, File: 1, Truncated: c.truncated}}, Pages: []history.Page{history.NewPage(1, 0, history.End, nil)},
			Windows: []*core.Window{{Start: start, End: second, Lives: []uint64{1}}, {Start: second, End: end, Lives: []uint64{1}}},
			Names:   []Named{{Life: 1, From: c.named, To: end, Names: runs.Set{1: runs.Between(0, 10)}}},
		}))
		if whole := testkit.Must(db.BilledNames(t.Context(), 7)).Whole; whole != c.whole {
			t.Errorf("%s: the record is whole: %t", name, whole)
		}
		testkit.Check(t, db.Close())
	}
}

package billdb

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func hourStart(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * time.Hour) }

// plainSums has every amount that is not 0, by tenant, line and name. It shares no arithmetic or decoder with Sum.
type plainSums map[string]*big.Int

func (p plainSums) add(key string, n *big.Int, sign int64) {
	sum := new(big.Int).Mul(n, big.NewInt(sign))
	if p[key] != nil {
		sum.Add(sum, p[key])
	}
	if p[key] = sum; sum.Sign() == 0 {
		delete(p, key)
	}
}

func (p plainSums) addLine(key string, l billing.RowLine, sign int64) {
	for name, n := range map[string]*big.Int{"running": l.RunningUS, "vcpu": l.VCPUMilliUS, "memory": l.MemoryMiBUS} {
		p.add(key+" "+name, n, sign)
	}
	for name, n := range l.SizesUS {
		p.add(key+" size "+name, n, sign)
	}
	for name, n := range l.Values {
		p.add(key+" meter "+name, n, sign)
	}
}

func (p plainSums) addRow(tenant string, events uint64, whole billing.RowLine, lines []billing.RowLine, sign int64) {
	p.add(tenant+" events", new(big.Int).SetUint64(events), sign)
	p.addLine(tenant+" whole", whole, sign)
	for _, l := range lines {
		p.addLine(fmt.Sprint(tenant, l.Dimensions), l, sign)
	}
}

// postedRow is a row or adjustment of the window at start. A row is for its own window.
type postedRow struct {
	billing.Row
	adjusts event.Time
}

func postedRowOf(line *billing.Line, start, adjusts event.Time) postedRow {
	row := testkit.Must(line.RowWithLines(start, start.Add(time.Hour)))
	if row.Lines == nil {
		row.Lines = []billing.RowLine{row.Whole()}
	}
	return postedRow{row, adjusts}
}

func wantedSums(all []postedRow, q SumQuery) plainSums {
	want := plainSums{}
	counts := func(t event.Time) int64 {
		if q.From <= t && t < q.To {
			return 1
		}
		return 0
	}
	for _, w := range all {
		sign := counts(w.Start)
		if w.adjusts != event.Unset {
			if sign = counts(w.adjusts) - sign; w.Start >= q.AsUsed {
				continue
			}
		}
		if !q.Lines {
			w.Lines = nil
		}
		if sign != 0 && (q.Tenant == "" || q.Tenant == w.Tenant) {
			want.addRow(w.Tenant, w.Events, w.Whole(), w.Lines, sign)
		}
	}
	return want
}

// writeOddHours commits more windows than one batch has, and more tenants than one read has. In PostgreSQL the first are JSON.
func writeOddHours(t *testing.T, db *DB, r *rand.Rand, hours int) (all []postedRow) {
	session := load(t, db)
	for n := range hours {
		count := r.IntN(12)
		if n%34 == 0 {
			count = TenantsPerRead + r.IntN(300)
		}
		rows := slices.DeleteFunc(oddRows(r, count), func(billing.Line) bool { return n > 0 && r.IntN(4) == 0 })
		if n%20 == 7 { // which has too many lines for a subtotal
			rows = append(rows, rowsWithLines(subtotalLines + 1)[0])
		}
		r.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		write := hour(n, rows...)
		for i := range rows {
			all = append(all, postedRowOf(&rows[i], hourStart(n), event.Unset))
		}
		for _, adjusted := range []int{n - 1 - 3 - r.IntN(hours), n - 1 - r.IntN(3)} {
			for _, row := range oddRows(r, r.IntN(14)) {
				row.Events = 0
				write.Windows[0].Adjustments = append(write.Windows[0].Adjustments, billing.Adjustment{For: hourStart(adjusted), Line: row})
				all = append(all, postedRowOf(&row, hourStart(n), hourStart(adjusted)))
			}
		}
		session.writesText = n < 20
		testkit.Check(t, session.Write(t.Context(), write))
	}
	return all
}

func TestSumsEqualWhatWasWritten(t *testing.T) {
	const hours = 70
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db, r := openNew(t, fresh()), rand.New(rand.NewPCG(64, 1))
		all := writeOddHours(t, db, r, hours)
		testkit.Must(db.BeginListing(t.Context()))
		for n := range 40 {
			first := r.IntN(hours)
			q := SumQuery{From: hourStart(first), To: hourStart(first + 1 + r.IntN(min(hours-first, 1<<r.IntN(7)))), Lines: n&1 == 0}
			if n&4 == 0 {
				q.From, q.To = []event.Time{event.Unset, hourStart(0), hourStart(1), hourStart(24)}[r.IntN(4)], hourStart([]int{47, 48, hours}[r.IntN(3)])
			}
			if n&2 == 0 {
				q.AsUsed = max(q.To, hourStart(hours-r.IntN(10)))
			}
			if n >= 24 {
				q.Tenant = []string{all[r.IntN(10)].Tenant, all[len(all)-1].Tenant, "tenant-0000000"}[n%3]
			}
			if n == 8 { // then they are for the first two days, but for one run of the first
				testkit.Must(db.MakeSubtotals(t.Context(), func() {}))
				testkit.Must(db.sql.Exec("DELETE FROM subtotals WHERE day_start = $1 AND first_sheet > 0", int64(hourStart(0))))
			}
			got, seen := plainSums{}, map[string]bool{}
			testkit.Check(t, db.Sum(t.Context(), q, func(tenant string, total *sums.Total) error {
				if seen[tenant] {
					t.Errorf("%+v gives %q twice", q, tenant)
				}
				seen[tenant] = true
				got.addRow(tenant, total.Events, total.Whole(), total.Lines(), 1)
				return nil
			}))
			want := wantedSums(all, q)
			for _, key := range slices.Concat(slices.Collect(maps.Keys(want)), slices.Collect(maps.Keys(got))) {
				if got[key] == nil || want[key] == nil || got[key].Cmp(want[key]) != 0 {
					t.Fatalf("%+v: %q is %v, want %v", q, key, got[key], want[key])
				}
			}
		}
	})
}

// The rows are changed behind the subtotals' back, so a sum shows which of the two it has read.
func TestASubtotalCountsOnlyUntilItsDayIsClosedAgain(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db, rows := openNew(t, fresh()), newRows(TenantsPerRead+1) // so the second run has no row on the second day
		session := load(t, db)
		rows[0].Events = 1
		for n := range 50 {
			testkit.Check(t, session.Write(t.Context(), hour(n, rows...)))
			rows = rows[:1]
		}
		check := func(when string, wantMade int, want uint64) {
			t.Helper()
			var events uint64
			testkit.Check(t, db.Sum(t.Context(), SumQuery{To: hourStart(50)}, func(_ string, total *sums.Total) error {
				events += total.Events
				return nil
			}))
			if made := testkit.Must(db.MakeSubtotals(t.Context(), func() {})); events != want || made != wantMade {
				t.Errorf("%s, the sum has %d events and %d subtotals are made; want %d and %d", when, events, made, want, wantMade)
			}
		}
		check("at first", 4, 50)
		testkit.Must(db.sql.Exec("DELETE FROM sheets WHERE window_start = $1", int64(hourStart(5))))
		check("with a subtotal", 0, 50)
		testkit.Must(db.sql.Exec("UPDATE windows SET closed_at = closed_at + 1 WHERE window_start = $1", int64(hourStart(23))))
		check("once the day is closed again", 2, 49)
		check("with a new subtotal", 0, 49)
	})
}

// A sum does not count the large tables, so it must notice by itself what a restore has left out of them.
func TestASumRefusesADatabaseThatLacksItsRows(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		for _, table := range []string{"sheets", "tenants", "line_batches", "windows", "pieces"} {
			db := openNew(t, fresh())
			session := load(t, db)
			for n := range 3 {
				testkit.Check(t, session.Write(t.Context(), hour(n, rowsWithLines(2, 2)...)))
			}
			condition := fmt.Sprint(" WHERE window_start = ", int64(hourStart(1)))
			switch table {
			case "tenants":
				condition = " WHERE number = 0"
			case "pieces":
				table = map[*dialect]string{sqlite: "line_pieces", postgres: "bill_pages"}[db.dialect]
			}
			testkit.Must(db.sql.Exec("DELETE FROM " + table + condition))
			for _, tenant := range []string{"", "tenant-0000000"} {
				err := db.CheckForSum(t.Context(), tenant, hourStart(0), hourStart(3))
				if err == nil {
					q := SumQuery{Tenant: tenant, From: hourStart(0), To: hourStart(3), Lines: true}
					err = db.Sum(t.Context(), q, func(string, *sums.Total) error { return nil })
				}
				if !errors.Is(err, billing.ErrBadState) {
					t.Errorf("without a row of %s, the sum for %q gives %v", table, tenant, err)
				}
			}
		}
	})
}

// Any sheet is refused, or else has rows that decode or are refused.
func FuzzSheet(f *testing.F) {
	for _, row := range oddRows(rand.New(rand.NewPCG(1, 1)), 16) {
		f.Add(billtext.EndSheet(appendClosed(nil, &row, 3)))
	}
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := storedRows([]byte(text), 0, 0, "")
		for _, stored := range rows {
			if row, err := stored.decode(0, 1, true); err == nil && (row.RunningUS == nil || row.Stored.Count < 0) {
				t.Errorf("%+v", row)
			}
		}
	})
}

// Any subtotal is refused or added, with no panic and no endless loop.
func FuzzSubtotal(f *testing.F) {
	for _, row := range oddRows(rand.New(rand.NewPCG(1, 1)), 8) {
		total := sums.Total{MostLines: subtotalLines}
		total.AddRow(&row, false)
		f.Add(total.Append(nil, row.Tenant))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		total := sums.Total{MostLines: subtotalLines}
		if _, err := sums.AddStored(data, func(string) *sums.Total { return &total }); err != nil && !errors.Is(err, billing.ErrBadState) {
			t.Error(err)
		}
	})
}

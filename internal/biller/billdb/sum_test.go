package billdb

import (
	"errors"
	"fmt"
	"maps"
	"math"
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

// sumOf adds up a tenant's rows in [from, to), by their subtotals if it can.
func sumOf(t testing.TB, db *DB, tenant string, from, to event.Time, withLines bool) (*sums.Total, error) {
	total := new(sums.Total)
	if withLines {
		total.MostLines = math.MaxInt
	}
	return total, db.AddTenantRows(t.Context(), tenant, Span{from, to, to}, func(string, event.Time) *sums.Total { return total })
}

func hourStart(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * time.Hour) }

// plainSums has every amount that is not 0, by tenant, line and name. It shares no arithmetic or decoder with AddTenantRows.
type plainSums map[string]*big.Int

func (p plainSums) add(key string, n *big.Int) {
	sum := new(big.Int).Set(n)
	if p[key] != nil {
		sum.Add(sum, p[key])
	}
	if p[key] = sum; sum.Sign() == 0 {
		delete(p, key)
	}
}

func (p plainSums) addLine(key string, l billing.RowLine) {
	for name, n := range map[string]*big.Int{"running": l.RunningUS, "vcpu": l.VCPUMilliUS, "memory": l.MemoryMiBUS} {
		p.add(key+" "+name, n)
	}
	for name, n := range l.SizesUS {
		p.add(key+" size "+name, n)
	}
	for name, n := range l.Values {
		p.add(key+" meter "+name, n)
	}
}

func (p plainSums) addRow(tenant string, events uint64, whole billing.RowLine, lines []billing.RowLine) {
	p.add(tenant+" events", new(big.Int).SetUint64(events))
	p.addLine(tenant+" whole", whole)
	for _, l := range lines {
		p.addLine(fmt.Sprint(tenant, l.Dimensions), l)
	}
}

func rowOfHour(line *billing.Line, n int) billing.Row {
	row := testkit.Must(line.RowWithLines(hourStart(n), hourStart(n+1)))
	if row.Lines == nil {
		row.Lines = []billing.RowLine{row.Whole()}
	}
	return row
}

// writeOddHours commits more windows than one batch has, and more tenants than one read has. In PostgreSQL the first are JSON.
func writeOddHours(t *testing.T, db *DB, r *rand.Rand, hours int) (all []billing.Row) {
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
			all = append(all, rowOfHour(&rows[i], n))
		}
		// A row includes its adjustments, so a sum must not count these.
		var adjustments []billing.Adjustment
		for _, adjusted := range []int{n - 1 - 3 - r.IntN(hours), n - 1 - r.IntN(3)} {
			for _, row := range oddRows(r, r.IntN(14)) {
				row.Events = 0
				adjustments = append(adjustments, billing.Adjustment{For: hourStart(adjusted), Line: row})
			}
		}
		write.Windows[0].Adjustments = billing.NewAdjustments(adjustments...)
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
			from, to, withLines := hourStart(first), hourStart(first+1+r.IntN(min(hours-first, 1<<r.IntN(7)))), n&1 == 0
			if n&4 == 0 {
				from, to = []event.Time{event.Unset, hourStart(0), hourStart(1), hourStart(24)}[r.IntN(4)], hourStart([]int{47, 48, hours}[r.IntN(3)])
			}
			if n == 8 { // then they are for the first two days, but for one run of the first
				testkit.Must(db.MakeSubtotals(t.Context(), func() {}))
				testkit.Must(db.sql.Exec("DELETE FROM subtotals WHERE day_start = $1 AND first_sheet > 0", int64(hourStart(0))))
			}
			tenants := map[string]bool{all[len(all)-1].Tenant: true, "tenant-0000000": true, "nobody": true}
			for range 8 {
				tenants[all[r.IntN(len(all))].Tenant] = true
			}
			got, want := plainSums{}, plainSums{}
			for tenant := range tenants {
				total := testkit.Must(sumOf(t, db, tenant, from, to, withLines))
				got.addRow(tenant, total.Events, total.Whole(), total.Lines())
			}
			for _, row := range all {
				if !withLines {
					row.Lines = nil
				}
				if tenants[row.Tenant] && from <= row.Start && row.Start < to {
					want.addRow(row.Tenant, row.Events, row.Whole(), row.Lines)
				}
			}
			for _, key := range slices.Concat(slices.Collect(maps.Keys(want)), slices.Collect(maps.Keys(got))) {
				if got[key] == nil || want[key] == nil || got[key].Cmp(want[key]) != 0 {
					t.Fatalf("from %v to %v, %q is %v, want %v", from, to, key, got[key], want[key])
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
			events := testkit.Must(sumOf(t, db, rows[0].Tenant, event.Unset, hourStart(50), false)).Events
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

func TestASumRefusesADatabaseThatLacksItsLines(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db := openNew(t, fresh())
		session := load(t, db)
		for n := range 3 {
			testkit.Check(t, session.Write(t.Context(), hour(n, rowsWithLines(2, 2)...)))
		}
		pieces := map[*dialect]string{sqlite: "line_pieces", postgres: "bill_pages"}[db.dialect]
		testkit.Must(db.sql.Exec("DELETE FROM "+pieces+" WHERE window_start = $1", int64(hourStart(1))))
		if _, err := sumOf(t, db, "tenant-0000000", hourStart(0), hourStart(3), true); !errors.Is(err, billing.ErrBadState) {
			t.Errorf("the sum gives %v", err)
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

package billdb

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// adjustedFirstRows returns the adjustments that a page of the stream has, if it could take every row from one on.
func adjustedFirstRows(t *testing.T, db *DB, first, mostLines int) (adjusted Adjusted, err error) {
	err = db.Snapshot(t.Context(), func(s *Snapshot) (err error) {
		var parts []RowPart
		var sheets []int64
		for _, sheet := range testkit.Must(s.SheetsAfter(t.Context(), 0, Portion{1000, math.MaxInt32})) {
			for _, row := range testkit.Must(sheet.Rows()) {
				parts, sheets = append(parts, RowPart{Row: &row}), append(sheets, sheet.Number)
			}
		}
		adjusted, err = s.Adjustments(t.Context(), parts[first:], sheets[first:], mostLines)
		return err
	})
	return adjusted, err
}

// The adjustments of the later rows are spoiled, so a read of them fails.
func TestBug5110APageReadsOnlyTheAdjustmentsNearItsRows(t *testing.T) {
	const tenants, missed, fit = 8 * pagedTenants, 150, 100
	const unadjusted = 7 // the first rows, so that the adjustments' sheets straddle those of the rows
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db, rows := openNew(t, fresh()), rowsWithLines(slices.Repeat([]int{1}, tenants)...)
		var adjustments []billing.Adjustment
		for n := range tenants * missed {
			if row := n * 77 % tenants; row >= unadjusted {
				adjustments = append(adjustments, billing.Adjustment{For: billingtest.Start.Add(time.Duration(-1-n/tenants) * time.Hour), Line: rows[row]})
			}
		}
		write := hour(0, rows...)
		write.Windows[0].Adjustments = billing.NewAdjustments(adjustments...)
		testkit.Check(t, load(t, db).Write(t.Context(), write))
		check := func() {
			adjusted, err := adjustedFirstRows(t, db, pagedTenants, fit*missed)
			if err != nil || adjusted.Parts != fit || slices.ContainsFunc(adjusted.ByPart[:fit], func(own []Adjustment) bool { return len(own) != missed }) {
				t.Fatalf("%d rows have %d lines: %v", adjusted.Parts, adjusted.Lines, err)
			}
		}
		testkit.Must(db.sql.Exec("UPDATE adjustment_sheets SET first_sheet = NULL, last_sheet = NULL WHERE for_window_start = $1", int64(adjustments[0].For)))
		check() // with some as release 0.6 wrote them
		testkit.Must(db.sql.Exec("UPDATE adjustment_sheets SET lines = 'spoiled' WHERE first_sheet >= (SELECT max(sheet) / 2 FROM tenants)"))
		check()
		if _, err := adjustedFirstRows(t, db, 0, math.MaxInt); err == nil {
			t.Error("the spoiled sheets can be read")
		}
	})
}

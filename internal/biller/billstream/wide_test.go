package billstream

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAPageOfLinesWithManyMetersEndsEarly(t *testing.T) {
	const tenants, linesEach, meters = 6, 400, 250
	rows, clerk := make(madeRows, tenants), lines.Clerk{Ledger: new(lines.Room).NewLedger()}
	for i := range rows {
		rows[i].Tenant = fmt.Sprint("t", i)
		for n := range linesEach * meters {
			clerk.AddMeter(lines.Account{Tenant: uint32(i)}, sets.Dimensions(fmt.Sprintf(`{"key":"%d"}`, n/meters)), fmt.Sprint("m", n%meters), billing.Sum{1})
		}
	}
	clerk.Flush()
	closing := clerk.Ledger.Close()
	for stripe := range lines.Stripes {
		testkit.Check(t, closing.Finish(stripe, rows))
	}
	path := filepath.Join(t.TempDir(), "bills.db")
	openWriter(t, path).commit(t, hour(1), &core.Window{Start: hour(0), End: hour(1), Lives: []uint64{1}, Bill: billing.Bill{Lines: rows}})

	stream := openStream(t, path)
	if page := testkit.Must(stream.Read(t.Context(), "", 0)); len(page.Rows)*linesEach*meters > maxPageAmounts || !page.More {
		t.Errorf("the first page has %d rows", len(page.Rows))
	}
	var f follower
	if testkit.Check(t, f.catchUp(t, stream, 0)); len(f.charged) != tenants {
		t.Errorf("%d rows came", len(f.charged))
	}
}

func TestBug5110APageEndsBeforeItsAdjustmentsFillTheMemory(t *testing.T) {
	const tenants, late, linesEach = 300, 100, 3
	var usages []usage
	for i := range tenants {
		usages = append(usages, usage{fmt.Sprint("t", i), linesEach, uint64(i + 1)})
	}
	window := windowWith(late, 1, usages...)
	var adjustments []billing.Adjustment
	for n := range late {
		for _, line := range window.Lines {
			adjustments = append(adjustments, billing.Adjustment{For: hour(n), Line: line})
		}
	}
	window.Adjustments = billing.NewAdjustments(adjustments...)
	path := filepath.Join(t.TempDir(), "bills.db")
	openWriter(t, path).commit(t, hour(late+1), window)

	stream, given := openStream(t, path), map[string]int{}
	stream.Adjustments = true
	for page := (&bills.Page{More: true}); page.More; {
		page = testkit.Must(stream.Read(t.Context(), page.Cursor, 0))
		inPage := 0
		for _, row := range page.Rows {
			for _, a := range row.Adjustments {
				if len(a.Lines) != linesEach || a.Lines[0].RunningUS.Cmp(row.Lines[0].RunningUS) != 0 {
					t.Fatalf("%s has the adjustment %+v", row.Tenant, a)
				}
				given[row.Tenant], inPage = given[row.Tenant]+1, inPage+len(a.Lines)
			}
		}
		if inPage > maxPageAdjusted {
			t.Fatalf("a page has %d lines of adjustments", inPage)
		}
	}
	for _, u := range usages {
		if given[u.tenant] != late {
			t.Fatalf("%s got %d adjustments", u.tenant, given[u.tenant])
		}
	}
}

func TestBug5111AReadEndsOnlyWhenTheDatabaseIsSilent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	openWriter(t, path).commit(t, hour(1), windowWith(0, 1, usage{"t", 1, 1}))
	for pause, want := range map[time.Duration]error{longestSilence / 2: nil, 2 * longestSilence: errSilent} {
		synctest.Test(t, func(t *testing.T) {
			err := newSource(path).snapshot(t.Context(), func(ctx context.Context, db *billdb.Snapshot) (err error) {
				for i := 0; i < 5 && err == nil; i++ {
					time.Sleep(pause) // in simulated time
					_, err = db.Windows(ctx, hour(0), hour(1), 1)
				}
				return err
			})
			if !errors.Is(err, want) {
				t.Errorf("with a row every %v, the read gives %v", pause, err)
			}
		})
	}
}

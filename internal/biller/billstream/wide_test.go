package billstream

import (
	"fmt"
	"path/filepath"
	"testing"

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

package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP10BillsGoByEachTenantsClosedWindows(t *testing.T) {
	const start, hour = event.Time(1_799_020_800_000_000), event.Time(3600e6)
	path := filepath.Join(t.TempDir(), "bills.db")
	db := testkit.Must(billdb.Open(t.Context(), path))
	defer func() { _ = db.Close() }()
	testkit.Must(db.Pin(t.Context(), billdb.Pin{WindowSeconds: 3600}))
	session := testkit.Must(db.Load(t.Context()))
	testkit.Check(t, session.CloseByTenant(t.Context()))
	testkit.Check(t, session.Write(t.Context(), &billdb.Write{Checkpoint: &core.Checkpoint{State: billing.State{AsOf: start}}}))
	commit := func(n event.Time, closed *billing.Progress, tenants ...string) {
		w := &core.Window{Start: start + n*hour, End: start + (n+1)*hour, Closed: closed}
		for _, tenant := range tenants {
			w.Lines = append(w.Lines, billing.Line{Tenant: tenant, Usage: billing.Usage{Events: 1}})
		}
		testkit.Check(t, session.Write(t.Context(), &billdb.Write{Windows: []*core.Window{w}}))
	}
	want := func(rows string, args ...string) {
		t.Helper()
		var got []string
		for _, line := range strings.Fields(printBills(t, 0, append(args, "--db", path)...))[1:] {
			fields := strings.Split(line, ",")
			got = append(got, fmt.Sprint(fields[0][11:13], fields[2], "@", fields[len(fields)-1]))
		}
		if strings.Join(got, " ") != rows {
			t.Errorf("%v: got %v, want %s", args, got, rows)
		}
	}
	refused := func(why string, args ...string) {
		t.Helper()
		if out := printBills(t, 1, append(args, "--db", path)...); !strings.Contains(out, why) {
			t.Errorf("%v: %s", args, out)
		}
	}
	second := (start + 2*hour).String()
	commit(0, nil, "free", "held")
	commit(1, &billing.Progress{Through: start + 2*hour, Held: map[string]event.Time{"held": start + hour}}, "free")
	want("00free@3 00held@3 01free@4")
	want("00free@3 01free@4", "--tenant", "free", "--to", second)
	want("", "--tenant", "stranger", "--to", second)
	want("01free@4", "--after-commit", "3")
	refused(`an absent host holds tenant "held"`, "--tenant", "held", "--to", second)
	refused("give --tenant", "--to", second)
	refused("closed only through", "--windows", "--tenant", "free", "--to", second)
	refused("closed only through", "--tenant", "free", "--to", (start + 3*hour).String())

	commit(2, &billing.Progress{Through: start + 3*hour, Held: map[string]event.Time{"held": start + hour}}, "free")
	commit(1, nil, "held")
	want("01held@6 02free@5", "--after-commit", "4")
	want("", "--after-commit", "6")
	want("00free@3 00held@3 01free@4 01held@6", "--to", second)
}

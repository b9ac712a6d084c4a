package cli

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// billGPUs returns a database with one hour. In it a sandbox has eight GPUs of one type for a second, and then of another for two.
func billGPUs(t *testing.T) string {
	const start = billingtest.Start
	ofType := func(name string) []event.Label { return []event.Label{{Name: "type", Text: name}} }
	h := billingtest.History{Cells: 1, Window: time.Hour, End: start.Add(time.Hour), Journals: []billingtest.Journal{{
		Producer: event.Producer{Host: "h", Epoch: 1}, Level2From: 1, Events: []event.Event{
			{Type: event.Claim, Tenant: "acme", Sandbox: "sb", Time: start, Sizes: []event.Value{{Name: "gpu", Amount: 8}}, Dimensions: ofType("l4")},
			{Type: event.Renew, Tenant: "acme", Sandbox: "sb", Time: start + 1e6, Dimensions: ofType("h100")},
			{Type: event.Reap, Tenant: "acme", Sandbox: "sb", Time: start + 3e6, Values: []event.Value{{Name: "egress", Amount: 5}}},
			{Type: event.Usage, Tenant: "plain", Time: start + 4e6, Values: []event.Value{{Name: "tokens", Amount: 7}}},
		},
	}}}
	var memory memdb.DB
	biller := testkit.Must(memory.Start(core.Config{Names: []string{"eu"}, Options: billing.Options{Window: h.Window, MaxBytes: 1 << 30}}))
	pages := h.Pages(0, 1, 1)
	for _, page := range append([]reader.Page{{Cursor: cell.Cursor{Cell: 1, Life: 1}}}, pages...) {
		testkit.Check(t, biller.Read(0, &page))
	}
	checkpoint, _, err := biller.Checkpoint()
	testkit.Check(t, err)
	write := billdb.Write{Windows: memory.Windows, Checkpoint: checkpoint}
	for _, file := range checkpoint.Files() {
		write.Pages = append(write.Pages, testkit.Must(memory.Scan(file, 0, 1000))...)
	}
	path := filepath.Join(t.TempDir(), "bills.db")
	db := testkit.Must(billdb.Open(t.Context(), path))
	defer db.Close()
	testkit.Must(db.Pin(t.Context(), billdb.Pin{WindowSeconds: 3600, Cells: []billdb.Cell{{Name: "eu"}}}))
	testkit.Check(t, testkit.Must(db.Load(t.Context())).Write(t.Context(), &write))
	return path
}

func TestBillsPrintsLinesAndFurtherSizes(t *testing.T) {
	path := billGPUs(t)
	shorten := strings.NewReplacer("2027-01-04T", "", ".000000Z", "", `""`, "'")
	for args, want := range map[string]string{
		"--tenant acme": `window_start,window_end,tenant,events,running_us,vcpu_milli_us,memory_mib_us,values,sizes_us
00:00:00,01:00:00,acme,3,3000000,0,0,"{'egress':5}","{'gpu':24000000}"`,
		"--lines": `window_start,window_end,tenant,dimensions,running_us,vcpu_milli_us,memory_mib_us,values,sizes_us
00:00:00,01:00:00,acme,"{'type':'h100'}",2000000,0,0,{},"{'gpu':16000000}"
00:00:00,01:00:00,acme,"{'type':'l4'}",1000000,0,0,{},"{'gpu':8000000}"
00:00:00,01:00:00,acme,{},0,0,0,"{'egress':5}",{}
00:00:00,01:00:00,plain,{},0,0,0,"{'tokens':7}",{}`,
		"--lines --json --tenant plain --after-commit 0": `{"window_start":"00:00:00","window_end":"01:00:00","tenant":"plain","dimensions":{},` +
			`"running_us":0,"vcpu_milli_us":0,"memory_mib_us":0,"values":{"tokens":7},"commit_number":1,"sizes_us":{}}`,
		"--explain --tenant acme": `tenant,sandbox,cell,host,from,to,began,ended,running_us,vcpu_milli_us,memory_mib_us,sizes_us,sizes,dimensions
acme,sb,eu,h,00:00:00,00:00:01,claim,renew,1000000,0,0,"{'gpu':8000000}","{'gpu':8}","{'type':'l4'}"
acme,sb,eu,h,00:00:01,00:00:03,renew,reap,2000000,0,0,"{'gpu':16000000}","{'gpu':8}","{'type':'h100'}"`,
	} {
		if got := shorten.Replace(printBills(t, 0, append(strings.Fields(args), "--db", path)...)); got != want+"\n" {
			t.Errorf("bills %s:\ngot  %swant %s", args, got, want)
		}
	}
	printBills(t, 2, "--db", path, "--lines", "--windows")
}

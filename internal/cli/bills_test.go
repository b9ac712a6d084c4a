package cli

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// printBills returns the output and any error, without the notes that bills_caveats_test.go checks.
func printBills(t *testing.T, status int, args ...string) string {
	t.Helper()
	var out strings.Builder
	if got := Main(t.Context(), append([]string{"bills"}, args...), nil, &out, &out); got != status {
		t.Fatalf("%v: exit status %d, want %d: %s", args, got, status, &out)
	}
	if status != 0 {
		return out.String()
	}
	return testkit.WithoutNotes(out.String())
}

func TestBillsFormats(t *testing.T) {
	const start, hour = event.Time(1_799_020_800_000_000), event.Time(3600e6)
	minus := func(high uint64) billing.Sum { return billing.Sum{0, -high, 1<<64 - 1} }
	lines := []billing.Line{{
		Tenant: "=a,b", Usage: billing.Usage{Events: 2, Running: billing.Sum{1<<53 - 1}, Sized: [2]billing.Sum{{1 << 53}, minus(64)}},
		Meters: []billing.Meter{{Name: "egress", Sum: billing.Sum{1<<64 - 5, 1<<64 - 1, 1<<64 - 1}}},
	}}
	path := filepath.Join(t.TempDir(), "bills.db")
	printBills(t, 1, "--db", path)
	if _, err := os.Stat(path); err == nil {
		t.Error("bills made a database")
	}
	db, err := billdb.Open(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = db.Close() }()
	testkit.Must(db.Pin(t.Context(), billdb.Pin{WindowSeconds: 3600}))
	printBills(t, 1, "--db", path, "--to", start.String())
	session := testkit.Must(db.Load(t.Context()))
	testkit.Must(session.Drafter().Set(t.Context(), []billdb.Draft{
		draftOf(start, lines), draftOf(start+hour, lines),
	}))
	testkit.Check(t, session.Write(t.Context(), &billdb.Write{
		Checkpoint: &core.Checkpoint{State: billing.State{AsOf: start}},
		Windows: []*core.Window{{Start: start, End: start + hour, Bill: billing.Bill{
			Lines: lines, Adjustments: billing.NewAdjustments(billing.Adjustment{For: start - hour, Line: lines[0]}), Counts: billing.Counts{Lapsed: 3, Ignored: 4, Unsized: 5},
			Unresolved: []billing.Unresolved{{For: start - hour, Reason: billing.NotRetained, Tenant: "t", Sandbox: "s"}},
		}}},
	}))
	const (
		header  = "window_start,window_end,tenant,events,running_us,vcpu_milli_us,memory_mib_us,values"
		first   = "2027-01-04T00:00:00.000000Z,2027-01-04T01:00:00.000000Z,"
		second  = "2027-01-04T01:00:00.000000Z,2027-01-04T02:00:00.000000Z,"
		late    = "2027-01-04T00:00:00.000000Z,2027-01-03T23:00:00.000000Z,"
		amounts = `"'=a,b",2,9007199254740991,9007199254740992,-1180591620717411303424,"{""egress"":-5}"`
	)
	for args, want := range map[string]string{
		"":               header + "\n" + first + amounts + "\n",
		"--provisional":  header + ",provisional\n" + first + amounts + ",false\n" + second + amounts + ",true\n",
		"--tenant other": header + "\n",
		"--provisional --from 2027-01-04T01:00:00Z": header + ",provisional\n" + second + amounts + ",true\n",
		"--to 2027-01-04T01:00:00Z":                 header + "\n" + first + amounts + "\n",
		"--provisional --to 2027-01-04T00:30:00Z":   header + ",provisional\n" + first + amounts + ",false\n",
		"--windows": "window_start,window_end,events,moved,digest,losses,closed_at,adjustments,unresolved,lapsed,ignored,unsized\n" +
			first + "0,0,0000000000000000,[],1970-01-01T00:00:00.000000Z,1,1,3,4,5\n",
		"--adjustments": "window_start,for_window_start,tenant,running_us,vcpu_milli_us,memory_mib_us,values\n" + late + strings.Replace(amounts, ",2,", ",", 1) + "\n",
		"--unresolved":  "window_start,for_window_start,reason,tenant,sandbox,cell,detail\n" + late + "not_retained,t,s,,\n",
		"--format jsonl": `{"window_start":"2027-01-04T00:00:00.000000Z","window_end":"2027-01-04T01:00:00.000000Z","tenant":"=a,b","events":2,` +
			`"running_us":9007199254740991,"vcpu_milli_us":"9007199254740992","memory_mib_us":"-1180591620717411303424","values":{"egress":-5}}` + "\n",
	} {
		if got := printBills(t, 0, append(strings.Fields(args), "--db", path)...); got != want {
			t.Errorf("bills %s:\ngot  %swant %s", args, got, want)
		}
	}
	// A range that is not all closed, or that divides a window, would add up to less than was used.
	for args, want := range map[string]string{
		"--to 2027-01-04T02:00:00Z":                                  "closed only through 2027-01-04T01:00:00",
		"--to 2027-01-04T06:00:00+05:30":                             "2027-01-04T00:00:00.000000Z and 2027-01-04T01:00:00.000000Z",
		"--from 2027-01-04T05:00:00+05:30 --to 2027-01-04T01:00:00Z": "--from",
	} {
		if got := printBills(t, 1, append(strings.Fields(args), "--db", path)...); !strings.Contains(got, want) || strings.Contains(got, header) {
			t.Errorf("bills %s: %s", args, got)
		}
	}
	if got := printBills(t, 2, "--db", "mysql://x"); !strings.Contains(got, "postgres://") {
		t.Errorf("an unknown database gave %q", got)
	}
}

func TestTallyBillsWhatAReplicaServes(t *testing.T) {
	log, path := feedtest.NewLog(1, 100), filepath.Join(t.TempDir(), "bills.db")
	r := log.Serve(t, 1, link.Options{})[0]
	r.Mux.HandleFunc("PUT /v1/readers/{name}", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) })
	db, err := billdb.Open(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = db.Close() }()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	end := log.WatermarkAt(feedtest.Cursor(log.Head() + 1)).Window(feedtest.Window)
	go func() {
		defer stop()
		for closed := event.Unset; closed < end && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			closed, _ = db.ClosedThrough(ctx)
		}
	}()
	var out strings.Builder
	r.Mux.HandleFunc("POST /v1/databases", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{}`)) })
	if status := Main(ctx, []string{"tally", "--store", "test=" + r.Addr, "--db", path}, nil, &out, &out); status != 0 {
		t.Fatalf("exit status %d: %s", status, &out)
	}
	var billed, landed uint64
	for row, err := range db.Rows(t.Context(), 0, 0) {
		if billed += row.Events; err != nil {
			t.Fatal(err)
		}
	}
	for _, row := range log.Rows {
		if row.Time < end {
			landed++
		}
	}
	if billed != landed || landed == 0 {
		t.Errorf("billed %d events of %d", billed, landed)
	}
	askReplica(t, r, 2, "named twice", "tally", "--db", path, "--store", "test="+r.Addr)
	askReplica(t, r, 2, "not host:port", "tally", "--db", path, "--store", "test="+r.Addr+";junk")
}

func draftOf(start event.Time, rows []billing.Line) billdb.Draft {
	var builder billdb.DraftBuilder
	for i := range rows {
		testkit.Must(0, builder.Add(&rows[i]))
	}
	return builder.Pack(start)
}

package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// streamRecords returns the type and any tenant of each line, and the last cursor.
func streamRecords(t *testing.T, out string) (records []string, cursor string) {
	for line := range strings.Lines(out) {
		var record struct{ Type, Tenant, Cursor string }
		testkit.Check(t, json.Unmarshal([]byte(line), &record))
		records, cursor = append(records, strings.TrimSpace(record.Type+" "+record.Tenant)), record.Cursor
	}
	return records, cursor
}

func TestBillsGoOnFromACursor(t *testing.T) {
	path, commit := hourlyDB(t)
	commit(hourWith(0, "a", "b"))
	first, cursor := streamRecords(t, printBills(t, 0, "--db", path, "--cursor", "start"))
	none, _ := streamRecords(t, printBills(t, 0, "--db", path, "--cursor", cursor))
	commit(hourWith(1, "a", "b"), hourWith(2))
	second, _ := streamRecords(t, printBills(t, 0, "--db", path, "--cursor", cursor, "--tenant", "b"))
	want := []string{"row a", "row b", "window", "cursor", "row b", "window", "window", "cursor"}
	if got := slices.Concat(first, none, second); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	for _, flags := range [][]string{{"--cursor", "junk"}, {"--format", "csv"}, {"--windows"}, {"--after-commit", "0"}, {"--to", "2027-01-01"}} {
		if out := printBills(t, 2, append(flags, "--follow", "--db", path)...); !strings.Contains(out, flags[0]) {
			t.Errorf("%v gives %s", flags, out)
		}
	}
}

func TestAFollowedRowHasItsIDAndLines(t *testing.T) {
	row, _, _ := strings.Cut(printBills(t, 0, "--db", billGPUs(t), "--cursor=start"), "\n")
	begins := `{"type":"row","id":"` + bills.ID(billingtest.Start, "acme", 0) + `","window_start":"` + billingtest.Start.String()
	const line = `"lines":[{"dimensions":{"type":"h100"},"running_us":2000000,"vcpu_milli_us":0,"memory_mib_us":0,"values":{},"sizes_us":{"gpu":16000000}},`
	if !strings.HasPrefix(row, begins) || !strings.Contains(row, line) {
		t.Errorf("got %s", row)
	}
}

func TestBillsFollowOutlastsAMissingDatabaseButNotAnotherOne(t *testing.T) {
	testkit.Slow(t)
	path, commit := hourlyDB(t)
	other, commitOther := hourlyDB(t)
	commit(hourWith(0, "a"))
	commitOther(hourWith(0, "x"), hourWith(1, "x"), hourWith(2, "x"))
	link := t.TempDir() + "/link.db"
	testkit.Check(t, os.Symlink(path, link))

	ctx, cancel := context.WithCancel(testkit.Context(t))
	defer cancel()
	printed, out := io.Pipe()
	status := make(chan int, 1)
	go func() {
		status <- Main(ctx, []string{"bills", "--db", link, "--follow"}, nil, out, out)
		_ = out.Close()
	}()
	lines := bufio.NewScanner(printed)
	await := func(text string) {
		t.Helper()
		for lines.Scan() {
			if strings.Contains(lines.Text(), text) {
				return
			}
		}
		t.Fatalf("the command ended without printing %s", text)
	}
	await(`"tenant":"a"`)
	testkit.Check(t, os.Remove(link))
	await("will try again")
	commit(hourWith(1, "b"))
	testkit.Check(t, os.Symlink(path, link))
	await(`"tenant":"b"`)
	testkit.Check(t, os.Remove(link))
	testkit.Check(t, os.Symlink(other, link))
	await("may have changed")
	if got := <-status; got != 1 {
		t.Errorf("the exit status is %d", got)
	}
}

func TestBug5064AFollowerIsToldOfEachSetbackOnce(t *testing.T) {
	var out, errs strings.Builder
	p := &streamPrinter{console: &console{Err: &errs}, out: bufio.NewWriter(&out)}
	page := &bills.Page{Behind: true, Setbacks: []bills.Setback{{Through: hourOf(2), HeardAt: hourOf(2), NoticedAt: hourOf(3)}}}
	testkit.Check(t, p.print(page))
	told := errs.String()
	page.Behind, page.Windows = false, []bills.Window{{Start: hourOf(1), End: hourOf(2)}}
	testkit.Check(t, p.print(page))
	if !strings.Contains(told, "setback was noticed at "+hourOf(3).String()) || strings.Count(errs.String(), "setback") != 1 {
		t.Errorf("it says %q", errs.String())
	}
	if !strings.Contains(out.String(), `{"type":"cursor","cursor":"","setbacks":[{"through":"`+hourOf(2).String()) {
		t.Errorf("it prints %s", out.String())
	}
}

package apitest

import (
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func startBiller(t *testing.T, store, db string, flags ...string) (addr string, stop func()) {
	addr = testkit.FreeAddr("127.0.0.1")
	return addr, background(t, append([]string{"tally", "--store", "test=" + store, "--db", db, "--metrics-listen", addr}, flags...)...)
}

// followBills reads pages until it has seen a line with dimensions, and a window with a loss.
func (c *contract) followBills(biller string) {
	await(c.t, biller, "/readyz", "true")
	c.call(biller, "GET /v1/bills?cursor=junk", "", 400)
	cursor, seen := "", ""
	testkit.Retry(c.t, func() error {
		page := c.call(biller, "GET /v1/bills?limit=2&wait=1s"+cursor, "", 200)
		cursor, seen = fmt.Sprint("&cursor=", page["cursor"]), fmt.Sprint(seen, page)
		if !strings.Contains(seen, "region:eu") || !strings.Contains(seen, "reason:fire") {
			return fmt.Errorf("the pages have no line with dimensions, or no window with a loss: %.2000s", seen)
		}
		return nil
	})
}

// tokenShop has a cell and a host that sells tokens, and follows the bills as a customer's program would.
type tokenShop struct {
	t       *testing.T
	store   string
	journal *host.Journal
	sold    big.Int
	cursor  bills.Cursor
	through event.Time          // the end of the last window that has come
	charged map[string]*big.Int // by id
}

func openTokenShop(t *testing.T) *tokenShop {
	s := &tokenShop{t: t, store: startCell(t), charged: map[string]*big.Int{}}
	s.journal = testkit.Must(host.Open(host.Options{Host: "h1", Dir: t.TempDir(), WitnessDir: t.TempDir(), AllowVolatile: true, Cell: "test", Replicas: strings.Split(s.store, ",")}))
	t.Cleanup(func() { _ = s.journal.Close() })
	testkit.Check(t, s.journal.WaitEnrolled(t.Context()))
	return s
}

// sell records more tokens than a float64 counts exactly.
func (s *tokenShop) sell() {
	const tokens = 1<<62 + 1
	sale := event.Event{
		Type: event.Usage, Tenant: "acme", Values: []event.Value{{Name: "tokens", Amount: tokens}}, Dimensions: []event.Label{{Name: "model", Text: "é"}},
	}
	testkit.Must(s.journal.Append(s.t.Context(), []event.Event{sale}))
	s.sold.Add(&s.sold, big.NewInt(tokens))
}

// charge follows the bills until it has charged exactly what was sold.
func (s *tokenShop) charge(addresses ...string) error {
	biller := testkit.Must(reader.OpenBiller(reader.BillerOptions{Addresses: addresses}))
	defer biller.Close()
	for page, err := range biller.Bills(testkit.Context(s.t), s.cursor) {
		if err != nil {
			return err
		}
		s.cursor = page.Cursor
		for _, row := range page.Rows {
			if row.Start < s.through {
				return fmt.Errorf("row %s came after its window", row.ID)
			}
			s.charged[row.ID] = row.Lines[0].Values["tokens"]
		}
		for _, window := range page.Windows {
			s.through = window.End
		}
		var total big.Int
		for _, tokens := range s.charged {
			total.Add(&total, tokens)
		}
		if total.Cmp(&s.sold) == 0 {
			break
		}
	}
	return nil
}

func TestP7TheGoReaderFollowsTheBillsThroughAStandbyAndARestore(t *testing.T) {
	t.Parallel()
	shop, db := openTokenShop(t), filepath.Join(t.TempDir(), "bills.db")
	active, stopActive := startBiller(t, shop.store, db)
	shop.sell()
	testkit.Check(t, shop.charge(active))
	standby, stopStandby := startBiller(t, shop.store, db)
	shop.sell()
	testkit.Check(t, shop.charge(standby))
	stopActive()
	shop.sell()
	testkit.Check(t, shop.charge(active, standby))
	stopStandby()

	backup := testkit.Must(os.ReadFile(db))
	for range 2 { // the second biller has lost the commits of the first
		testkit.Check(t, os.WriteFile(db, backup, 0o600))
		restored, stop := startBiller(t, shop.store, db)
		shop.sell()
		testkit.Check(t, shop.charge(restored))
		stop()
	}

	afresh, _ := startBiller(t, shop.store, filepath.Join(t.TempDir(), "new.db"), "--new-db")
	shop.sell()
	testkit.Check(t, shop.charge(afresh))

	from := time.Now().UTC().Add(time.Second).Format(time.RFC3339)
	shorter, _ := startBiller(t, shop.store, filepath.Join(t.TempDir(), "shorter.db"), "--from", from)
	if err := shop.charge(shorter); !errors.Is(err, bills.ErrDiverged) || cell.CodeOf(err) != cell.CursorDiverged {
		t.Errorf("a database that leaves the sales out gives %v", err)
	}
}

func TestThePythonReaderFollowsTheBills(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		testkit.Lacks(t, "python3")
	}
	t.Parallel()
	const program = `
import sys
from plimsoll import Biller, Error
biller = Biller(sys.argv[1:])
page = next(page for page in biller.bills() if page.rows)
assert not biller.bills_page(page.cursor).rows
line = page.rows[0]["lines"][0]
try:
    biller.bills_page("junk")
except Error as refusal:
    print(line["dimensions"], line["values"], refusal.code)`
	shop := openTokenShop(t)
	biller, _ := startBiller(t, shop.store, filepath.Join(t.TempDir(), "bills.db"))
	shop.sell()
	python := exec.CommandContext(testkit.Context(t), "python3", "-B", "-X", "utf8", "-c", program, filepath.Join(t.TempDir(), "down.sock"), biller)
	python.Dir = "../../../../clients/python"
	out, err := python.CombinedOutput()
	if want := fmt.Sprintf("{'model': 'é'} {'tokens': %v} bad_cursor\n", &shop.sold); err != nil || string(out) != want {
		t.Errorf("%v: got %s, want %s", err, out, want)
	}
}

func TestOnlyReadersAndOperatorsGetTheBills(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir, store := t.TempDir(), testkit.FreeAddr("127.0.0.1")
	run(t, "certs", "ca", "--ca-dir", dir)
	for role, name := range map[string]string{"replica": "127.0.0.1", "host": "h1", "reader": "invoices", "operator": "ops"} {
		issue(t, dir, role, name)
	}
	background(t, "store", "--listen", store, "--dir", t.TempDir(), "--witness-dir", t.TempDir(), "--tls-dir", filepath.Join(dir, "replica"))
	run(t, "cell", "init", "--store", "test="+store, "--window", "1s", "--tls-dir", filepath.Join(dir, "operator"))
	for _, billersRole := range []string{"biller", "operator"} {
		own := filepath.Join(dir, "biller-"+billersRole)
		run(t, "certs", "issue", billersRole, "billing-"+billersRole, "--ca-dir", dir, "--out", own, "--addr", "127.0.0.1")
		addr, stop := startBiller(t, store, own+".db", "--tls-dir", own, "--second-db")
		for role, want := range map[string]cell.Code{"reader": "", "operator": "", "host": cell.Forbidden, "replica": cell.Forbidden} {
			biller := testkit.Must(reader.OpenBiller(reader.BillerOptions{Addresses: []string{addr}, TLSDir: filepath.Join(dir, role)}))
			if _, err := biller.BillsPage(testkit.Context(t), "", 0, 0); cell.CodeOf(err) != want || want == "" && err != nil {
				t.Errorf("from a biller with the role %s, the role %s gets %v", billersRole, role, err)
			}
			if _, err := biller.Usage(testkit.Context(t), bills.UsageQuery{Tenant: "acme"}); cell.CodeOf(err) != want || want == "" && err != nil {
				t.Errorf("for usage, the role %s gets %v", role, err)
			}
			testkit.Check(t, biller.Close())
		}
		stop()
	}
}

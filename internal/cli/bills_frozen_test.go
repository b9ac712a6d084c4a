package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const frozenBills = "../biller/testdata/"

// The binary of release 0.2 wrote these with --by-tenant while a host was away, and printed the .jsonl beside each.
func TestFrozenDatabaseOfFormat3IsPrintedAlikeBeforeAndAfterItsUpgrade(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn := fresh()
		want := string(testkit.Must(os.ReadFile(billingtest.Thaw(t, frozenBills+"bills-v3-binary", dsn) + ".jsonl")))
		for _, when := range []string{"before", "after"} {
			got := printBills(t, 0, "--db", dsn, "--json")
			for _, what := range []string{"--windows", "--adjustments", "--unresolved"} {
				got += printBills(t, 0, "--db", dsn, "--json", what)
			}
			if got != want {
				t.Errorf("%s:\ngot\n%swant\n%s", when, got, want)
			}
			printBills(t, 0, "--db", dsn, "--explain", "--tenant", "away")
			testkit.Check(t, testkit.Must(billdb.Open(t.Context(), dsn)).Close())
		}
	})
}

func TestBug2045ExplainCoversTheWindowsThatStartInItsRange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	billingtest.Thaw(t, frozenBills+"bills-v3-binary", path)
	row := strings.Split(strings.Fields(printBills(t, 0, "--db", path, "--tenant", "away"))[1], ",")
	explain := func(from string) string {
		return printBills(t, 0, "--db", path, "--explain", "--tenant", "away", "--from", from)
	}
	whole, inside, next := explain(row[0]), explain(strings.Replace(row[0], "0Z", "1Z", 1)), explain(row[1])
	if inside != next || whole == next {
		t.Errorf("from the window's start:\n%sfrom inside it:\n%sfrom its end:\n%s", whole, inside, next)
	}
}

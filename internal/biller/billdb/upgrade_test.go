package billdb

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func frozenBills(release string) string {
	return "../../testing/e2e/frozentest/testdata/" + release + "/bills"
}

// A table or column that is added to a released format's statements is missing from the databases that users have.
func TestEachReleasesDatabaseIsUpgradedToTheTablesOfANewOne(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		describe := func(db *DB) []string {
			query := `SELECT s.type || ' ' || s.name || ' ' || coalesce(c.name, '') FROM sqlite_schema AS s LEFT JOIN pragma_table_info(s.name) AS c
				WHERE s.name NOT LIKE 'sqlite%' UNION ALL SELECT name FROM row_counts`
			if db.dialect == postgres {
				query = `SELECT concat_ws(' ', relname, attname, format_type(atttypid, NULL), md5(pg_get_viewdef(c.oid)))
					FROM pg_class AS c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
					WHERE relnamespace = to_regnamespace(current_schema()) UNION ALL SELECT name FROM row_counts`
			}
			return testkit.Must(all(t.Context(), db.sql, query, nil, scanOne[string]))
		}
		want := describe(openNew(t, fresh()))
		for _, release := range []string{"v0.3.0", "v0.4.0", "v0.5.0", "v0.6.0"} {
			dsn := fresh()
			billingtest.Thaw(t, frozenBills(release), dsn)
			got := describe(openNew(t, dsn))
			if lacks := slices.DeleteFunc(slices.Clone(want), func(part string) bool { return slices.Contains(got, part) }); len(lacks) > 0 {
				t.Errorf("the database of %s lacks %q", release, lacks)
			}
		}
	})
}

func TestBug5133TheManualsStepsKeepALogicalCopyThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	primary, url := billingtest.Postgres(t)
	subscriber, copyURL := billingtest.Postgres(t)
	run := func(script string) {
		cmd := exec.Command("bash", "-eo", "pipefail", "-c", `psql() { command psql -X -v ON_ERROR_STOP=1 "$@"; }; `+script)
		cmd.Env = append(os.Environ(), "BILLS="+url, "COPY="+copyURL)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, out)
		}
	}
	awaitCopy := func() {
		testkit.Eventually(t, "the copy's rows", func() bool { return rowsOf(t, subscriber, "bills") == rowsOf(t, primary, "bills") })
	}
	steps := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(testkit.Must(os.ReadFile("../../../docs/operating/upgrading.md"))), -1)
	billingtest.Thaw(t, frozenBills("v0.6.0"), url)
	testkit.Must(primary.Exec(t.Context(), "CREATE PUBLICATION bills"))
	run(steps[1][1]) // which also makes the first copy
	awaitCopy()

	run(steps[0][1])
	db := openNew(t, url)
	run(steps[1][1])
	s, before := testkit.Must(db.Load(t.Context())), rowsOf(t, primary, "bills")
	window := &core.Window{Start: s.closedThrough, End: s.closedThrough.Add(s.pin.Window()), Bill: billing.Bill{Lines: []billing.Line{{Tenant: "late"}}}}
	testkit.Check(t, s.Write(t.Context(), &Write{Windows: []*core.Window{window}}))
	if awaitCopy(); rowsOf(t, subscriber, "bills") != before+1 {
		t.Error("the copy lacks the new row")
	}
	const anonymous = `pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace AND relreplident = 'd'
		AND NOT EXISTS (SELECT 1 FROM pg_index WHERE indrelid = pg_class.oid AND indisprimary)`
	if n := rowsOf(t, primary, anonymous); n > 0 {
		t.Errorf("%d tables have no replica identity, so the biller cannot delete from them once they are published", n)
	}
}

// eachFrozenServer runs a test on the bills of each recent release. They belong to role app.
func eachFrozenServer(t *testing.T, test func(t *testing.T, admin *pgx.Conn, as func(role string) string)) {
	for _, release := range []string{"v0.4.0", "v0.5.0", "v0.6.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			admin, url := billingtest.Postgres(t)
			as := func(role string) string { return strings.Replace(url, "user=test", "user="+role, 1) }
			testkit.Must(admin.Exec(t.Context(), "CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app"))
			billingtest.Thaw(t, frozenBills(release), as("app"))
			test(t, admin, as)
		})
	}
}

func TestBug5050AnUpgradeKeepsTheViewsOptions(t *testing.T) {
	eachFrozenServer(t, func(t *testing.T, admin *pgx.Conn, as func(string) string) {
		testkit.Must(admin.Exec(t.Context(), `ALTER VIEW bills SET (security_invoker); ALTER VIEW adjustment_lines SET (security_barrier, security_invoker);
			ALTER TABLE tenants ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON tenants USING (name = current_user); CREATE ROLE acme`))
		openNew(t, as("app"))
		if n := rowsOf(t, admin, "pg_class WHERE relname = 'adjustment_lines' AND cardinality(reloptions) = 2"); n != 1 {
			t.Error("a view has lost an option")
		}
		testkit.Must(admin.Exec(t.Context(), "GRANT SELECT ON bills, tenants, sheets, bill_pages, line_batches TO acme; SET ROLE acme"))
		if own, all := rowsOf(t, admin, "bills WHERE tenant = 'acme'"), rowsOf(t, admin, "bills"); own == 0 || all != own {
			t.Errorf("a tenant sees %d rows, of which %d are its own", all, own)
		}
	})
}

func TestBug5132AnUpgradeByAMemberOfTheOwnerLeavesEveryRoleItsRights(t *testing.T) {
	eachFrozenServer(t, func(t *testing.T, admin *pgx.Conn, as func(string) string) {
		testkit.Must(admin.Exec(t.Context(), "CREATE ROLE clone LOGIN IN ROLE app; CREATE ROLE guest LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO guest"))
		rows := rowsOf(t, admin, "bills")
		testkit.Check(t, testkit.Must(Open(t.Context(), as("clone"))).Close())
		testkit.Must(admin.Exec(t.Context(), "DROP ROLE clone")) // which fails if it owns anything
		if now := rowsOf(t, admin, "bills"); now != rows || rows == 0 {
			t.Errorf("the view had %d rows, and has %d", rows, now)
		}
		for _, role := range []string{"app", "guest"} {
			testkit.Check(t, testkit.Must(openNew(t, as(role)).Load(t.Context())).Touch(t.Context()))
			const lacking = "pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p') AND NOT has_table_privilege('%s', oid, 'TRUNCATE')"
			if n := rowsOf(t, admin, fmt.Sprintf(lacking, role)); n > 0 {
				t.Errorf("%s may not change %d tables", role, n)
			}
		}
	})
}

package billdb

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// eachFrozenServer runs a test on the bills of each recent release. They belong to role app.
func eachFrozenServer(t *testing.T, test func(t *testing.T, admin *pgx.Conn, as func(role string) string)) {
	for _, release := range []string{"v0.4.0", "v0.5.0", "v0.6.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			admin, url := billingtest.Postgres(t)
			as := func(role string) string { return strings.Replace(url, "user=test", "user="+role, 1) }
			testkit.Must(admin.Exec(t.Context(), "CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app"))
			billingtest.Thaw(t, "../../testing/e2e/frozentest/testdata/"+release+"/bills", as("app"))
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

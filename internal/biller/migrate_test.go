package biller

import (
	"database/sql"
	"net/url"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAUsersViewOnBillsOutlivesTheUpgradeOfAFile(t *testing.T) {
	t.Parallel()
	path := tempDB(t).DB
	thaw(t, "testdata/bills-v2-two-cells.db.gz", path)
	file := testkit.Must(sql.Open("sqlite", path))
	defer func() { _ = file.Close() }()
	testkit.Must(file.Exec("CREATE VIEW own AS SELECT tenant FROM bills; CREATE VIEW on_that AS SELECT count(*) FROM own"))
	var before, after int
	testkit.Check(t, file.QueryRow("SELECT * FROM on_that").Scan(&before))
	db, err := billdb.Open(t.Context(), path)
	testkit.Check(t, err)
	testkit.Check(t, db.Close())
	if testkit.Check(t, file.QueryRow("SELECT * FROM on_that").Scan(&after)); after != before || before == 0 {
		t.Errorf("%d rows, and then %d", before, after)
	}
}

func TestTenantsAreClosedUnderAPublicationOfAllTables(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	testkit.Must(admin.Exec(t.Context(), "CREATE SCHEMA new; CREATE SCHEMA upgraded; CREATE PUBLICATION everything FOR ALL TABLES"))
	billingtest.Thaw(t, "testdata/bills-v3-from-v2", url+"&search_path=upgraded")
	for _, schema := range []string{"new", "upgraded"} {
		db := testkit.Must(billdb.Open(t.Context(), url+"&search_path="+schema))
		testkit.Check(t, testkit.Must(db.Load(t.Context())).CloseByTenant(t.Context()))
		testkit.Check(t, db.Close())
	}
}

// Release 0.2 checks the format only when it starts, and then commits under a name of letters and digits.
func TestABillerOfTheLastReleaseCannotCommitAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn := fresh()
		billingtest.Thaw(t, "testdata/bills-v3-parts", dsn)
		driver, source := "pgx", dsn
		if !strings.HasPrefix(dsn, "postgres:") {
			driver, source = "sqlite", (&url.URL{Scheme: "file", Path: dsn}).String()
		}
		old := testkit.Must(sql.Open(driver, source))
		defer func() { _ = old.Close() }()
		const commit = "UPDATE biller SET commit_number = commit_number + 1, writer = '4BCDEFGH'"
		testkit.Must(old.Exec(commit))
		testkit.Check(t, testkit.Must(billdb.Open(t.Context(), dsn)).Close())
		if _, err := old.Exec(commit); err == nil || !strings.Contains(err.Error(), "a_later_release") {
			t.Error(err)
		}
	})
}

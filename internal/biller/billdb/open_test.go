package billdb

import (
	"database/sql"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAPasswordIsNeitherPrintedNorAFileName(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	closed := testkit.FreeAddr("127.0.0.1")
	host, port, _ := strings.Cut(closed, ":")
	for _, dsn := range []string{
		"host=" + host + " port=" + port + " password=hunter2",
		"host=" + host + " port=" + port + " password='hunter2",
		"host=" + host + " port=" + port + " password=my hunter2 dbname=b",
		"host=" + host + ";password=hunter2",
		"Server=" + host + ";Password=hunter2",
		"postgres://u:hunter2%zz@" + closed + "/b",
		"postgres://u:a/hunter2@" + closed + "/b",
		"postgres://localhost:" + port + "/hunter2@" + closed + "/b",
		"postgres://localhost:" + port + "/hunter2+a=@" + closed + "/b",
		"postgres://localhost:" + port + "/a=b/hunter2@" + closed + "/b?user=a",
		"postgres://localhost:" + port + "/hunter2?a=b@" + closed + "/b",
		"postgres://u:a@localhost:" + port + "/hunter2=@" + closed + "/b",
		"postgres://u:a#hunter2@" + closed + "/b",
		"postgres://u:a@hunter2@" + closed + "/b",
		"postgres://" + closed + "/b?password=hunter2&sslmode=no",
		"postgres:/u:hunter2@" + closed + "/b",
		" postgres://u:hunter2@" + closed + "/b",
		"u:hunter2@" + closed + "/b",
	} {
		if _, err := Open(t.Context(), dsn); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", dsn, err)
		}
	}
	if files := testkit.Must(os.ReadDir(dir)); len(files) > 0 {
		t.Errorf("made %v", files)
	}
}

func startTogether(t *testing.T, dsn string) {
	var billers sync.WaitGroup
	for range 6 {
		billers.Go(func() {
			if db, err := Open(t.Context(), dsn); err != nil || db.Close() != nil {
				t.Error(err)
			}
		})
	}
	billers.Wait()
}

func TestBillersThatStartTogetherShareTheTables(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) { startTogether(t, fresh()) })
}

func TestBillersThatStartTogetherShareTheTablesAtAnyDefaultIsolation(t *testing.T) {
	admin, url := billingtest.Postgres(t)
	testkit.Must(admin.Exec(t.Context(), "ALTER DATABASE postgres SET default_transaction_isolation = 'repeatable read'"))
	startTogether(t, url)
}

func TestSomeoneElsesTableIsLeftAlone(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		model := openNew(t, fresh())
		list := "SELECT name FROM sqlite_schema WHERE type IN ('table', 'view')"
		if model.dialect == postgres {
			list = "SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema()"
		}
		scan := func(rows *sql.Rows) (name string, err error) {
			err = rows.Scan(&name)
			return name, err
		}
		for name, err := range each(t.Context(), model.sql, list, nil, scan) {
			testkit.Check(t, err)
			dsn, driver := fresh(), "pgx"
			source := dsn
			if model.dialect == sqlite {
				dsn = t.TempDir() + "/theirs.db"
				source, driver = dsn, "sqlite"
			}
			theirs := testkit.Must(sql.Open(driver, source))
			testkit.Must(theirs.Exec(fmt.Sprintf("CREATE TABLE %[1]s (note TEXT); INSERT INTO %[1]s VALUES ('theirs')", name)))
			if _, err := Open(t.Context(), dsn); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("beside a table %s: %v", name, err)
			}
			var note string
			testkit.Check(t, theirs.QueryRow("SELECT * FROM "+name).Scan(&note))
			testkit.Check(t, theirs.Close())
		}
	})
}

func TestOnlyTheFirstSchemaOnThePathIsUsed(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	refused := func(err error, why string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
	}
	openNew(t, fmt.Sprintf("host=%s user=test dbname=postgres", admin.Config().Host)) // in public
	_, err := Open(t.Context(), url+"&search_path=eu,public")
	refused(err, "schema eu, the first on search_path, does not exist")

	testkit.Must(admin.Exec(t.Context(), "CREATE SCHEMA eu"))
	_, err = OpenExisting(t.Context(), url+"&search_path=eu,public")
	refused(err, "no bills")
	openNew(t, url+"&search_path=eu,public")
	testkit.Must(admin.Exec(t.Context(), "SELECT FROM eu.biller"))

	testkit.Must(admin.Exec(t.Context(), "CREATE SCHEMA test")) // the default path begins with the user's name
	_, err = Open(t.Context(), url)
	refused(err, `the bills are in "public"`)
}

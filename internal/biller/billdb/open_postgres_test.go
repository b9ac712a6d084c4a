package billdb

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAReadOnlySessionIsNotKept(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	db := testkit.Must(Open(t.Context(), url+"&application_name=tally"))
	defer db.Close()
	write := func() error {
		return db.transact(t.Context(), nil, func(tx *sql.Tx) error {
			_, err := tx.ExecContext(t.Context(), "UPDATE biller SET version = version")
			return err
		})
	}
	testkit.Must(admin.Exec(t.Context(), "ALTER DATABASE postgres SET default_transaction_read_only = on"))
	testkit.Must(admin.Exec(t.Context(), "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tally'"))
	testkit.Eventually(t, "a read-only session", func() bool {
		err := write()
		return err != nil && strings.Contains(err.Error(), "SQLSTATE 25006")
	})
	testkit.Must(admin.Exec(t.Context(), "ALTER DATABASE postgres RESET default_transaction_read_only"))
	testkit.Check(t, write())
}

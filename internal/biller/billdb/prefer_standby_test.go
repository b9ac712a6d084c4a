package billdb

import (
	"fmt"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAFollowerThatPrefersAStandbyTakesAPrimaryOnlyIfNoStandbyAnswers(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	admin, url := billingtest.Postgres(t)
	testkit.Check(t, testkit.Must(Open(t.Context(), url)).Close())
	for second, want := range map[string]bool{billingtest.Standby(t, admin): true, t.TempDir(): false} {
		dsn := fmt.Sprintf("host=%s,%s port=5432 user=test dbname=postgres target_session_attrs=prefer-standby", admin.Config().Host, second)
		db := testkit.Must(OpenFollowing(t.Context(), dsn))
		var standby bool
		testkit.Check(t, db.sql.QueryRowContext(t.Context(), "SELECT pg_is_in_recovery()").Scan(&standby))
		if testkit.Check(t, db.Close()); standby != want {
			t.Errorf("%s gives a standby: %v", dsn, standby)
		}
	}
}

package billdb

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The reader takes its snapshot, and waits for the upgrade's locks. It then sees the old version, and the new tables as empty.
func TestP9AListingThatAnUpgradeOvertakesFails(t *testing.T) {
	admin, url := billingtest.Postgres(t)
	testkit.Must(admin.Exec(t.Context(), string(testkit.Must(os.ReadFile("../testdata/postgres-v2.sql")))))
	testkit.Must(admin.Exec(t.Context(), `INSERT INTO biller VALUES (1, 2, '{"cells":[{"id":"1","name":"c"}],"window_seconds":3600}', 0)`))
	reader, upgrader := testkit.Must(OpenExisting(t.Context(), url)), testkit.Must(OpenExisting(t.Context(), url))
	defer reader.Close()
	defer upgrader.Close()
	testkit.Must(reader.BeginListing(t.Context()))
	listed := make(chan error, 1)
	upgrader.released = false
	testkit.Check(t, upgrader.transact(t.Context(), nil, func(tx *transaction) error {
		if err := upgrader.migrate(t.Context(), tx); err != nil {
			return err
		}
		go func() {
			var failure error
			for _, failure = range reader.Rows(t.Context(), 0, 0) {
				break
			}
			listed <- failure
		}()
		const query = "SELECT EXISTS (SELECT 1 FROM pg_locks WHERE NOT granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))"
		for waits := false; !waits && len(listed) == 0; time.Sleep(5 * time.Millisecond) {
			testkit.Check(t, admin.QueryRow(t.Context(), query).Scan(&waits))
		}
		return nil
	}))
	if err := <-listed; !errors.Is(err, ErrUpgraded) {
		t.Errorf("the listing ended with %v", err)
	}
}

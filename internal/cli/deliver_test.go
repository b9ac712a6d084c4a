package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAFlagForOneRunIsRefusedInAFileOrAVariable(t *testing.T) {
	const deliver, refusal = "deliver --db bills.db --to kafka://127.0.0.1:1/bills --check-config", "only from the command line"
	config := func(text string) string {
		path := filepath.Join(t.TempDir(), "config.yaml")
		testkit.Check(t, os.WriteFile(path, []byte(text), 0o600))
		return " --config " + path
	}
	expect(t, 0, "valid", deliver+" --start-over")
	expect(t, 2, refusal, deliver+config("start-over: true"))
	expect(t, 2, refusal, deliver+config("deliver: {start-over: true}"))
	const recoverCell = "cell recover --store 127.0.0.1:1 --replica 127.0.0.1:1 --check-config"
	expect(t, 2, refusal, recoverCell+config("from: s3://usage/fleet"))
	expect(t, 2, "sets --from for `tally`", recoverCell+config("db: bills.db\nstore: 127.0.0.1:1\nfrom: 2027-01-01"))
	t.Setenv("PLIMSOLL_START_OVER", "true")
	expect(t, 2, refusal, deliver)
}

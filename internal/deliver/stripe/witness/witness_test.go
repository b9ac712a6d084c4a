package witness

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/sim/database"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func keepsTheLatestMarkOfEachAccount(t *testing.T, w Witness) {
	ctx, later := t.Context(), Mark{Serial: 1 << 60, Through: 7}
	if got := testkit.Must(w.Latest(ctx, []string{"meter"})); got != (Mark{}) {
		t.Errorf("a new witness has %v", got)
	}
	testkit.Check(t, w.Record(ctx, []string{"old key", "meter"}, Mark{Serial: 1}))
	testkit.Check(t, w.Record(ctx, []string{"meter"}, later))
	testkit.Check(t, w.Record(ctx, []string{"meter"}, Mark{Serial: 2}))
	testkit.Check(t, w.Record(ctx, []string{"another account's meter"}, Mark{Serial: 1 << 61}))
	if got := testkit.Must(w.Latest(ctx, []string{"new key", "old key", "meter"})); got != later {
		t.Errorf("the latest mark is %v", got)
	}
}

func TestBesideSQLite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills?.db")
	testkit.Check(t, os.WriteFile(path, nil, 0o600))
	keepsTheLatestMarkOfEachAccount(t, Witness{DSN: path})
}

func TestInPostgres(t *testing.T) {
	testkit.Slow(t)
	if _, err := exec.LookPath("postgres"); err != nil {
		testkit.Lacks(t, "postgres")
	}
	server := testkit.Must(database.Start(t.Context(), testkit.FreePorts("127.0.0.1", 1), io.Discard))
	t.Cleanup(func() { testkit.Check(t, server.Close()) })
	keepsTheLatestMarkOfEachAccount(t, Witness{DSN: database.URL(server.Addr)})
}

package witness

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/sqlitefile"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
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

// newBills returns a SQLite database that a biller has open.
func newBills(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "bills?.db")
	db := testkit.Must(billdb.Open(t.Context(), path))
	t.Cleanup(func() { testkit.Check(t, db.Close()) })
	testkit.Must(db.Pin(t.Context(), billdb.Pin{Cells: []billdb.Cell{{ID: 1, Name: "c"}}, WindowSeconds: 3600}))
	return path
}

func TestInSQLite(t *testing.T) { keepsTheLatestMarkOfEachAccount(t, Witness{DSN: newBills(t)}) }

// Release 0.6.0 looks only beside such a database, and its biller may still be running.
func TestADatabaseOfFormat7HasItsMarksBesideItUntilItIsUpgraded(t *testing.T) {
	w := Witness{DSN: filepath.Join(t.TempDir(), "bills.db")}
	billingtest.Thaw(t, "../../testdata/release-0.6.0/bills", w.DSN)
	keepsTheLatestMarkOfEachAccount(t, w)
	own, beside := testkit.Must(readMarks(t.Context(), w.DSN)), testkit.Must(readMarks(t.Context(), w.DSN+".deliveries"))
	if len(own) != 0 || len(beside) != 3 {
		t.Fatalf("it has the marks %v, and %v are beside it", own, beside)
	}
	testkit.Check(t, testkit.Must(billdb.Open(t.Context(), w.DSN)).Close())
	testkit.Check(t, w.Record(t.Context(), []string{"new key"}, Mark{Serial: 3}))
	own = testkit.Must(readMarks(t.Context(), w.DSN))
	if latest := testkit.Must(w.Latest(t.Context(), []string{"new key", "meter"})); len(own) != 1 || latest != beside["meter"] {
		t.Errorf("once upgraded it has the marks %v, and the latest is %v", own, latest)
	}
}

func TestAReadingDoesNotWaitForTheBiller(t *testing.T) {
	ctx, w, names := t.Context(), Witness{DSN: newBills(t)}, []string{"meter"}
	testkit.Check(t, w.Record(ctx, names, Mark{Serial: 1}))
	file := testkit.Must(sqlitefile.Open(ctx, w.DSN, true))
	defer file.Close()
	writing := testkit.Must(file.Pool.BeginTx(ctx, nil))
	defer func() { testkit.Check(t, writing.Rollback()) }()
	if got := testkit.Must(w.Latest(ctx, names)); got.Serial != 1 {
		t.Errorf("the latest mark is %v", got)
	}
}

// A log that has only marks would otherwise lay their page over whatever the backup has there.
func TestABackupThatIsCopiedUnderALogOfMarksIsRefused(t *testing.T) {
	ctx, w := t.Context(), Witness{DSN: newBills(t)}
	file := testkit.Must(sqlitefile.Open(ctx, w.DSN, true))
	defer file.Close()
	backup := filepath.Join(t.TempDir(), "backup.db")
	testkit.Must(file.Pool.Exec("PRAGMA wal_checkpoint(TRUNCATE)"))
	testkit.Check(t, exec.Command("cp", w.DSN, backup).Run()) // closing the file in this process would end SQLite's locks
	testkit.Check(t, w.Record(ctx, []string{"meter"}, Mark{Serial: 1}))
	testkit.Must(file.Pool.Exec("PRAGMA wal_checkpoint(TRUNCATE)"))
	testkit.Check(t, w.Record(ctx, []string{"meter"}, Mark{Serial: 2}))
	testkit.Check(t, exec.Command("cp", backup, w.DSN).Run())
	if _, err := w.Latest(ctx, nil); !errors.Is(err, sqlitefile.ErrSpoiled) {
		t.Errorf("the mixture gives %v", err)
	}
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

// A delivery that has handed its mark over holds no lock, so it may freeze at any point.
func TestBug4041TheLeadingBillerWritesADeliverysMark(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	w := Witness{DSN: newBills(t)}
	var leads atomic.Bool
	var serving, deliveries sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() { w.Serve(ctx, leads.Load, slog.New(slog.DiscardHandler)) })
	if w.handOver(ctx, request{[]string{"withdrawn"}, Mark{Serial: 1}}, 4*pollEvery) {
		t.Error("a standby took a request")
	}
	leads.Store(true)
	want := map[string]Mark{}
	for _, name := range []string{"a", "b", "c"} {
		r := request{[]string{name + "'s key", name + "'s meter"}, Mark{Serial: 5, Through: 7}}
		want[r.Names[0]], want[r.Names[1]] = r.Mark, r.Mark
		deliveries.Go(func() {
			if !w.handOver(ctx, r, time.Minute) {
				t.Error("the leader took no request")
			}
		})
	}
	deliveries.Wait()
	testkit.Eventually(t, "the marks", func() bool { return maps.Equal(testkit.Must(readMarks(ctx, w.DSN)), want) })
	if left := testkit.Must(filepath.Glob(w.DSN + requestInfix + "*")); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
}

func TestAMarkThatABillerTookAndNeverWroteIsNotRecorded(t *testing.T) {
	w := Witness{DSN: newBills(t)}
	testkit.Check(t, w.write(t.Context(), request{[]string{"key"}, Mark{Serial: 2}}))
	synctest.Test(t, func(t *testing.T) {
		go func() {
			synctest.Wait()
			for _, path := range testkit.Must(filepath.Glob(w.DSN + requestInfix + "*")) {
				testkit.OK(os.Remove(path))
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), takeWithin+4*pollEvery)
		defer cancel()
		if w.Record(ctx, []string{"key", "meter"}, Mark{Serial: 2}) == nil {
			t.Error("the delivery may go on")
		}
	})
}

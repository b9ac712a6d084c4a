package billdb

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/sqlitefile"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestABackupThatIsCopiedOverTheOpenFileIsRefusedUntilItIsRestoredWhole(t *testing.T) {
	path, backup := filepath.Join(t.TempDir(), "bills.db"), filepath.Join(t.TempDir(), "backup.db")
	db := testkit.Must(Open(t.Context(), path))
	write := func(statement string) error {
		return db.transact(t.Context(), nil, func(tx *transaction) error {
			_, err := tx.ExecContext(t.Context(), statement)
			return err
		})
	}
	testkit.Check(t, write("CREATE TABLE later (n)"))
	testkit.Must(db.sql.ExecContext(t.Context(), "VACUUM INTO $1", backup))
	testkit.Check(t, write("INSERT INTO later VALUES (1)"))
	testkit.Must(db.sql.ExecContext(t.Context(), "PRAGMA wal_checkpoint(RESTART)"))
	testkit.Check(t, write("UPDATE biller SET commit_number = commit_number + 1"))

	testkit.Check(t, exec.Command("cp", backup, path).Run())
	if err := write("UPDATE biller SET commit_number = commit_number + 1"); !errors.Is(err, sqlitefile.ErrReplaced) {
		t.Fatalf("a commit gave %v", err)
	}
	testkit.Check(t, db.Close())
	for _, writer := range []bool{true, false} {
		if _, err := open(t.Context(), path, writer); !errors.Is(err, sqlitefile.ErrSpoiled) {
			t.Fatalf("opening it again gave %v", err)
		}
	}

	testkit.Check(t, errors.Join(os.RemoveAll(path+"-wal"), os.RemoveAll(path+"-shm"), exec.Command("cp", backup, path).Run()))
	testkit.Check(t, testkit.Must(Open(t.Context(), path)).Close())
}

func TestABackupThatIsCopiedOverTheFileOfAKilledBillerIsRefused(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "bills.db")
	db := testkit.Must(Open(t.Context(), path))
	defer db.Close()
	write := func(statement string) {
		testkit.Check(t, db.transact(t.Context(), nil, func(tx *transaction) error {
			_, err := tx.ExecContext(t.Context(), statement)
			return err
		}))
	}
	emptyLog := func() { testkit.Must(db.sql.ExecContext(t.Context(), "PRAGMA wal_checkpoint(RESTART)")) }
	keep := func(from, name string) { testkit.Check(t, exec.Command("cp", from, filepath.Join(dir, name)).Run()) }

	write("CREATE TABLE later (n)")
	emptyLog()
	keep(path, "older")
	write("INSERT INTO later VALUES (1)")
	emptyLog()
	write("UPDATE biller SET commit_number = commit_number + 1")
	testkit.Must(db.sql.ExecContext(t.Context(), "VACUUM INTO $1", filepath.Join(dir, "vacuumed")))
	keep(path, "its own") // these two are what a kill leaves
	keep(path+"-wal", "log")
	write("INSERT INTO later VALUES (2)")
	emptyLog()
	keep(path, "newer")

	for file, want := range map[string]error{"its own": nil, "older": sqlitefile.ErrSpoiled, "vacuumed": sqlitefile.ErrSpoiled, "newer": sqlitefile.ErrSpoiled} {
		for _, writerFirst := range []bool{true, false} {
			restored := filepath.Join(t.TempDir(), "bills.db")
			testkit.Check(t, exec.Command("cp", filepath.Join(dir, file), restored).Run())
			testkit.Check(t, exec.Command("cp", filepath.Join(dir, "log"), restored+"-wal").Run())
			for _, writer := range []bool{writerFirst, !writerFirst} {
				opened, err := open(t.Context(), restored, writer)
				if !errors.Is(err, want) {
					t.Fatalf("the log on the file %q gave %v, want %v", file, err, want)
				}
				if err == nil {
					testkit.Check(t, opened.Close())
				}
			}
		}
	}
}

// Any SQLite client that opens and closes the mixture empties the log into it.
func TestAMixtureIsRefusedAfterAnotherClientHasEmptiedItsLog(t *testing.T) {
	testkit.Slow(t)
	dir := t.TempDir()
	path := filepath.Join(dir, "bills.db")
	db := openNew(t, path)
	s, windows := load(t, db), 0
	var backups []string
	for round := range 2 * sqlitefile.TraceRows {
		testkit.Must(db.sql.ExecContext(t.Context(), "PRAGMA wal_checkpoint(RESTART)"))
		backups = append(backups, filepath.Join(dir, fmt.Sprint(round)))
		testkit.Check(t, exec.Command("cp", path, backups[round]).Run())
		for range 1 + round%3 {
			testkit.Check(t, s.Write(t.Context(), hour(windows, billing.Line{Tenant: "t"})))
			windows++
		}
	}
	testkit.Must(db.sql.ExecContext(t.Context(), "PRAGMA wal_checkpoint(RESTART)"))
	testkit.Check(t, s.Write(t.Context(), &Write{Pages: []history.Page{history.NewPage(2, 0, history.End, nil)}}))

	for _, file := range append(backups, path) {
		restored := filepath.Join(t.TempDir(), "bills.db")
		testkit.Check(t, errors.Join(exec.Command("cp", file, restored).Run(), exec.Command("cp", path+"-wal", restored+"-wal").Run()))
		client := testkit.Must(sql.Open("sqlite", restored))
		testkit.Must(client.Exec("SELECT * FROM biller"))
		testkit.Check(t, client.Close())
		for _, writer := range []bool{false, true} {
			opened, err := open(t.Context(), restored, writer)
			if err == nil {
				testkit.Check(t, opened.Close())
			}
			if errors.Is(err, sqlitefile.ErrSpoiled) == (file == path) {
				t.Errorf("the log on the file %q gave %v", filepath.Base(file), err)
			}
		}
	}
}

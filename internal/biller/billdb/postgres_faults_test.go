package billdb

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// rowsOf counts those of a FROM clause.
func rowsOf(t *testing.T, conn *pgx.Conn, from string) (rows int) {
	testkit.Check(t, conn.QueryRow(t.Context(), "SELECT count(*) FROM "+from).Scan(&rows))
	return rows
}

func TestBug5131AnyDateStyleWillDo(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	for i, style := range []string{"SQL, DMY", "German", "Postgres, MDY"} {
		testkit.Must(admin.Exec(t.Context(), "ALTER DATABASE postgres SET datestyle = '"+style+"'"))
		testkit.Check(t, load(t, openNew(t, url)).Write(t.Context(), hour(i, billing.Line{Tenant: "t"})))
	}
	if rows := rowsOf(t, admin, "bills"); rows != 3 {
		t.Errorf("%d rows are billed", rows)
	}
}

func TestBug5015ACommitThatIsGivenUpStillWaitsForTheSynchronousStandby(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	db := openNew(t, url)
	s, w := load(t, db), hour(0)
	awaitSessions := func(condition string, want int) {
		testkit.Eventually(t, condition, func() bool { return rowsOf(t, admin, "pg_stat_activity WHERE "+condition) == want })
	}
	standbys := func(names string) {
		testkit.Must(admin.Exec(t.Context(), "ALTER SYSTEM SET synchronous_standby_names = '"+names+"'"))
		testkit.Must(admin.Exec(t.Context(), "SELECT pg_reload_conf()"))
	}
	testkit.Must(admin.Exec(t.Context(), "CREATE TABLE probe ()"))
	standbys("away")
	probing, endProbe := context.WithCancel(t.Context())
	go func() { // until the setting has taken effect
		for probing.Err() == nil {
			_, _ = db.sql.ExecContext(probing, "INSERT INTO probe DEFAULT VALUES")
		}
	}()
	awaitSessions("wait_event = 'SyncRep'", 1)
	endProbe()

	first, giveUp := context.WithCancel(t.Context())
	failed := make(chan error)
	go func() { failed <- s.Write(first, w) }()
	awaitSessions("wait_event = 'SyncRep' AND query = 'commit'", 1)
	giveUp()
	second, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if firstErr, secondErr := <-failed, s.Write(second, w); firstErr == nil || secondErr == nil {
		t.Fatalf("with no standby, the tries gave %v and %v", firstErr, secondErr)
	}
	awaitSessions("wait_event_type = 'Lock'", 0) // or each try would leave a session
	if rowsOf(t, admin, "windows") != 0 {
		t.Fatal("a window is shown that no standby has")
	}
	standbys("")
	if testkit.Check(t, s.Write(t.Context(), w)); rowsOf(t, admin, "windows") != 1 {
		t.Error("the window is not committed once")
	}
}

func TestBug5065ABillerReadsNoStandby(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	load(t, openNew(t, url))
	standby := strings.Replace(url, admin.Config().Host, billingtest.Standby(t, admin), 1)
	if db, err := Open(t.Context(), standby); err == nil {
		t.Error("it opens one", db.Close())
	} else if !dbconn.Interrupted(err) {
		t.Errorf("it would not try again after %v", err)
	}
	pooled := testkit.Must(OpenExisting(t.Context(), standby))
	defer pooled.Close()
	pooled.writes = true // as when a pooler has moved a biller's connection
	if _, err := pooled.Closed(t.Context()); !strings.Contains(fmt.Sprint(err), "the server is a standby") {
		t.Errorf("reading how far it has closed gives %v", err)
	}
}

func TestBug5134APoolerDoesNotReuseASessionThatRefusedPages(t *testing.T) {
	t.Parallel()
	url := billingtest.PgBouncer(t)
	db := openNew(t, url)
	s, w := load(t, db), hour(0, billing.Line{Tenant: "t"})
	testkit.Must(db.sql.Exec(`CREATE FUNCTION is_full() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '%', pg_backend_pid(); END $$;
		CREATE TRIGGER is_full BEFORE INSERT ON bill_pages FOR EACH ROW EXECUTE FUNCTION is_full()`))
	refusal, refused := errors.AsType[*pgconn.PgError](s.Write(t.Context(), w))
	if !refused {
		t.Fatal("the pages are not refused")
	}
	testkit.Eventually(t, "the end of that session", func() bool {
		return len(testkit.Must(all(t.Context(), db.sql, "SELECT pid FROM pg_stat_activity WHERE pid = "+refusal.Message, nil, scanOne[int]))) == 0
	})
	testkit.Must(db.sql.Exec("DROP TRIGGER is_full ON bill_pages"))
	testkit.Check(t, s.Write(t.Context(), w))
}

func TestBug5135APausedPoolerGetsFewConnections(t *testing.T) {
	t.Parallel()
	const mostConnections, pause = 22, 15 * time.Second
	url := billingtest.PgBouncer(t)
	db := openNew(t, url)
	console := testkit.Must(pgconn.Connect(t.Context(), strings.Replace(url, "/postgres?", "/pgbouncer?", 1)))
	defer console.Close(context.Background())
	ask := func(command string) int {
		return len(testkit.Must(console.Exec(t.Context(), command).ReadAll())[0].Rows)
	}
	ask("PAUSE")
	defer ask("RESUME")
	watching, stop := context.WithTimeout(t.Context(), pause)
	defer stop()
	testkit.Background(t, func(context.Context) error {
		db.WatchPrimary(watching, slog.New(slog.DiscardHandler))
		return nil
	})
	for ; watching.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if clients := ask("SHOW CLIENTS"); clients > mostConnections {
			t.Fatalf("the pooler has %d clients", clients)
		}
	}
}

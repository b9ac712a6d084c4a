package billingtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Databases runs a test on SQLite, and on a PostgreSQL server of its own if postgres is on PATH.
// Each call of fresh names an empty database.
func Databases(t *testing.T, test func(t *testing.T, fresh func() string)) {
	t.Run("sqlite", func(t *testing.T) {
		t.Parallel()
		test(t, func() string { return filepath.Join(t.TempDir(), "odd ?#% name", "bills.db") })
	})
	t.Run("postgres", func(t *testing.T) {
		t.Parallel()
		admin, url := Postgres(t)
		count := 0
		test(t, func() string {
			count++
			if _, err := admin.Exec(t.Context(), fmt.Sprint("CREATE SCHEMA s", count)); err != nil {
				t.Fatal(err)
			}
			return fmt.Sprint(url, "&search_path=s", count)
		})
	})
}

// Postgres starts a server for the test, and returns a session and a URL. It skips the test if there is none to start.
func Postgres(t testing.TB) (*pgx.Conn, string) {
	return startPostgres(t, "initdb", "--no-sync", "-A", "trust", "-U", "test", "-E", "UTF8", "--no-locale")
}

// Standby starts a read-only copy of a server, which follows nothing and so lags. It returns its host.
func Standby(t testing.TB, of *pgx.Conn) string {
	conn, _ := startPostgres(t, "pg_basebackup", "--no-sync", "-c", "fast", "-U", "test", "-p", "5432", "-h", of.Config().Host)
	return conn.Config().Host
}

// startPostgres serves the data that a program makes.
func startPostgres(t testing.TB, maker string, args ...string) (*pgx.Conn, string) {
	testkit.Slow(t)
	program, err := exec.LookPath("postgres")
	if err != nil {
		testkit.Lacks(t, "postgres")
	}
	program, err = filepath.EvalSymlinks(program)
	must(t, err)
	dir, attributes := serverHome(t)
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(filepath.Dir(program), name), append(args, "-D", "data")...)
		cmd.Dir, cmd.SysProcAttr = dir, attributes
		return cmd
	}
	if output, err := command(maker, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", maker, err, output)
	}
	if maker != "initdb" {
		must(t, os.WriteFile(filepath.Join(dir, "data", "standby.signal"), nil, 0o644))
	}
	url := "postgres:///postgres?user=test&port=5432&host=" + dir
	return serve(t, command("postgres", "-k", dir, "-p", "5432", "-c", "listen_addresses=", "-c", "fsync=off", "-c", "wal_level=logical"), url), url
}

// PgBouncer starts a server behind a pooler in transaction mode, and returns the pooler's URL.
// Transactions take the pooler's sessions in turn.
func PgBouncer(t testing.TB) string {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		testkit.Lacks(t, "pgbouncer")
	}
	admin, _ := Postgres(t)
	dir, attributes := serverHome(t)
	settings := fmt.Sprintf(`[databases]
postgres = host=%s user=test
[pgbouncer]
unix_socket_dir = %s
listen_port = 6432
auth_type = any
admin_users = test
pool_mode = transaction
min_pool_size = 3
server_round_robin = 1
`, admin.Config().Host, dir)
	must(t, os.WriteFile(filepath.Join(dir, "pgbouncer.ini"), []byte(settings), 0o644))
	pooler := exec.Command(program, "pgbouncer.ini")
	pooler.Dir, pooler.SysProcAttr = dir, attributes
	url := "postgres:///postgres?user=test&port=6432&host=" + dir
	serve(t, pooler, url)
	return url
}

// serverHome returns a directory for a server, and who it runs as: neither server runs as root.
func serverHome(t testing.TB) (string, *syscall.SysProcAttr) {
	dir, err := os.MkdirTemp("/tmp", "plimsoll-pg") // short, for the socket, and open to another user
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	attributes := &syscall.SysProcAttr{}
	if os.Getuid() == 0 {
		const nobody = 65534
		attributes.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		must(t, os.Chown(dir, nobody, nobody))
	}
	return dir, attributes
}

// serve runs a server until the test ends, and returns its first session.
func serve(t testing.TB, server *exec.Cmd, url string) *pgx.Conn {
	must(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGINT)
		_ = server.Wait()
	})
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		conn, err := pgx.Connect(t.Context(), url)
		if err == nil {
			t.Cleanup(func() { _ = conn.Close(context.Background()) })
			return conn
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ToFormat5 is the statements that give a new database the tables of release 0.4.
const ToFormat5 = "ALTER TABLE windows DROP complete_through; ALTER TABLE windows DROP passed; ALTER TABLE windows DROP late; " +
	"ALTER TABLE adjustment_sheets DROP first_sheet; ALTER TABLE adjustment_sheets DROP last_sheet; " +
	"DROP TABLE page_streams; DROP TABLE subtotals; DROP TABLE tails; DROP TABLE lost_hosts; DROP TABLE dropped_hosts; DROP TABLE part_losses; DROP TABLE row_counts; DROP INDEX dropped_leases; UPDATE biller SET version = 5, writer = ''; "

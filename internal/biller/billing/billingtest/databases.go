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
		admin, url := startPostgres(t)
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

func startPostgres(t *testing.T) (*pgx.Conn, string) {
	program, err := exec.LookPath("postgres")
	if err != nil {
		t.Skip("postgres is not on PATH")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	program, err = filepath.EvalSymlinks(program)
	must(err)
	dir, err := os.MkdirTemp("/tmp", "plimsoll-pg") // short, for the socket, and open to another user
	must(err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	attributes := &syscall.SysProcAttr{}
	if os.Getuid() == 0 { // PostgreSQL does not run as root
		const nobody = 65534
		attributes.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		must(os.Chown(dir, nobody, nobody))
	}
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(filepath.Dir(program), name), append(args, "-D", "data")...)
		cmd.Dir, cmd.SysProcAttr = dir, attributes
		return cmd
	}
	if output, err := command("initdb", "--no-sync", "-A", "trust", "-U", "test", "-E", "UTF8", "--no-locale").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	server := command("postgres", "-k", dir, "-p", "5432", "-c", "listen_addresses=", "-c", "fsync=off")
	must(server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGINT)
		_ = server.Wait()
	})
	url := "postgres:///postgres?user=test&port=5432&host=" + dir
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		conn, err := pgx.Connect(t.Context(), url)
		if err == nil {
			t.Cleanup(func() { _ = conn.Close(context.Background()) })
			return conn, url
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

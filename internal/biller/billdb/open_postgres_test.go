package billdb

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAReadOnlySessionIsNotKept(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	db := testkit.Must(Open(t.Context(), url+"&application_name=tally"))
	defer db.Close()
	write := func() error {
		return db.transact(t.Context(), nil, func(tx *transaction) error {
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

func TestBug2283PostgreSQLEndsEachTransactionThatABillerFreezesIn(t *testing.T) {
	t.Parallel()
	_, url := billingtest.Postgres(t)
	db := testkit.Must(Open(t.Context(), url))
	defer db.Close()
	for kind, options := range map[string]*sql.TxOptions{"read": snapshot, "write": nil} {
		var timeout string
		testkit.Check(t, db.transact(t.Context(), options, func(tx *transaction) error {
			return tx.QueryRowContext(t.Context(), "SHOW idle_in_transaction_session_timeout").Scan(&timeout)
		}))
		if timeout != "30s" {
			t.Errorf("the timeout of a %s is %s", kind, timeout)
		}
	}
}

func TestAStandbyEndsABillerThatFrozeInTheMiddleOfItsRows(t *testing.T) {
	t.Run("to commit a window", func(t *testing.T) {
		testFrozenInItsRows(t, func(ctx context.Context, s *Session) error { return s.Write(ctx, hour(0)) })
	})
	t.Run("to add a cell", func(t *testing.T) {
		testFrozenInItsRows(t, func(ctx context.Context, s *Session) error {
			_, err := s.db.AddCell(ctx, s.Pin(), Cell{ID: 2, Name: "new"}, cell.Cursor{}, event.MaxTime)
			return err
		})
	})
}

func testFrozenInItsRows(t *testing.T, write func(context.Context, *Session) error) {
	_, url := billingtest.Postgres(t)
	frozen, standby := openNew(t, url), openNew(t, url)
	session := load(t, standby)
	copying, thaw, failed := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		failed <- frozen.transact(t.Context(), nil, func(tx *transaction) error {
			if _, err := tx.ExecContext(t.Context(), "UPDATE biller SET closed_through = 1"); err != nil {
				return err
			}
			return tx.conn.Raw(func(conn any) error {
				_, err := conn.(*stdlib.Conn).Conn().CopyFrom(t.Context(), pgx.Identifier{"pages"}, pageTable(nil).columns, pgx.CopyFromFunc(func() ([]any, error) {
					close(copying)
					<-thaw
					return nil, nil
				}))
				return err
			})
		})
	}()
	<-copying
	try := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		return write(ctx, session)
	}
	first := try(time.Second)
	looking, stop := context.WithCancel(t.Context())
	var looker sync.WaitGroup
	looker.Go(func() { standby.EndStopped(looking, 200*time.Millisecond, slog.New(slog.DiscardHandler)) })
	testkit.Eventually(t, "the frozen biller's session to end", func() bool { return copiedBytes(t, standby) < 0 })
	stop()
	looker.Wait()
	second := try(20 * time.Second)
	close(thaw)
	if thawed := <-failed; first == nil || second != nil || thawed == nil {
		t.Fatalf("the standby's tries gave %v and %v, and the frozen biller's %v", first, second, thawed)
	}
}

// copiedBytes returns how far the one COPY has come, or -1 if there is none.
func copiedBytes(t *testing.T, db *DB) (bytes int64) {
	testkit.Check(t, db.sql.QueryRowContext(t.Context(), "SELECT coalesce(max(bytes_processed), -1) FROM pg_stat_progress_copy").Scan(&bytes))
	return bytes
}

// Such a statement keeps no biller waiting, but its snapshot keeps every deleted page on the server's disk.
func TestBug5901ACopyIsEndedOnceItStopsAndNotWhileItIsSlow(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	db, failed := openNew(t, url), make(chan error)
	from, to := io.Pipe()
	go func() {
		_, err := admin.PgConn().CopyFrom(t.Context(), from, "COPY passing_pages (bin, file, last, data) FROM STDIN")
		failed <- err
	}()
	var seen []string
	for row, sent := 0, 0; row < 3; row++ {
		sent += testkit.Must(fmt.Fprintf(to, "0\t1\t%d\tpage\n", row))
		testkit.Eventually(t, "the server to wait for more", func() bool {
			return copiedBytes(t, db) == int64(sent) && len(waitingStatements(t, db)) == 1
		})
		waiting, ended, err := db.endUnmoved(t.Context(), seen)
		if seen = waiting; err != nil || ended > 0 {
			t.Fatalf("%d slow statements were ended: %v", ended, err)
		}
	}
	if _, ended, err := db.endUnmoved(t.Context(), seen); err != nil || ended != 1 {
		t.Errorf("%d stopped statements were ended: %v", ended, err)
	}
	if testkit.Check(t, to.Close()); <-failed == nil {
		t.Error("the statement was committed")
	}
}

func waitingStatements(t *testing.T, db *DB) []string {
	waiting, _, err := db.endUnmoved(t.Context(), nil)
	testkit.Check(t, err)
	return waiting
}

func TestNamesAreSentAsUTF8WhateverTheRoleSays(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	testkit.Must(admin.Exec(t.Context(), "ALTER ROLE test SET client_encoding = 'WIN1252'")) // for later sessions
	s := load(t, openNew(t, url))
	for i, tenant := range []string{"café", "Ábaco"} {
		testkit.Check(t, s.Write(t.Context(), hour(i, billing.Line{Tenant: tenant})))
		var stored string
		if testkit.Check(t, admin.QueryRow(t.Context(), "SELECT tenant FROM bills ORDER BY window_start DESC").Scan(&stored)); stored != tenant {
			t.Errorf("%q is stored as %q", tenant, stored)
		}
	}
}

func TestBug2046ASilentServerDoesNotHideTheNext(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	testkit.Check(t, testkit.Must(Open(t.Context(), url)).Close())
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	dsn := fmt.Sprintf("host=127.0.0.1,%s port=%d,5432 user=test dbname=postgres connect_timeout=3600", admin.Config().Host, silent.Addr().(*net.TCPAddr).Port)
	testkit.Check(t, testkit.Must(OpenExisting(testkit.Context(t), dsn)).Close())
}

func TestBug2253AFollowerUsesAStandbyOnlyWhileNoPrimaryAnswers(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	admin, url := billingtest.Postgres(t)
	testkit.Check(t, testkit.Must(Open(t.Context(), url)).Close())
	primary := filepath.Join(admin.Config().Host, "p")
	db := testkit.Must(OpenFollowing(t.Context(), fmt.Sprintf("host=%s,%s port=5432 user=test dbname=postgres", billingtest.Standby(t, admin), primary)))
	defer db.Close()
	testkit.Check(t, os.Symlink(".", primary))
	testkit.Eventually(t, "the primary", func() bool {
		var standby bool
		return db.sql.QueryRowContext(t.Context(), "SELECT pg_is_in_recovery()").Scan(&standby) == nil && !standby
	})
}

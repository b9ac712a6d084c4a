package sqlitefile

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func openWriter(t *testing.T, path string) *File {
	f := testkit.Must(Open(t.Context(), path, true))
	t.Cleanup(func() { _ = f.Close() })
	f.Pool.SetMaxOpenConns(2)
	return f
}

func TestAWriterThatIsStoppedAsItStartsLeavesARivalsLogAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	rival := openWriter(t, path)
	testkit.Check(t, rival.BeginWriting(t.Context()))
	testkit.Must(rival.Pool.Exec("CREATE TABLE filler AS SELECT zeroblob(32 << 20)")) // so that the log takes a while to rewrite
	longAgo := time.Now().Add(-time.Hour).Truncate(time.Second)
	ageLog := func() { testkit.Check(t, os.Chtimes(rival.log, longAgo, longAgo)) }
	logWritten := func() bool { return testkit.Must(os.Stat(rival.log)).ModTime().After(longAgo) }

	stopped := openWriter(t, path)
	ageLog()
	ctx, stop := context.WithCancel(t.Context())
	var starting sync.WaitGroup
	starting.Go(func() {
		defer stop()
		_ = stopped.BeginWriting(ctx)
	})
	for !logWritten() && ctx.Err() == nil {
		time.Sleep(100 * time.Microsecond)
	}
	stop()
	tx := testkit.Must(rival.Pool.Begin())
	defer func() { _ = tx.Rollback() }()
	if !logWritten() {
		t.Error("the log was never rewritten")
	}
	ageLog()
	starting.Wait()
	if logWritten() {
		t.Error("the log was rewritten while a rival had the right to write it")
	}
}

func TestClosingAFileLeavesTheLocksOfAnother(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	staying := openWriter(t, path)
	testkit.Check(t, staying.BeginWriting(t.Context()))
	leaving := testkit.Must(Open(t.Context(), path, false))
	testkit.Check(t, leaving.Close())
	_ = leaving.Close() // which must not count again

	probe := testkit.Must(os.Open(path))
	defer probe.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	testkit.Check(t, unix.FcntlFlock(probe.Fd(), unix.F_OFD_GETLK, &lock)) // sees the locks as another process would
	if lock.Type == unix.F_UNLCK {
		t.Error("the database is open, and has no lock")
	}
	testkit.Check(t, staying.Check())
	testkit.Check(t, staying.Close())
	if _, err := staying.header.file.Stat(); err == nil {
		t.Error("the last File left its descriptor open")
	}
}

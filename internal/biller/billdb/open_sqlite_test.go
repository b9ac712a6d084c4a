package billdb

import (
	"bytes"
	"database/sql"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// After a failed sync the kernel serves the log's last pages, and writes them only if they are written again.
// Someone is reading, so the log cannot be emptied.
func TestABillerWritesTheLogAgainBeforeItAddsToIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	s := load(t, openNew(t, path))
	reader := testkit.Must(sql.Open("sqlite", path))
	defer func() { _ = reader.Close() }()
	reading := testkit.Must(reader.Begin())
	defer func() { _ = reading.Rollback() }()
	testkit.Must(readHead(t.Context(), reading))
	testkit.Check(t, s.Write(t.Context(), hour(0)))
	log, long := testkit.Must(os.ReadFile(path+"-wal")), time.Now().Add(-time.Hour)
	testkit.Check(t, os.Chtimes(path+"-wal", long, long))

	restarted := openNew(t, path)
	if written := testkit.Must(os.Stat(path + "-wal")).ModTime(); !written.After(long) || !bytes.Equal(log, testkit.Must(os.ReadFile(path+"-wal"))) {
		t.Errorf("the log was last written at %v, or has changed", written)
	}
	testkit.Check(t, load(t, restarted).Write(t.Context(), hour(1)))
}

package billdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	_ "modernc.org/sqlite" // the "sqlite" driver

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Each connection's cache takes about twice its cache_size, outside Go's heap and so outside its limit.
// A small cache is enough, since the kernel also caches the file.
const sqliteSettings = "?_txlock=immediate&_pragma=busy_timeout(10000)&_pragma=page_size(16384)" +
	"&_pragma=synchronous(full)&_pragma=cache_size(-2048)&_pragma=journal_size_limit(67108864)"

func (db *DB) openSQLite(ctx context.Context, path string, writer bool) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	db.place = path
	if writer {
		err = createPrivate(path)
	} else {
		_, err = os.Stat(path)
	}
	if err != nil {
		return err
	}
	pool, err := sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path}).String()+sqliteSettings)
	if err != nil {
		return err
	}
	db.use(pool, sqlite)
	if db.header.file, err = os.Open(path); err != nil {
		return err
	}
	if err := db.refuseMixture(ctx); err != nil {
		return err
	}
	if err := db.findTables(ctx, writer); err != nil || !writer {
		return err
	}
	if err := db.useLog(ctx); err != nil { // only now, when the file is known to be the biller's
		return err
	}
	if err := db.holdFiles(ctx, path); err != nil {
		return err
	}
	return db.settleLog(ctx)
}

// settleLog makes the log durable as it reads now. It may end in a commit whose sync failed, which the
// kernel serves and will never write. A power cut would then take every later commit too. Emptying the
// log would do as well, but must wait for everyone who is reading.
func (db *DB) settleLog(ctx context.Context) error {
	tx, err := db.sql.BeginTx(ctx, nil) // keeps other writers out
	if err != nil {
		return err
	}
	if err := errors.Join(rewrite(db.files.log), tx.Rollback()); err != nil {
		return fmt.Errorf("syncing its log: %w", err)
	}
	_, err = db.sql.ExecContext(ctx, "PRAGMA wal_checkpoint(PASSIVE)") // the last may have failed its sync too
	return err
}

// rewrite writes a file over itself and syncs it. SQLite has no lock on its log, which closing it would end.
func rewrite(path string) error {
	file, err := disk.OS{}.Open(path)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		err = disk.Rewrite(file, 0, size)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// createPrivate makes an empty file, unless there is one. SQLite would let every user read the
// bills, but keeps this mode and gives it to its other files.
func createPrivate(path string) error {
	if err := (disk.OS{}).MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return f.Close()
}

// useLog gives SQLite a write-ahead log, which a restored copy lacks too. The change does not wait
// for a lock, so processes that start together retry.
func (db *DB) useLog(ctx context.Context) error {
	const tries, pause = 500, 20 * time.Millisecond
	for try := 1; ; try++ {
		if _, err := db.sql.ExecContext(ctx, "PRAGMA journal_mode = wal"); err == nil || try == tries {
			return err
		}
		time.Sleep(pause)
	}
}

// ErrReplaced says that SQLite's files are no longer those that were opened. Nobody would see a
// further commit, and the new files may bill other cells, so the biller must start again.
var ErrReplaced = errors.New("was replaced or deleted under the running biller, which must be restarted")

// heldFiles are the files that a writer opened.
type heldFiles struct {
	keeper *sql.Conn // SQLite deletes the log with its last connection, so this one stays open
	log    string
	opened map[string]os.FileInfo
	header *header
}

func (db *DB) holdFiles(ctx context.Context, path string) error {
	db.sql.SetMaxOpenConns(connections + 1)
	keeper, err := db.sql.Conn(ctx)
	if err != nil {
		return err
	}
	db.files = &heldFiles{keeper: keeper, opened: map[string]os.FileInfo{}, header: &db.header}
	if _, err := keeper.ExecContext(ctx, db.hasSchema); err != nil { // a read opens the log
		return err
	}
	target, err := filepath.EvalSymlinks(path) // the log lies beside a link's target
	if err != nil {
		return err
	}
	db.files.log = target + "-wal"
	for _, name := range []string{path, db.files.log, target + "-shm"} {
		if db.files.opened[name], err = os.Stat(name); err != nil {
			return err
		}
	}
	return nil
}

// check returns ErrReplaced if a name no longer leads to the file that was opened, or to its content.
func (h *heldFiles) check() error {
	if h == nil {
		return nil
	}
	for name, opened := range h.opened {
		present, err := os.Stat(name)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err != nil || !os.SameFile(opened, present) {
			return fmt.Errorf("%s %w", name, ErrReplaced)
		}
	}
	return h.checkContent()
}

func (h *heldFiles) release() error {
	if h == nil {
		return nil
	}
	return h.keeper.Close()
}

// Package sqlitefile opens a billing database in SQLite, and guards its files: it makes the log durable, and notices
// when the files are replaced, or when a backup is copied over them. It knows nothing of bills.
package sqlitefile

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	_ "modernc.org/sqlite" // the "sqlite" driver

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Each connection's cache takes about twice its cache_size, outside Go's heap and so outside its limit.
// A small cache is enough, since the kernel also caches the file.
const sqliteSettings = "?_txlock=immediate&_pragma=busy_timeout(10000)&_pragma=page_size(16384)" +
	"&_pragma=synchronous(full)&_pragma=cache_size(-2048)&_pragma=journal_size_limit(67108864)"

// File is an open SQLite database. A nil File stands for a database of another kind, and passes every check.
type File struct {
	Pool   *sql.DB
	Path   string // absolute
	header header

	// The rest is set by BeginWriting.
	keeper *sql.Conn // SQLite deletes the log with its last connection, so this one stays open
	log    string
	opened map[string]os.FileInfo
}

// Open opens a database, which it creates if need be for a writer. It refuses a mixture of a backup and a later log.
func Open(ctx context.Context, path string, writer bool) (*File, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if writer {
		err = createPrivate(path)
	} else {
		_, err = os.Stat(path)
	}
	if err != nil {
		return nil, err
	}
	pool, err := sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path}).String()+sqliteSettings)
	if err != nil {
		return nil, err
	}
	f := &File{Pool: pool, Path: path}
	if f.header.file, err = descriptors.open(path); err == nil {
		err = f.refuseMixture(ctx)
	}
	if err != nil {
		_ = f.Close()
		return nil, err
	}
	return f, nil
}

// BeginWriting readies a database for commits. Call it only once the file is known to be the biller's.
// It adds a connection to the pool's limit, and keeps that connection until Close.
func (f *File) BeginWriting(ctx context.Context) error {
	if err := f.useLog(ctx); err != nil {
		return err
	}
	if err := f.holdFiles(ctx); err != nil {
		return err
	}
	return f.settleLog(ctx)
}

// Beside returns a path next to the log, with another ending in place of "wal".
func (f *File) Beside(ending string) string {
	if f.log == "" {
		target, _ := filepath.EvalSymlinks(f.Path) // the caller finds nothing beside a file that has gone
		return cmp.Or(target, f.Path) + "-" + ending
	}
	return strings.TrimSuffix(f.log, "wal") + ending
}

// Close closes the pool too.
func (f *File) Close() (err error) {
	if f.keeper != nil {
		err = f.keeper.Close()
	}
	return errors.Join(err, f.Pool.Close(), f.header.close())
}

func (f *File) writing() bool { return f != nil && f.keeper != nil }

// settleLog makes the log durable as it reads now. It may end in a commit whose sync failed, which the
// kernel serves and will never write. A power cut would then take every later commit too. Emptying the
// log would do as well, but must wait for everyone who is reading.
func (f *File) settleLog(ctx context.Context) error {
	// The transaction keeps other writers out. If ctx could end the transaction, the rewrite would go on over their commits.
	tx, err := f.Pool.BeginTx(context.WithoutCancel(ctx), nil)
	if err != nil {
		return err
	}
	if err := errors.Join(rewrite(f.log), tx.Rollback()); err != nil {
		return fmt.Errorf("syncing its log: %w", err)
	}
	_, err = f.Pool.ExecContext(ctx, "PRAGMA wal_checkpoint(PASSIVE)") // the last may have failed its sync too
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
func (f *File) useLog(ctx context.Context) error {
	const tries, pause = 500, 20 * time.Millisecond
	for try := 1; ; try++ {
		if _, err := f.Pool.ExecContext(ctx, "PRAGMA journal_mode = wal"); err == nil || try == tries {
			return err
		}
		time.Sleep(pause)
	}
}

// ErrReplaced says that SQLite's files are no longer those that were opened. Nobody would see a
// further commit, and the new files may bill other cells, so the biller must start again.
var ErrReplaced = errors.New("was replaced or deleted under the running biller, which must be restarted")

func (f *File) holdFiles(ctx context.Context) error {
	f.Pool.SetMaxOpenConns(f.Pool.Stats().MaxOpenConnections + 1)
	keeper, err := f.Pool.Conn(ctx)
	if err != nil {
		return err
	}
	f.keeper, f.opened = keeper, map[string]os.FileInfo{}
	if _, err := keeper.ExecContext(ctx, "SELECT count(*) FROM sqlite_schema"); err != nil { // a read opens the log
		return err
	}
	target, err := filepath.EvalSymlinks(f.Path) // the log lies beside a link's target
	if err != nil {
		return err
	}
	f.log = target + "-wal"
	for _, name := range []string{f.Path, f.log, target + "-shm"} {
		if f.opened[name], err = os.Stat(name); err != nil {
			return err
		}
	}
	return nil
}

// Check returns ErrReplaced if a name no longer leads to the file that was opened, or to its content.
func (f *File) Check() error {
	if !f.writing() {
		return nil
	}
	for name, opened := range f.opened {
		present, err := os.Stat(name)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err != nil || !os.SameFile(opened, present) {
			return fmt.Errorf("%s %w", name, ErrReplaced)
		}
	}
	return f.checkContent()
}

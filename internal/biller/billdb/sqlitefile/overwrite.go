package sqlitefile

import (
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
)

// A backup that is copied over a SQLite file leaves the log, which then lays recent pages over old
// ones. Whatever had left the log in between is gone, and SQLite sees nothing wrong.
//
// So each commit counts itself in user_version, which reaches the file's header only through the
// log. The count in the file itself therefore never falls. Each commit also notes that count in
// application_id, so the log of a biller that was killed says which file it belongs on. A database
// that fails either test is marked as spoiled, in the log, so that only a whole restore clears the mark.
const (
	// Fields of the header, each of four bytes and big-endian.
	schemaVersionOffset, userVersionOffset = 40, 60

	spoiled = -1
)

// ErrSpoiled says that the database is a mixture of a backup and a later log.
var ErrSpoiled = errors.New("a backup was copied over it while its log was there, which mixed the two: " +
	"stop the biller, delete the -wal and -shm files, and copy the backup again")

// header reads the SQLite file past its log.
type header struct {
	mu      sync.Mutex
	file    *os.File // from descriptors; it outlives the pool
	closing sync.Once
	highest int32 // count that has been seen there
	synced  int32 // count that is known to be on the disk
	failed  int32 // count whose sync failed, and that no later sync writes
}

// field gives zero while a copy has emptied the file.
func (h *header) field(offset int64) (int32, error) {
	var field [4]byte
	if _, err := h.file.ReadAt(field[:], offset); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	return int32(binary.BigEndian.Uint32(field[:])), nil
}

// fell reports whether the file's count of commits is lower than it has been.
func (h *header) fell() (bool, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	count, err := h.field(userVersionOffset)
	h.highest = max(h.highest, count)
	return err == nil && count < h.highest, err
}

// floor returns a count that the file has reached, and that a power cut cannot take back.
func (h *header) floor() (int32, error) {
	if _, err := h.fell(); err != nil {
		return 0, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.highest > max(h.synced, h.failed) {
		if err := h.file.Sync(); err != nil {
			h.failed = h.highest
			return 0, err
		}
		h.synced = h.highest
	}
	return h.synced, nil
}

// fits reports whether the log was written for this file. The file may lag behind the log, as far
// as the log's floor, and is never ahead of it. VACUUM INTO moves pages, and raises the schema's version.
func (h *header) fits(ctx context.Context, q *sql.DB) (bool, error) {
	// Others may be writing, so of two things that are compared, the lesser is read first.
	var floor, logCount, logSchema int32
	if err := q.QueryRowContext(ctx, "PRAGMA application_id").Scan(&floor); err != nil {
		return false, err
	}
	count, countErr := h.field(userVersionOffset)
	schema, schemaErr := h.field(schemaVersionOffset)
	err := errors.Join(countErr, schemaErr,
		q.QueryRowContext(ctx, "PRAGMA user_version").Scan(&logCount),
		q.QueryRowContext(ctx, "PRAGMA schema_version").Scan(&logSchema))
	return logCount != spoiled && floor <= count && count <= logCount && schema <= logSchema, err
}

// refuseMixture returns ErrSpoiled if the database is not whole. Closing it then empties the log
// into the file, so even a reader leaves the mark.
func (f *File) refuseMixture(ctx context.Context) error {
	whole, err := f.header.fits(ctx, f.Pool)
	if whole && err == nil {
		whole, err = traceIsWhole(ctx, f.Pool)
	}
	if whole || err != nil {
		return err
	}
	_, err = f.Pool.ExecContext(ctx, fmt.Sprint("PRAGMA user_version = ", spoiled))
	return errors.Join(ErrSpoiled, err)
}

// checkContent returns ErrReplaced, and spoils the database, if an older one has been copied over it.
func (f *File) checkContent() error {
	fell, err := f.header.fell()
	if !fell {
		return err
	}
	_, err = f.keeper.ExecContext(context.Background(), fmt.Sprint("PRAGMA user_version = ", spoiled))
	return errors.Join(fmt.Errorf("%s %w: %w", f.header.file.Name(), ErrReplaced, ErrSpoiled), err)
}

// CountCommit adds tx to the count. It would take 68 years at a commit a second to run out.
func (f *File) CountCommit(ctx context.Context, tx *sql.Tx) error {
	if !f.writing() {
		return nil
	}
	return f.countCommit(ctx, tx)
}

// CommitAsGuest counts and commits a short transaction of a program that is not the biller, and so has not begun writing.
func (f *File) CommitAsGuest(ctx context.Context, tx *sql.Tx) error {
	if err := f.countCommit(ctx, tx); err != nil {
		return err
	}
	return tx.Commit()
}

func (f *File) countCommit(ctx context.Context, tx *sql.Tx) error {
	var count int64
	if err := tx.QueryRowContext(ctx, "PRAGMA user_version").Scan(&count); err != nil {
		return err
	}
	if count == spoiled {
		return ErrSpoiled
	}
	floor, err := f.header.floor()
	if err != nil {
		return err
	}
	if err := leaveTrace(ctx, tx, int64(floor) == count); err != nil {
		return err
	}
	_, err = tx.ExecContext(ctx, fmt.Sprintf("PRAGMA user_version = %d; PRAGMA application_id = %d", min(count+1, math.MaxInt32), floor))
	return err
}

func (h *header) close() (err error) {
	if h.file != nil {
		h.closing.Do(func() { err = descriptors.release(h.file) })
	}
	return err
}

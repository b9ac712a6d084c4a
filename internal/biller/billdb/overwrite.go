package billdb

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

// A backup that is copied over an open SQLite file keeps its inode, and the log then lays recent
// pages over old ones. Whatever had left the log in between is gone, and SQLite sees nothing wrong.
//
// So each commit counts itself in user_version, which reaches the file's header only through the
// log. The count in the file itself therefore never falls. If it does, the database is marked as
// spoiled, in the log, so that only a whole restore clears the mark.
const (
	userVersionOffset = 60 // four bytes, big-endian
	spoiled           = -1
)

var errSpoiled = errors.New("a backup was copied over it while it was in use, which mixed the two: " +
	"stop the biller, delete the -wal and -shm files, and copy the backup again")

// header reads the SQLite file past its log.
type header struct {
	mu      sync.Mutex
	file    *os.File // closing it ends this process's locks on the file, so it outlives the pool
	highest int32
}

// fell reports whether the file's count of commits is lower than it has been.
func (h *header) fell() (bool, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var field [4]byte // zero while a copy has emptied the file
	if _, err := h.file.ReadAt(field[:], userVersionOffset); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	count := int32(binary.BigEndian.Uint32(field[:]))
	h.highest = max(h.highest, count)
	return count < h.highest, nil
}

// checkContent returns ErrReplaced, and spoils the database, if an older one has been copied over it.
func (h *heldFiles) checkContent() error {
	fell, err := h.header.fell()
	if !fell {
		return err
	}
	_, err = h.keeper.ExecContext(context.Background(), fmt.Sprint("PRAGMA user_version = ", spoiled))
	return errors.Join(fmt.Errorf("%s %w: %w", h.header.file.Name(), ErrReplaced, errSpoiled), err)
}

// countCommit adds tx to the count. It would take 68 years at a commit a second to run out.
func (h *heldFiles) countCommit(ctx context.Context, tx *sql.Tx) error {
	if h == nil {
		return nil
	}
	count, err := commitCount(ctx, tx)
	if err != nil {
		return err
	}
	_, err = tx.ExecContext(ctx, fmt.Sprint("PRAGMA user_version = ", min(count+1, math.MaxInt32)))
	return err
}

// commitCount refuses a database that is spoiled.
func commitCount(ctx context.Context, q querier) (count int64, err error) {
	if err := q.QueryRowContext(ctx, "PRAGMA user_version").Scan(&count); err != nil {
		return 0, err
	}
	if count == spoiled {
		return 0, errSpoiled
	}
	return count, nil
}

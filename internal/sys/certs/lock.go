package certs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// outputLockFile is in a directory only while a command writes a certificate there.
const outputLockFile = ".issuing"

// awaitLock lets commands that change a CA's revocations take turns.
func awaitLock(dir string) (io.Closer, error) {
	const poll, patience = 10 * time.Millisecond, 5 * time.Minute
	for start := time.Now(); ; time.Sleep(poll) {
		lock, err := disk.OS{}.Lock(filepath.Join(dir, "lock"))
		if !errors.Is(err, disk.ErrLocked) || time.Since(start) > patience {
			return lock, err
		}
	}
}

// withOutput makes dir, and keeps other issuers out of it while write runs, so that its key and
// certificate match. It locks a file and not the directory, which a running agent may have locked.
func withOutput(dir string, write func() error) error {
	if err := (disk.OS{}).MkdirAll(dir); err != nil {
		return err
	}
	path := filepath.Join(dir, outputLockFile)
	lock, err := lockFile(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	defer os.Remove(path) // one that is left behind does no harm
	return write()
}

// lockFile waits for the lock of the file at path. It starts again if the last holder removed that file.
func lockFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "lock", Path: path, Err: err}, file.Close())
	}
	locked, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if present, err := os.Stat(path); err == nil && os.SameFile(locked, present) {
		return file, nil
	}
	if err := file.Close(); err != nil {
		return nil, err
	}
	return lockFile(path)
}

package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// lockedDirs has the *os.File of each directory that this process has locked, by its clean path.
var lockedDirs sync.Map

// dirLock locks a directory, since a clean-up can delete a lock file. It locks the file too, since
// NFS shares only the locks of files between machines.
type dirLock struct {
	dir  *os.File
	file osFile
}

// Lock implements FS.
func (OS) Lock(path string) (io.Closer, error) {
	return lockDir(path, func(path string) (File, error) { return create(path, 0) })
}

func lockDir(path string, openFile func(string) (File, error)) (io.Closer, error) {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if err := flock(osFile{dir}); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	file, err := openFile(path)
	if err != nil {
		return nil, errors.Join(err, unlockAndClose(osFile{dir}))
	}
	lock := dirLock{dir, file.(osFile)}
	if err := flock(lock.file); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	lockedDirs.Store(dir.Name(), dir)
	return lock, nil
}

func flock(f osFile) error {
	err := f.syscall("lock", func(fd int) error { return unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) })
	if errors.Is(err, unix.EWOULDBLOCK) {
		return &fs.PathError{Op: "lock", Path: f.Name(), Err: ErrLocked}
	}
	return err
}

func (l dirLock) Close() error {
	lockedDirs.CompareAndDelete(l.dir.Name(), l.dir)
	return errors.Join(unlockAndClose(l.file), unlockAndClose(osFile{l.dir}))
}

// unlockAndClose does not leave the lock to a child that is being started, which shares the file until its exec.
func unlockAndClose(f osFile) error {
	_ = f.syscall("unlock", func(fd int) error { return unix.Flock(fd, unix.LOCK_UN) }) // closing ends it in any case
	return f.Close()
}

// SyncDir implements FS.
func (OS) SyncDir(dir string) error {
	f, err := os.Open(dir)
	if locked, ok := lockedDirs.Load(filepath.Clean(dir)); ok && NoDescriptor(err) {
		return locked.(*os.File).Sync()
	} else if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

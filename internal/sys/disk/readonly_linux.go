package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// CannotWrite reports whether a call failed because its file system or its file is closed to writing.
func CannotWrite(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission)
}

// ReadOnly is the real file system, with Open and Lock asking only to read.
type ReadOnly struct{ OS }

// Open implements FS.
func (ReadOnly) Open(path string) (File, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// Lock implements FS, for a lock file that exists.
func (r ReadOnly) Lock(path string) (io.Closer, error) { return lockDir(path, r.Open) }

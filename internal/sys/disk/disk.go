// Package disk is the small part of a file system that journals and replicas use, so that
// simulations can put a faulty one in its place.
package disk

import (
	"errors"
	"io"
	"path/filepath"
	"syscall"
)

// ErrLocked means that another process holds the lock.
var ErrLocked = errors.New("locked by another process")

// IsFull reports whether a call failed for lack of space, on the disk or in a quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// FS is a file system. A missing file gives fs.ErrNotExist, and a full disk an error that IsFull.
// A file's content survives a power cut after Sync; its name does after SyncDir.
type FS interface {
	// Create makes an empty file, replacing any that has the name.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	Remove(path string) error
	Rename(from, to string) error
	// List returns the sorted names in a directory.
	List(dir string) ([]string, error)
	// MkdirAll makes a directory and its parents, durably.
	MkdirAll(dir string) error
	// SyncDir needs no descriptor for a directory that this process has locked.
	SyncDir(dir string) error
	// Lock locks the directory of path until Close or the end of the process, and creates the file
	// at path if need be. Deleting that file does not end the lock.
	Lock(path string) (io.Closer, error)
	// Identity names the file itself: it survives renames and restarts, and a copy has another.
	Identity(path string) (string, error)
	// Free is the number of bytes that can still be written under dir.
	Free(dir string) (int64, error)
	// Discard frees the space of a file's first bytes, which then read as zeros and must not be written again.
	// It may be undone by a power cut. A file system that has no holes gives errors.ErrUnsupported.
	Discard(path string, bytes int64) error
	// Uncache is a hint that what has been synced of a file will not be read soon.
	Uncache(path string)
}

// File is an open file. Calls may overlap.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Truncate(size int64) error
	Size() (int64, error)
}

// ReadFile returns the whole of a file.
func ReadFile(fs FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	size, err := f.Size()
	data := make([]byte, size)
	if err == nil && size > 0 {
		_, err = f.ReadAt(data, 0)
	}
	return data, errors.Join(err, f.Close())
}

// Replace makes data the content of path, durably: a crash leaves the old content or the new.
func Replace(fs FS, path string, data []byte) error {
	return ReplaceCopies(fs, filepath.Dir(path), []string{filepath.Base(path)}, data)
}

// ReplaceCopies is Replace for several files of one directory, which it syncs once. A crash may
// leave the new content in any of them.
func ReplaceCopies(fs FS, dir string, names []string, data []byte) error {
	for _, name := range names {
		if err := renameOver(fs, filepath.Join(dir, name), data); err != nil {
			return err
		}
	}
	return fs.SyncDir(dir)
}

func renameOver(fs FS, path string, data []byte) error {
	temp := path + ".tmp"
	f, err := fs.Create(temp)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		_ = fs.Remove(temp) // it would take what room is left; the next try replaces it otherwise
		return err
	}
	return fs.Rename(temp, path)
}

// Rewrite writes a part of a file over itself, so that the next Sync makes it durable. Recovery
// needs that for whatever it reads and is not known to be synced: after a failed sync, the kernel
// goes on serving the pages but calls them clean, and never writes them.
//
// A file system that needs free space to overwrite, and has none, is left as it is.
func Rewrite(f File, from, to int64) error {
	buf := make([]byte, min(max(to-from, 0), 1<<20))
	for ; from < to; from += int64(len(buf)) {
		buf = buf[:min(to-from, int64(len(buf)))]
		if _, err := f.ReadAt(buf, from); err != nil {
			return err
		}
		if _, err := f.WriteAt(buf, from); err != nil && !IsFull(err) {
			return err
		}
	}
	return nil
}

package inventory

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The list of sandboxes outlives the events that it is drawn from, so it has a copy. That is written second, and
// in place. It is removed if it cannot keep up, since the reboots that a list shows are then forgotten elsewhere.

// The names of the list's two files.
const (
	File     = "running"
	CopyFile = "running.copy"
)

// listFiles is where the list is kept.
type listFiles struct {
	fs                  disk.FS
	dir, path, copyPath string
	bytes, copyBytes    int64
}

func newListFiles(opt Options) listFiles {
	return listFiles{fs: opt.FS, dir: opt.Dir, path: filepath.Join(opt.Dir, File), copyPath: filepath.Join(opt.Dir, CopyFile)}
}

// read returns the first that is intact, and mends the other. With neither, it returns the zero list.
func (f *listFiles) read() (list listAsRead, err error) {
	first, intact, err := f.readOne(f.path, &list)
	if f.bytes = int64(len(first)); err != nil {
		return list, err
	}
	if intact {
		second, _ := disk.ReadFile(f.fs, f.copyPath)
		if f.copyBytes = int64(len(second)); !bytes.HasPrefix(second, first) {
			f.writeCopy(first)
		}
		return list, nil
	}
	second, intact, err := f.readOne(f.copyPath, &list)
	if f.copyBytes = int64(len(second)); intact {
		_ = f.replace(second) // the next save tries again
	}
	return list, err
}

func (f *listFiles) readOne(path string, list *listAsRead) (data []byte, intact bool, err error) {
	if data, err = disk.ReadFile(f.fs, path); err == nil {
		err = list.decode(data)
	}
	if err != nil && !badsector.IsLoss(err) && !errors.Is(err, frames.ErrUnreadable) {
		return nil, false, fmt.Errorf("%s: %w", path, err)
	}
	return data, err == nil, nil
}

// size is of both files.
func (f *listFiles) size() int64 { return f.bytes + f.copyBytes }

// write makes the content durable, or leaves what was there.
func (f *listFiles) write(data []byte) error {
	err := f.replace(data)
	if err == nil {
		f.writeCopy(data)
	}
	return err
}

func (f *listFiles) replace(data []byte) error {
	if err := disk.Replace(f.fs, f.path, data); err != nil {
		return errors.Join(err, frames.RemoveIfThere(f.fs, f.path+".tmp"))
	}
	f.bytes = int64(len(data))
	return nil
}

// overwrite is for a disk that has no room for write. The copy gives up its room if the list has grown.
func (f *listFiles) overwrite(data []byte) error {
	err := frames.Overwrite(f.fs, f.path, data)
	if disk.IsFull(err) && f.dropCopy() {
		err = frames.Overwrite(f.fs, f.path, data)
	}
	if err == nil {
		f.bytes = int64(len(data))
		f.writeCopy(data)
	}
	return err
}

func (f *listFiles) writeCopy(data []byte) {
	if frames.Overwrite(f.fs, f.copyPath, data) == nil {
		f.copyBytes = max(f.copyBytes, int64(len(data)))
	} else {
		f.dropCopy()
	}
}

// dropCopy reports whether there was one.
func (f *listFiles) dropCopy() bool {
	if f.fs.Remove(f.copyPath) != nil {
		return false
	}
	f.copyBytes = 0
	_ = f.fs.SyncDir(f.dir) // or the next start finds that it differs
	return true
}

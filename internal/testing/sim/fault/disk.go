package fault

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Disk is the real file system, which can be made full or slow.
type Disk struct {
	disk.OS
	// While Full is set, no file can be made or grow.
	Full atomic.Bool
	// SyncDelay is added to every sync, as a time.Duration.
	SyncDelay atomic.Int64
}

type file struct {
	disk.File
	on   *Disk
	path string
}

func noSpace(op, path string) error { return &fs.PathError{Op: op, Path: path, Err: syscall.ENOSPC} }

// Create implements disk.FS.
func (d *Disk) Create(path string) (disk.File, error) {
	if d.Full.Load() {
		return nil, noSpace("create", path)
	}
	return d.wrap(path, d.OS.Create)
}

// Open implements disk.FS.
func (d *Disk) Open(path string) (disk.File, error) { return d.wrap(path, d.OS.Open) }

func (d *Disk) wrap(path string, open func(string) (disk.File, error)) (disk.File, error) {
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	return file{f, d, path}, nil
}

// Free implements disk.FS.
func (d *Disk) Free(dir string) (int64, error) {
	if d.Full.Load() {
		return 0, nil
	}
	return d.OS.Free(dir)
}

// SyncDir implements disk.FS.
func (d *Disk) SyncDir(dir string) error {
	time.Sleep(time.Duration(d.SyncDelay.Load()))
	return d.OS.SyncDir(dir)
}

func (f file) Sync() error {
	time.Sleep(time.Duration(f.on.SyncDelay.Load()))
	return f.File.Sync()
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	if f.on.Full.Load() {
		if size, err := f.Size(); err == nil && offset+int64(len(data)) > size {
			return 0, noSpace("write", f.path)
		}
	}
	return f.File.WriteAt(data, offset)
}

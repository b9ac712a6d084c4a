package disk

import (
	"crypto/rand"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A journal on a full disk goes on by overwriting its files, but on a copy-on-write file system that needs room too.
// So its directory has a reserve, which is deleted when an overwrite fails. No file may then grow until the reserve
// is back, so the room goes to overwrites, each of which frees as much as it takes.

const (
	// ReserveName is the file that has the reserve.
	ReserveName  = "reserve"
	reserveBytes = 4 << 20
	zfsMagic     = 0x2fc12fc1
)

// CopiesOnWrite reports whether a path is, or would be, on a file system that never overwrites in place.
func CopiesOnWrite(path string) bool {
	var system unix.Statfs_t
	return unix.Statfs(nearestExisting(path), &system) == nil &&
		slices.Contains([]uint32{unix.BTRFS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic}, uint32(system.Type))
}

// WithReserve returns a file system on which the files in dir can be overwritten even if the disk is full.
func WithReserve(files FS, dir string) FS { return &reserving{FS: files, dir: filepath.Clean(dir)} }

type reserving struct {
	FS
	dir string

	mu   sync.Mutex
	held bool // the reserve is known to be whole
}

// Create implements FS.
func (r *reserving) Create(path string) (File, error) { return r.wrap(path, r.FS.Create) }

// Open implements FS.
func (r *reserving) Open(path string) (File, error) { return r.wrap(path, r.FS.Open) }

func (r *reserving) wrap(path string, open func(string) (File, error)) (File, error) {
	f, err := open(path)
	if err != nil || filepath.Dir(path) != r.dir {
		return f, err
	}
	return reservingFile{f, r, path}, nil
}

// keep makes the reserve if it is missing and that leaves as much room again. It reports whether the reserve is there.
func (r *reserving) keep() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	path := filepath.Join(r.dir, ReserveName)
	if r.held {
		return true
	}
	if f, err := r.FS.Open(path); err == nil {
		r.held = f.Close() == nil
	} else if free, err := r.Free(r.dir); err == nil && free >= 2*reserveBytes {
		filler := make([]byte, reserveBytes)
		_, _ = rand.Read(filler) // zeros would be compressed away; it never fails
		r.held = Replace(r.FS, path, filler) == nil
	}
	return r.held
}

// spending runs an overwrite, and again without the reserve if the disk is full.
func (r *reserving) spending(overwrite func() error) error {
	if err := overwrite(); !IsFull(err) {
		return err
	}
	r.mu.Lock()
	if r.Remove(filepath.Join(r.dir, ReserveName)) == nil {
		_ = r.SyncDir(r.dir) // that frees the room sooner
	}
	r.held = false
	r.mu.Unlock()
	return overwrite()
}

type reservingFile struct {
	File
	of   *reserving
	path string
}

// WriteAt implements File.
func (f reservingFile) WriteAt(data []byte, offset int64) (n int, err error) {
	size, err := f.Size()
	switch {
	case err != nil:
		return 0, err
	case offset+int64(len(data)) <= size:
		err = f.of.spending(func() (err error) {
			n, err = f.File.WriteAt(data, offset)
			return err
		})
		return n, err
	case !f.of.keep():
		return 0, &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	return f.File.WriteAt(data, offset)
}

// Truncate implements File. A cut inside a block rewrites that block.
func (f reservingFile) Truncate(size int64) error {
	return f.of.spending(func() error { return f.File.Truncate(size) })
}

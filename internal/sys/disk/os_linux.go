package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OS is the real file system. What it creates is closed to other users.
type OS struct{}

type osFile struct{ *os.File }

func open(path string, flags int) (File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// create gives what root makes to the owner of the directory. Otherwise one command under sudo
// would leave a journal that its agent cannot open. That owner must not steer it with a link.
func create(path string, flags int) (File, error) {
	f, err := open(path, os.O_CREATE|unix.O_NOFOLLOW|flags)
	var dir unix.Stat_t
	if err == nil && os.Geteuid() == 0 && unix.Stat(filepath.Dir(path), &dir) == nil && dir.Uid != 0 {
		_ = f.(osFile).Chown(int(dir.Uid), int(dir.Gid)) // some file systems have no owners
	}
	return f, err
}

// syscallOn repeats a call that a signal interrupts, as package os does. The runtime signals its own
// threads all the time, and network and FUSE file systems do not restart the call.
func syscallOn(op, path string, call func() error) error {
	for {
		if err := call(); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: op, Path: path, Err: err}
		}
	}
}

// syscall keeps the descriptor open during the call, so that an overlapping Close cannot give its
// number to another file.
func (f osFile) syscall(op string, call func(fd int) error) error {
	return syscallOn(op, f.Name(), func() (err error) {
		raw, err := f.SyscallConn()
		if err != nil {
			return err
		}
		if closed := raw.Control(func(fd uintptr) { err = call(int(fd)) }); closed != nil {
			return closed
		}
		return err
	})
}

// Create implements FS.
func (OS) Create(path string) (File, error) { return create(path, os.O_TRUNC) }

// Open implements FS.
func (OS) Open(path string) (File, error) { return open(path, 0) }

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// Rename implements FS.
func (OS) Rename(from, to string) error { return os.Rename(from, to) }

// List implements FS.
func (OS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// MkdirAll syncs the names of directories that exist already too, since whoever made them, such as
// systemd or a process that was then killed, may not have.
func (o OS) MkdirAll(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	parents, err := parentsOnDevice(dir)
	for _, parent := range parents {
		// A directory that this process cannot read is not one that it made.
		if err := o.SyncDir(parent); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return err
}

// parentsOnDevice returns the directories above dir, as far as the root of its file system.
func parentsOnDevice(dir string) (parents []string, err error) {
	var own, above unix.Stat_t
	if dir, err = filepath.Abs(dir); err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err == nil {
		err = syscallOn("stat", dir, func() error { return unix.Stat(dir, &own) })
	}
	for err == nil && dir != "/" {
		dir = filepath.Dir(dir)
		if err = syscallOn("stat", dir, func() error { return unix.Stat(dir, &above) }); err != nil || above.Dev != own.Dev {
			break
		}
		parents = append(parents, dir)
	}
	return parents, err
}

// Identity is the inode number and birth time. It leaves out the device, whose number changes
// when a disk moves to another machine.
func (OS) Identity(path string) (string, error) {
	var stat unix.Statx_t
	err := syscallOn("statx", path, func() error {
		return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	})
	if err != nil {
		return "", err
	}
	if stat.Mask&unix.STATX_BTIME == 0 { // the field then holds a dummy
		stat.Btime = unix.StatxTimestamp{}
	}
	return fmt.Sprintf("%d@%d.%09d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), nil
}

// Stat is os.Stat. It is no part of FS, as callers use it only to skip work.
func (OS) Stat(path string) (fs.FileInfo, error) { return os.Stat(path) }

// Free implements FS.
func (OS) Free(dir string) (int64, error) {
	var stat unix.Statfs_t
	err := syscallOn("statfs", dir, func() error { return unix.Statfs(dir, &stat) })
	return freeBytes(&stat), err
}

// freeBytes counts in fragments. Bsize is only the best size for a transfer, which may be far larger.
func freeBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bavail) * stat.Frsize }

// Sync writes the data and the size, and skips the times.
func (f osFile) Sync() error { return f.syscall("sync", unix.Fdatasync) }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Discard implements FS.
func (OS) Discard(path string, bytes int64) error {
	f, err := open(path, unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	err = f.(osFile).syscall("fallocate", func(fd int) error {
		return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, bytes)
	})
	return errors.Join(err, f.Close())
}

// Uncache implements FS.
func (OS) Uncache(path string) {
	if f, err := os.Open(path); err == nil {
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
		_ = f.Close() // nothing was written
	}
}

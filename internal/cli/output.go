package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// toFileOr has write fill the file at path, all or nothing and durably, or fill out if there is no
// path. Through a link, the file that it leads to is replaced.
func toFileOr(out io.Writer, path string, syncDir func(string) error, write func(io.Writer) error) error {
	if path == "" {
		return write(out)
	}
	target, old, err := followLinks(path)
	if err != nil {
		return err
	}
	if old != nil && !old.Mode().IsRegular() {
		return writeInPlace(target, write)
	}
	partial, mode := fmt.Sprintf("%s.%d.partial", target, os.Getpid()), os.FileMode(0o666)
	if old != nil {
		mode = 0o600 // until it has the old file's owners
	}
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	if old != nil {
		if err := inheritAccess(file, old); err != nil {
			return errors.Join(err, file.Close(), os.Remove(partial))
		}
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(partial, target)
	}
	if err != nil {
		return errors.Join(err, os.Remove(partial))
	}
	if err = syncDir(filepath.Dir(target)); errors.Is(err, fs.ErrPermission) {
		syscall.Sync() // a drop box can be written to and not opened
	} else if err != nil {
		return fmt.Errorf("%s is complete, but may not survive a power cut: %w", path, err)
	}
	return nil
}

// syncNames syncs a directory, or else its whole file system: some network and FUSE ones sync no directory.
func syncNames(dir string) error {
	err := disk.OS{}.SyncDir(dir)
	if !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd()))), file.Close())
}

// followLinks returns the name that path leads to, and what is there, which is nil if nothing is.
// It stops at a link in /proc, such as /dev/stdout leads to, which stands for an open file and not for a name.
func followLinks(path string) (string, os.FileInfo, error) {
	const maxLinks = 40 // as in Linux
	for range maxLinks {
		dir, name := filepath.Split(path) // not cleaned, since ".." may follow a link
		dir, err := filepath.EvalSymlinks(dir + ".")
		if err != nil {
			return "", nil, err
		}
		path = filepath.Join(dir, name)
		info, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) {
			return path, nil, nil
		} else if err != nil || info.Mode()&fs.ModeSymlink == 0 || strings.HasPrefix(path, "/proc/") {
			return path, info, err
		}
		if path, err = os.Readlink(path); err != nil {
			return "", nil, err
		}
		if !filepath.IsAbs(path) {
			path = dir + "/" + path
		}
	}
	return "", nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
}

// writeInPlace is for a device, a pipe or an open file, which cannot be replaced.
func writeInPlace(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// inheritAccess opens file to those who could use the old one, and to nobody else.
func inheritAccess(file *os.File, old os.FileInfo) error {
	mode, owners := old.Mode().Perm(), old.Sys().(*syscall.Stat_t)
	_ = file.Chown(int(owners.Uid), -1) // only root may give a file away
	if file.Chown(-1, int(owners.Gid)) != nil {
		mode &^= 0o070 // the group is another one
	}
	return file.Chmod(mode)
}

package disk

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// memoryFileSystems accept a sync and keep nothing through a reboot.
var memoryFileSystems = map[uint32]string{unix.TMPFS_MAGIC: "tmpfs", unix.RAMFS_MAGIC: "ramfs"}

// CheckDurable refuses a path on a file system that is only in memory. For a path that does not
// exist yet, it checks the file system on which the path would be made.
func CheckDurable(path string) error {
	kind := memoryFileSystem(path)
	if kind == "" {
		return nil
	}
	return fmt.Errorf("%s is on %s, which is in memory, so a reboot would lose writes that were confirmed: "+
		"choose a place on a disk, or give --allow-volatile (in Go, host.Options.AllowVolatile)", path, kind)
}

// memoryFileSystem returns the name of path's file system if that is in memory, and otherwise "".
func memoryFileSystem(path string) string {
	const maxSteps = 4096 // ends a loop of links, which opening the path will report
	for range maxSteps {
		var stat unix.Statfs_t
		if unix.Statfs(path, &stat) == nil {
			return memoryFileSystems[uint32(stat.Type)]
		}
		path = nearerToExisting(filepath.Clean(path))
	}
	return ""
}

// nearerToExisting returns the target of a dangling link, or the parent of any other missing path.
func nearerToExisting(path string) string {
	target, err := os.Readlink(path)
	switch {
	case err != nil:
		return filepath.Dir(path)
	case filepath.IsAbs(target):
		return target
	}
	return filepath.Dir(path) + "/" + target
}

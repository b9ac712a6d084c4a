package disk

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// memoryFileSystems accept a sync and keep nothing through a reboot.
var memoryFileSystems = map[uint32]string{unix.TMPFS_MAGIC: "tmpfs", unix.RAMFS_MAGIC: "ramfs"}

// CheckDurable refuses a path on a file system that is only in memory. For a path that does not
// exist yet, it checks the file system on which the path would be made.
func CheckDurable(path string) error {
	// A file's name that is joined to the path is cleaned, so a path with ".." can lead to two places.
	kind := cmp.Or(memoryFileSystem(path), memoryFileSystem(filepath.Clean(path)))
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
		path = nearerToExisting(path)
	}
	return ""
}

// nearerToExisting returns the target of a dangling link, or the parent of any other missing path.
// It never cleans the path, since ".." after a link leads out of the link's target.
func nearerToExisting(path string) string {
	path = strings.TrimRight(path, "/")
	parent, _ := filepath.Split(path)
	target, err := os.Readlink(path)
	switch {
	case err != nil:
		return cmp.Or(parent, ".")
	case filepath.IsAbs(target):
		return target
	}
	return parent + target
}

package disk

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// memoryFileSystems and memoryDevices accept a sync and keep nothing through a reboot.
var (
	memoryFileSystems = map[uint32]string{unix.TMPFS_MAGIC: "tmpfs", unix.RAMFS_MAGIC: "ramfs"}
	memoryDevices     = regexp.MustCompile(`^z?ram\d+(p\d+)?$`)
)

// CheckDurable refuses a path whose files would be only in memory. For a path that does not
// exist yet, it checks the file system on which the path would be made.
func CheckDurable(path string) error {
	// A file's name that is joined to the path is cleaned, so a path with ".." can lead to two places.
	kind := cmp.Or(storage.underPath(nearestExisting(path)), storage.underPath(nearestExisting(filepath.Clean(path))))
	if kind == "" {
		return nil
	}
	return fmt.Errorf("%s is on %s, which is in memory, so a reboot would lose writes that were confirmed: "+
		"choose a place on a disk, or give --allow-volatile (in Go, host.Options.AllowVolatile)", path, kind)
}

// layers follows a path down through overlays and stacked devices. Each of its methods names the layer that is in memory, or
// returns "". A layer that the process cannot see, such as the one under a container's root, passes for a disk.
type layers struct {
	devices string // sysfs's directory of block devices, by their numbers
	mountOf func(path string) *procfs.MountInfo
	depth   int // how many more paths may be followed; another namespace's path can lead in a circle
}

var storage = layers{devices: "/sys/dev/block", mountOf: mountOf, depth: 8}

func (l layers) underPath(path string) string {
	var system unix.Statfs_t
	var file, source unix.Stat_t
	if l.depth--; l.depth < 0 || unix.Statfs(path, &system) != nil || unix.Stat(path, &file) != nil {
		return ""
	}
	if kind := memoryFileSystems[uint32(system.Type)]; kind != "" {
		return kind
	}
	device := file.Dev
	switch mount := l.mountOf(path); {
	case mount == nil:
	case mount.FSType == "overlay":
		if kind := l.underPath(mount.SuperOptions["upperdir"]); kind != "" {
			return "an overlay on " + kind
		}
	case unix.Stat(mount.Source, &source) == nil && source.Mode&unix.S_IFMT == unix.S_IFBLK: // btrfs gives its files other numbers
		device = source.Rdev
	}
	return l.underDevice(filepath.Join(l.devices, fmt.Sprint(unix.Major(device), ":", unix.Minor(device))))
}

// underDevice takes a link to a device's directory in sysfs.
func (l layers) underDevice(link string) (kind string) {
	dir, err := filepath.EvalSymlinks(link)
	if err != nil {
		return ""
	}
	if name := filepath.Base(dir); memoryDevices.MatchString(name) {
		return "/dev/" + name
	}
	if _, err := os.Stat(filepath.Join(dir, "partition")); err == nil {
		dir = filepath.Dir(dir)
	}
	if image, err := os.ReadFile(filepath.Join(dir, "loop", "backing_file")); err == nil {
		if kind := l.underPath(filepath.Dir(strings.TrimSpace(string(image)))); kind != "" { // the file itself may have been deleted
			return "a loop device on " + kind
		}
	}
	below, _ := filepath.Glob(filepath.Join(dir, "slaves", "*")) // the pattern is well formed
	for _, device := range below {
		kind = cmp.Or(kind, l.underDevice(device))
	}
	return kind
}

// mountOf returns the mount that a path is on, or nil if /proc does not say.
func mountOf(path string) *procfs.MountInfo {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	opened, err := self.FDInfo(strconv.Itoa(fd))
	if err != nil {
		return nil
	}
	mounts, _ := self.MountInfo() // there are none after a failure
	if i := slices.IndexFunc(mounts, func(m *procfs.MountInfo) bool { return strconv.Itoa(m.MountID) == opened.MntID }); i >= 0 {
		return mounts[i]
	}
	return nil
}

// nearestExisting returns a path if it exists, and otherwise the directory in which it would be made.
func nearestExisting(path string) string {
	const maxSteps = 4096 // ends a loop of links, which opening the path will report
	for range maxSteps {
		if unix.Statfs(path, new(unix.Statfs_t)) == nil {
			break
		}
		path = nearerToExisting(path)
	}
	return path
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

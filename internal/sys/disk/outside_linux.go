package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A witness is kept outside the directory that it speaks for. These are its usual places, each a
// directory that only its owner can have filled.

const serviceStateDir = "/var/lib/plimsoll-witness" // the agent's unit makes it

func memoryPlaces(uid int) []string {
	return []string{"/run/plimsoll", fmt.Sprint("/dev/shm/plimsoll-", uid)}
}

const lastingPrefix = "/var/tmp/plimsoll-"

func lastingPlace(uid int) string { return fmt.Sprint(lastingPrefix, uid) }

// MemoryDir returns a directory of this user's that no snapshot of a disk brings back, or "".
func MemoryDir() string { return firstOwned(memoryPlaces(os.Getuid())...) }

// LastingDir returns a directory of this user's that outlasts a reboot, or "".
func LastingDir() string {
	if usable(serviceStateDir) {
		return serviceStateDir
	}
	return firstOwned(lastingPlace(os.Getuid()))
}

// AllLastingDirs returns the places that LastingDir may have given to any user of this machine.
func AllLastingDirs() []string {
	dirs, _ := filepath.Glob(lastingPrefix + "[0-9]*") // the pattern is well formed
	return append(dirs, serviceStateDir)
}

// WitnessDirs returns the places for the witness of a journal in dir: the one that was chosen, or
// else the usual ones. For root those include the ones of dir's owner, so that a command under
// sudo sees what the agent saw.
func WitnessDirs(dir, chosen string) (dirs []string) {
	if chosen != "" {
		return []string{chosen}
	}
	for _, place := range []string{MemoryDir(), LastingDir()} {
		if place != "" {
			dirs = append(dirs, place)
		}
	}
	sweepOnce.Do(func() { sweepWitnesses(keptWitnesses, dirs...) })
	uid := owner(dir + "/.")
	if os.Getuid() != 0 || uid <= 0 {
		return dirs
	}
	for _, place := range append(memoryPlaces(uid), serviceStateDir, lastingPlace(uid)) {
		if owner(place) == uid {
			dirs = append(dirs, place)
		}
	}
	return dirs
}

// SeesWitnessesOf reports whether the usual WitnessDirs include those of dir's owner.
func SeesWitnessesOf(dir string) bool { return os.Getuid() == 0 || os.Getuid() == owner(dir+"/.") }

// Fleeting reports whether none of some directories is likely to outlast this process's container or boot.
// That is so of a container's own files, which are in an overlay or in memory.
func Fleeting(dirs []string) bool {
	return !slices.ContainsFunc(dirs, func(dir string) bool {
		var system unix.Statfs_t
		return unix.Statfs(dir, &system) == nil && uint32(system.Type) != unix.OVERLAYFS_SUPER_MAGIC && CheckDurable(dir) == nil
	})
}

// witnessLife is how long a witness outlasts its journal's last start or commit. It is far more than
// a cell waits for a host. A journal that is open puts its witness back.
const witnessLife = 90 * 24 * time.Hour

// keptWitnesses is how many of a directory's newest witnesses stay, whatever their age. Age alone cannot show that a
// journal has gone, since its host may be idle or the clock may be wrong.
const keptWitnesses = 1000

var sweepOnce sync.Once

// sweepWitnesses removes the witnesses of journals that have gone. It is only tidying, so it ignores failures.
func sweepWitnesses(keep int, dirs ...string) {
	for _, dir := range dirs {
		paths, _ := filepath.Glob(filepath.Join(dir, "journal-*"))
		var files []os.FileInfo
		for _, path := range paths {
			if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
				files = append(files, info)
			}
		}
		slices.SortFunc(files, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
		for _, info := range files[min(keep, len(files)):] {
			if time.Since(info.ModTime()) > witnessLife {
				_ = os.Remove(filepath.Join(dir, info.Name()))
			}
		}
	}
}

// CheckOutside refuses a witness directory that would be restored along with dir.
func CheckOutside(dir string, witnessDirs []string) error {
	dir, err := filepath.Abs(dir)
	for _, place := range witnessDirs {
		abs, _ := filepath.Abs(place) // fails only as the call above did
		if rel, _ := filepath.Rel(dir, abs); filepath.IsLocal(rel) {
			return fmt.Errorf("the witness directory %s is inside %s, and would be restored with it", place, dir)
		}
	}
	return err
}

func firstOwned(dirs ...string) string {
	for _, dir := range dirs {
		_ = os.Mkdir(dir, 0o700) // it may exist; what counts is what is there afterwards
		if usable(dir) {
			return dir
		}
	}
	return ""
}

func usable(dir string) bool { return owner(dir) == os.Getuid() && unix.Access(dir, unix.W_OK) == nil }

// owner is the user of a directory that is not a link, or -1.
func owner(dir string) int {
	info, err := os.Lstat(dir)
	if err != nil || !info.IsDir() {
		return -1
	}
	return int(info.Sys().(*syscall.Stat_t).Uid)
}

package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// OfEarlierRelease reports whether dir has a journal that only releases before 0.3 have opened, and so has no spare file.
// They may be unable to read it after Open.
func OfEarlierRelease(files disk.FS, dir string) bool {
	names, _ := files.List(dir) // Open says what is wrong
	return !slices.Contains(names, spareFile) && slices.ContainsFunc(stateFiles[:], func(name string) bool { return slices.Contains(names, name) })
}

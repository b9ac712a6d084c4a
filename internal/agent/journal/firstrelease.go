package journal

import (
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// OfFirstRelease reports whether release 0.1 can still open the journal in dir. Open ends that.
func OfFirstRelease(files disk.FS, dir string) bool {
	return slices.ContainsFunc(stateFiles[:], func(name string) bool {
		data, err := disk.ReadFile(files, filepath.Join(dir, name))
		return err == nil && decodeMeta(data, new(State)) == nil
	})
}

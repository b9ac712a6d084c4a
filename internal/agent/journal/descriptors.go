package journal

import "github.com/larchpoint/plimsoll/internal/sys/disk"

// LacksDescriptors reports whether the process has too many files open to open another.
func (j *Journal) LacksDescriptors() bool {
	_, err := j.fs.List(j.dir)
	return disk.NoDescriptor(err)
}

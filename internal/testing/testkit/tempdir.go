package testkit

import (
	"os"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Journals, replicas and databases refuse a directory in memory, and many systems keep /tmp there.
// The tests' temporary directories then go under /var/tmp.
func init() {
	if disk.CheckDurable(os.TempDir()) != nil {
		OK(os.Setenv("TMPDIR", "/var/tmp"))
	}
}

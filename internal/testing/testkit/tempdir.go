package testkit

import (
	"os"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Journals, replicas and databases refuse a directory in memory, and many systems keep /tmp there.
// The tests' temporary directories then go under /var/tmp, unless the variable lets the commands accept memory.
func init() {
	if os.Getenv("PLIMSOLL_ALLOW_VOLATILE") != "true" && disk.CheckDurable(os.TempDir()) != nil {
		OK(os.Setenv("TMPDIR", "/var/tmp"))
	}
}

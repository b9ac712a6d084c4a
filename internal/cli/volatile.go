package cli

import "github.com/larchpoint/plimsoll/internal/sys/disk"

// volatileFlags go with a command that confirms writes to a directory or a file.
type volatileFlags struct {
	// AllowVolatile saves the time of each sync. It is off because a reboot then loses writes that were confirmed. Turn
	// it on for tests and benchmarks. See journal/bugs/bug-508-data-in-memory.md.
	AllowVolatile bool `help:"Allow the data to be in memory, as on tmpfs or zram, where a reboot loses it."`
}

// checkDurable refuses a path that is in memory, unless that is allowed.
func (f *volatileFlags) checkDurable(path string) error {
	if f.AllowVolatile {
		return nil
	}
	return disk.CheckDurable(path)
}

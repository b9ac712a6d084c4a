package cgroups

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strings"
	"syscall"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fscommon"

	"github.com/larchpoint/plimsoll/host"
)

const (
	eventsFile = "cgroup.events"
	cpuFile    = "cpu.max"
	memoryFile = "memory.max"
)

// watchedFiles show every change of a sandbox but that of its counter.
var watchedFiles = []string{eventsFile, cpuFile, memoryFile}

// For reading, this mode only lets the library open a tree that is not on the kernel's file system.
func init() { cgroups.TestMode = true }

// reading is the state of one cgroup, with its descendants.
type reading struct {
	populated bool
	size      host.Size
	cpuMicros int64
}

// isRemoved reports whether an error only says that the cgroup has gone.
func isRemoved(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENODEV)
}

// read takes the limits first, so that those of a cgroup which is being removed do not pass for no limits.
// It takes the counter last, so that the reading of an empty cgroup has all of its time.
func read(dir string) (r reading, err error) {
	if r.size, err = readLimits(dir); err != nil {
		return r, err
	}
	if r.populated, err = isPopulated(dir); err != nil {
		return r, err
	}
	used, err := fscommon.GetValueByKey(dir, "cpu.stat", "usage_usec")
	r.cpuMicros = int64(used)
	return r, err
}

func isPopulated(dir string) (bool, error) {
	populated, err := fscommon.GetValueByKey(dir, eventsFile, "populated")
	return populated == 1, err
}

// hasOwnProcesses leaves out those of the cgroup's descendants.
func hasOwnProcesses(dir string) (bool, error) {
	processes, err := fscommon.GetCgroupParamString(dir, "cgroup.procs")
	return processes != "", err
}

// readLimits gives 0 for "max", and for a file that is missing because its controller is off.
func readLimits(dir string) (size host.Size, err error) {
	bytes, err := fscommon.GetCgroupParamInt(dir, memoryFile)
	if err != nil && !isRemoved(err) {
		return size, err
	}
	if bytes != math.MaxInt64 {
		size.MemoryMiB = (bytes-1)>>20 + 1
	}
	text, err := fscommon.GetCgroupParamString(dir, cpuFile)
	if isRemoved(err) || strings.HasPrefix(text, "max") {
		return size, nil
	} else if err != nil {
		return size, err
	}
	var quota, period int64
	if _, err := fmt.Sscan(text, &quota, &period); err != nil || quota <= 0 || period <= 0 {
		return size, fmt.Errorf("%s/%s has %q, which is no quota and period", dir, cpuFile, text)
	}
	size.VCPUMilli = (1000*quota + period/2) / period
	return size, nil
}

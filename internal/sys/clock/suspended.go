package clock

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// suspensions measures how long the machine has been suspended since its boot. That is the boot-time
// clock less the monotonic clock, which stands still during a suspension.
type suspensions struct {
	boot, monotonic func() time.Duration // the kernel's clocks, each of which takes a system call
	running         func() time.Duration // the monotonic clock from another origin, which takes none

	mu       sync.Mutex
	measured bool
	lead     time.Duration // the most that the boot-time clock has been ahead of running
	total    time.Duration
}

const (
	// remeasureAfter is the least growth of the lead that is worth the system calls.
	remeasureAfter = time.Millisecond
	measurements   = 4
)

var processStart = time.Now()

var suspended = suspensions{boot: readBoot, monotonic: readMonotonic, running: func() time.Duration { return time.Since(processStart) }}

// at takes a reading of the boot-time clock that has just been made. A pause of the process between two
// readings can only make a measurement too low, so the highest of several counts.
func (s *suspensions) at(boot time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.measured && boot-s.running() < s.lead+remeasureAfter {
		return s.total
	}
	for range measurements {
		boot = s.boot()
		s.total = max(s.total, boot-s.monotonic())
	}
	s.lead, s.measured = boot-s.running(), true
	return s.total
}

func readMonotonic() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &t); err != nil {
		panic("clock: the monotonic clock cannot be read: " + err.Error())
	}
	return time.Duration(t.Nano()) - removed.monotonic
}

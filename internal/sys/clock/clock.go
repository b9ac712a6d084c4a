// Package clock gives drivers the two readings that cores take as an argument.
package clock

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/event"
)

// Now is one reading of a machine's clocks.
type Now struct {
	Wall event.Time    // can be set, and so can jump either way
	Boot time.Duration // since boot, suspension included; never jumps
	// Suspended is how much of Boot the machine was suspended for. A pause of a virtual machine is not counted.
	Suspended time.Duration
}

// Clock is a machine's sense of time.
type Clock interface {
	Now() Now
	// BootID changes at each boot. Two Boot readings compare only under one BootID.
	BootID() string
}

// System is the real clock.
type System struct{}

// Now reads both clocks, as of one instant during the call.
func (System) Now() Now {
	now := system.now()
	now.Suspended = suspended.at(now.Boot)
	return now
}

var system = pairer{wall: readWall, boot: readBoot}

func readWall() time.Duration { return time.Duration(time.Now().UnixNano()) }

func readBoot() time.Duration {
	var boot unix.Timespec
	if err := unix.ClockGettime(bootClock, &boot); err != nil {
		panic("clock: the boot-time clock cannot be read: " + err.Error())
	}
	return time.Duration(boot.Nano()) - removed.boot
}

// BootID is the kernel's.
func (System) BootID() string { return bootID() }

// Sleep waits for d of real time, and reports false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

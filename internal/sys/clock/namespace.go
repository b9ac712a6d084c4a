package clock

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// Linux gives each time namespace its own boot-time and monotonic clocks, under one boot id. System takes the namespace's
// offsets out, so its readings compare with those of every other process of the boot.

// offsets is how far a namespace's clocks are ahead of the kernel's.
type offsets struct{ boot, monotonic time.Duration }

// removed is what System takes out of each reading, and kept is what it leaves in.
var removed, kept = readOffsets(), offsets{}

func readOffsets() offsets {
	text, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel without the file has no such namespaces
	return parseOffsets(string(text))
}

func parseOffsets(text string) (found offsets) {
	for line := range strings.Lines(text) {
		var name string
		var seconds, nanoseconds int64
		if _, err := fmt.Sscan(line, &name, &seconds, &nanoseconds); err != nil {
			continue
		}
		switch offset := time.Duration(seconds*1e9 + nanoseconds); name {
		case "boottime":
			found.boot = offset
		case "monotonic":
			found.monotonic = offset
		}
	}
	return found
}

// KeepNamespace makes System read the clocks of the process's own namespace. It is for a server whose container may have
// a boot id of its own, and whose files have earlier readings of those clocks. Call it before any clock is read.
func KeepNamespace() { removed, kept = offsets{}, readOffsets() }

// Lead is how far System's boot-time clock is ahead of the kernel's. It is zero without KeepNamespace.
func Lead() time.Duration { return kept.boot }

// Namespace is System with the offsets that it takes out left in.
type Namespace struct{ System }

// Lead is how far its boot-time clock is ahead of System's.
func (Namespace) Lead() time.Duration { return removed.boot }

// Now implements Clock.
func (n Namespace) Now() Now {
	now := n.System.Now()
	now.Boot, now.Suspended = now.Boot+removed.boot, max(now.Suspended+removed.boot-removed.monotonic, 0)
	return now
}

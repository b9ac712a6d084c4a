package clock

import (
	"testing"
	"time"
)

func TestBug5035TheClocksLeaveOutTheirNamespacesOffsets(t *testing.T) {
	defer func(was offsets) { removed = was }(removed)
	removed = offsets{}
	boot, monotonic := readBoot(), readMonotonic()
	removed = parseOffsets("monotonic      7200         0\nboottime      -3601 500000000\n")
	if want := (offsets{-3600500 * time.Millisecond, 2 * time.Hour}); removed != want {
		t.Fatalf("the offsets are %v", removed)
	}
	if gained := readBoot() - boot; gained < time.Hour {
		t.Errorf("the boot-time clock gained %v", gained)
	}
	if lost := monotonic - readMonotonic(); lost < time.Hour {
		t.Errorf("the monotonic clock lost %v", lost)
	}
}

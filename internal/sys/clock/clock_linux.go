package clock

import (
	"crypto/rand"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const bootClock = unix.CLOCK_BOOTTIME

// Where the id is hidden, each start counts as a new boot, which is the safe reading.
var bootID = sync.OnceValue(func() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return rand.Text()
	}
	return strings.TrimSpace(string(id))
})

package biller

import (
	"bytes"
	"math"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A large biller mostly waits for scattered memory, and in a virtual machine half of that wait is for page tables.
// Huge pages remove it. Many kernels give them only on request, and the Go runtime makes none. See journal/2300.

// hugeFrom is the live heap from which on the biller asks. A smaller one would gain little, and round its memory up.
const hugeFrom = 256 << 20

// adviseHugePages has the heap's next so many bytes get huge pages. The runtime maps its heap a little at a time, which
// would undo advice that was given ahead. So it is made to map them all, as one object that is never touched and at once freed.
// Nothing else may change the collector's settings meanwhile.
func adviseHugePages(size int64) {
	const most = 32 << 30 // the runtime keeps a thousandth of it
	size = min(size, most)
	if !hugePagesNeedAdvice() || !canMap(size) {
		return
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var room strings.Builder // make would clear it
	room.Grow(int(size))
	room.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(room.String()), size), unix.MADV_HUGEPAGE) // small pages are only slower
	debug.FreeOSMemory()
}

func hugePagesNeedAdvice() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(mode, []byte("[madvise]"))
}

// canMap reports whether the kernel would promise so much memory. Its refusal would end the runtime.
func canMap(size int64) bool {
	trial, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	return err == nil && unix.Munmap(trial) == nil
}

package poll

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never wait, so they do not tell the scheduler of themselves. It would wake its monitor thread, and give the
// processor to another thread whenever a call took over 20 µs.

func readNow(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, 0) }

func writeNow(fd int, p []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
}

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// readyNow fills events from an epoll set, and returns their number.
func readyNow(set int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 { // with no timeout it is not interrupted, so the set is not one
		panic("poll: " + errno.Error())
	}
	return int(n)
}

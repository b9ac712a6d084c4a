// Package ports gives out TCP ports to tests and simulations that share a machine.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
)

// The ports are below those that the kernel gives to clients, so none is taken while its server is down.
const lowest, count = 10000, 22000

// Reserve returns the first of n consecutive ports that are free on ip. Until this process ends, no call
// in any process returns one of them again, even while nothing listens there.
func Reserve(ip string, n int) (int, error) {
	// A child that was started meanwhile would keep a trial listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	start, run := rand.N(count), 0
	for i := range count {
		port := lowest + (start+i)%count
		if port == lowest {
			run = 0
		}
		if !claim(port) || !isFree(ip, port) {
			run = 0
		} else if run++; run == n {
			return port - n + 1, nil
		}
	}
	return 0, fmt.Errorf("%s has no %d free ports in a row", ip, n)
}

// claim binds an abstract Unix socket that is named after the port. The kernel frees that name when the process ends.
func claim(port int) bool {
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	if syscall.Bind(fd, &syscall.SockaddrUnix{Name: fmt.Sprint("@plimsoll-port-", port)}) != nil {
		_ = syscall.Close(fd)
		return false
	}
	return true
}

func isFree(ip string, port int) bool {
	l, err := net.Listen("tcp", fmt.Sprint(ip, ":", port))
	return err == nil && l.Close() == nil
}

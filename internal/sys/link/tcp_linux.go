package link

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// TCPCounts is what the kernel has sent on a connection since it was made.
type TCPCounts struct {
	Bytes uint64
	// The kernel's counts of packets wrap round. Packets includes Resent, and Resent includes Needless.
	Packets, Resent, Needless uint32
}

// Counts reads the connection's counters.
func (c *Conn) Counts() (counts TCPCounts, err error) {
	err = control(c.socket, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return err
		}
		counts = TCPCounts{Bytes: info.Bytes_sent, Packets: info.Data_segs_out, Resent: info.Total_retrans, Needless: info.Dsack_dups}
		return nil
	})
	return counts, err
}

// UseBBR asks for the congestion control that keeps its rate when packets are lost at random.
func (c *Conn) UseBBR() error {
	return control(c.socket, func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
}

// resendSteadily is for a socket that sends only small messages. TCP doubles its wait each time that a packet is lost again,
// so a second of overload can silence a connection for four. With this option the first eight waits are all about 200 ms.
// Linux ignores the option under BBR, and Reno is the one congestion control that every process may choose.
func resendSteadily(fd int) error {
	return errors.Join(
		unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1),
	)
}

// control runs do on the descriptor under a socket.
func control(socket net.Conn, do func(fd int) error) error {
	switch s := socket.(type) {
	case *tls.Conn:
		return control(s.NetConn(), do)
	case *reviewedConn:
		return control(s.Conn, do)
	case *gatedConn:
		return control(s.Conn, do)
	case syscall.Conn:
		raw, err := s.SyscallConn()
		if err != nil {
			return err
		}
		var failure error
		err = raw.Control(func(fd uintptr) { failure = do(int(fd)) })
		return errors.Join(err, failure)
	}
	return errors.ErrUnsupported
}

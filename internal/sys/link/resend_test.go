package link_test

import (
	"context"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/poll"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// tapped hands over the TCP connection under each socket that it accepts.
type tapped struct {
	net.Listener
	accepted chan<- net.Conn
}

func (l tapped) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn.(*poll.Socket).Conn
	}
	return conn, err
}

func onDescriptor(t *testing.T, conn net.Conn, do func(fd int) error) {
	t.Helper()
	var failure error
	if err := testkit.Must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { failure = do(int(fd)) }); err != nil || failure != nil {
		t.Fatal(err, failure)
	}
}

// The kernel counts both the timeouts and the doublings, so the test does not depend on when it looks.
func TestBug4280AMessageThatIsLostAgainAndAgainIsResentAtASteadyPace(t *testing.T) {
	accepted, dialled, adopted := make(chan net.Conn, 1), make(chan net.Conn, 1), make(chan *link.Conn)
	n := testkit.Must(link.New(link.Options{
		WrapListener: func(l net.Listener) net.Listener { return tapped{l, accepted} },
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			dialled <- conn
			return conn, err
		},
	}))
	addr := serveParked(t, n, func(conn *link.Conn, end func()) {
		defer end()
		if _, err := conn.RecvBytes(nil); err == nil { // the host has now acknowledged all that came before
			adopted <- conn
			<-t.Context().Done()
		}
	})
	host := testkit.Must(n.Dial(t.Context(), addr, "parked"))
	defer host.Close()
	testkit.Check(t, host.SendBytes([]byte("idle")))
	replica, replicaSocket, hostSocket := <-adopted, <-accepted, <-dialled

	onDescriptor(t, hostSocket, func(fd int) error {
		dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
	})
	testkit.Check(t, replica.SendBytes([]byte("I lead")))
	var info *unix.TCPInfo
	testkit.Eventually(t, "the message has timed out three times", func() bool {
		onDescriptor(t, replicaSocket, func(fd int) (err error) {
			info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			return err
		})
		return info.Retransmits >= 3
	})
	if info.Backoff > info.Retransmits-3 {
		t.Errorf("the wait has doubled %d times in %d timeouts", info.Backoff, info.Retransmits)
	}

	onDescriptor(t, hostSocket, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	if got := testkit.Must(host.RecvBytes(nil)); string(got) != "I lead" {
		t.Errorf("the host got %q", got)
	}
}

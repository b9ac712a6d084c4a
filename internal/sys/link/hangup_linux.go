package link

import (
	"errors"
	"net"
	"net/http"

	"golang.org/x/sys/unix"
)

// HasHungUp reports whether the client of a request under Serve has closed its connection.
// The request's context ends only some time later, when net/http has read that far.
func HasHungUp(r *http.Request) bool {
	conn, served := r.Context().Value(connKey{}).(*meteredConn)
	if !served {
		return false
	}
	asked := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err := control(conn.Conn, func(fd int) (err error) {
		asked[0].Fd = int32(fd)
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(asked, 0)
		}
		return err
	})
	return errors.Is(err, net.ErrClosed) || asked[0].Revents != 0
}

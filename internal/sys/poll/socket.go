package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// turnBytes is the most that one turn reads, so that a busy peer delays no other.
const turnBytes = 64 << 10

// ErrDrained ends the reads of a turn. It is temporary, so TLS goes on after it.
var ErrDrained error = unix.EAGAIN

// file is a descriptor that Go's poller watches.
type file interface {
	io.ReadWriteCloser
	syscall.Conn
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// Socket is an accepted connection. It is an ordinary one until Adopt. It lies under any TLS, and is safe for concurrent use.
type Socket struct {
	net.Conn // closed once the Socket has been parked, but it still knows the addresses
	poller   *Poller

	mu sync.Mutex
	// file is nil while the Socket is parked. fd is the descriptor in either case, from Adopt until Close.
	file            file
	fd              int
	adopted, closed bool
	readBy          time.Time
	// inTurn is true during a Reader's Turn, which may read allowance more bytes.
	inTurn    bool
	allowance int
	// reader and heardAt are those of a parked Socket. interrupted is true once it should no longer be parked.
	reader      Reader
	heardAt     time.Time
	interrupted bool
	output
}

// Reader reads a parked Socket.
type Reader struct {
	// Turn reads until ErrDrained, and must not wait for any peer. It returns false if it needs a goroutine.
	Turn func() bool
	// Resume is called on a new goroutine once Turn has returned false, or the Socket has been closed.
	Resume func()
	// Silence, unless it is zero, is how long the peer may send nothing before the Socket is closed.
	Silence time.Duration
}

// Adopt lets the Socket be parked. From then on a write never waits, and has no deadline: see WhenSent.
func (s *Socket) Adopt() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	raw, err := s.file.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { s.fd, s.adopted = int(fd), true })
	}
	return err
}

// Park gives r a turn, and then leaves the Socket to its Poller. If it returns false, the caller is still the Socket's reader.
func (s *Socket) Park(r Reader) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.give(r) {
		return false
	}
	// Only closing takes a descriptor out of Go's poller.
	fd, err := unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return false
	}
	_ = s.file.Close() // fd keeps the connection open
	s.file, s.fd = nil, fd
	if s.poller.add(s) != nil {
		s.reopen()
		return false
	}
	s.reader, s.heardAt = r, time.Now()
	return true
}

// give runs a turn, outside the lock, and reports whether the Socket may be parked after it.
func (s *Socket) give(r Reader) bool {
	s.inTurn, s.allowance = true, turnBytes
	s.mu.Unlock()
	drained := r.Turn()
	s.mu.Lock()
	s.inTurn = false
	return drained && !s.interrupted
}

func (s *Socket) takeTurn(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reader.Turn == nil { // it has been resumed since the round began
		return
	}
	if s.heardAt = now; s.inTurn || s.give(s.reader) {
		return
	}
	s.resume()
}

// resume hands a parked Socket to a goroutine.
func (s *Socket) resume() {
	if !s.closed {
		s.poller.remove(s)
		s.reopen()
	}
	go s.reader.Resume()
	s.reader = Reader{}
}

func (s *Socket) reopen() {
	s.file = os.NewFile(uintptr(s.fd), "socket")
	_ = s.file.SetReadDeadline(s.readBy) // if Go's poller has refused it, the next read fails
}

// Interrupt resumes the Socket if it is parked, and keeps it from being parked again.
func (s *Socket) Interrupt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.interrupt()
}

func (s *Socket) interrupt() {
	if s.interrupted = true; s.reader.Turn != nil && !s.inTurn {
		s.resume()
	}
}

func (s *Socket) closeIfSilent(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if limit := s.reader.Silence; limit > 0 && now.Sub(s.heardAt) > limit && !s.hasInput() {
		_ = s.close() // the reader learns of it
	}
}

// hasInput tells a silent peer from a pause of this process.
func (s *Socket) hasInput() bool {
	waiting, _ := unix.IoctlGetInt(s.fd, unix.SIOCINQ)
	return waiting > 0
}

func (s *Socket) Read(p []byte) (int, error) {
	s.mu.Lock()
	if f := s.file; !s.inTurn && !s.closed {
		s.mu.Unlock()
		return f.Read(p)
	}
	defer s.mu.Unlock()
	if s.closed {
		return 0, net.ErrClosed
	} else if s.allowance <= 0 || len(p) == 0 {
		return 0, ErrDrained
	}
	n, err := readNow(s.fd, p)
	if s.allowance -= n; n < len(p) { // which saves asking again
		s.allowance = 0
	}
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// Close ends the connection. Bytes that the kernel has not taken are lost.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.close()
}

func (s *Socket) close() (err error) {
	if s.closed {
		return net.ErrClosed
	}
	if s.closed = true; s.file != nil {
		err = s.file.Close()
	} else {
		s.poller.remove(s)
		err = unix.Close(s.fd)
	}
	s.interrupt()
	s.endOutput()
	return err
}

// CloseWrite is that of the accepted connection.
func (s *Socket) CloseWrite() error { return s.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetReadDeadline limits the reads of a goroutine.
func (s *Socket) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.readBy = t; s.file == nil {
		return nil
	}
	return s.file.SetReadDeadline(t)
}

// SetWriteDeadline limits the writes before Adopt.
func (s *Socket) SetWriteDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.adopted {
		return nil
	}
	return s.file.SetWriteDeadline(t)
}

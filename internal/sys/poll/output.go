package poll

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel nearly always takes a whole write. If not, it is offered the rest again after a pause that grows while it takes none.
const (
	shortestRetry, longestRetry = time.Millisecond, 250 * time.Millisecond
	// StuckAfter is how long a peer may take none of the rest before its Socket is closed.
	StuckAfter = 30 * time.Second
)

// output is what an adopted Socket has yet to give the kernel.
type output struct {
	unsent []byte
	// movedAt is when the kernel last took some of unsent, or when that began.
	movedAt time.Time
	waiters []func()
}

func (s *Socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if !s.adopted {
		s.mu.Unlock()
		return s.Conn.Write(p)
	}
	defer s.mu.Unlock()
	switch {
	case s.closed:
		return 0, net.ErrClosed
	case len(s.unsent) > 0:
		s.unsent = append(s.unsent, p...)
		return len(p), nil
	}
	n, err := writeNow(s.fd, p)
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		return 0, err
	}
	if n < len(p) {
		s.unsent, s.movedAt = append(s.unsent, p[n:]...), time.Now()
		time.AfterFunc(shortestRetry, s.retry)
	}
	return len(p), nil
}

func (s *Socket) retry() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return
	}
	n, err := writeNow(s.fd, s.unsent)
	if s.unsent = s.unsent[n:]; n > 0 {
		s.movedAt = time.Now()
	}
	switch still := time.Since(s.movedAt); {
	case len(s.unsent) == 0:
		s.endOutput()
	case err != nil && !errors.Is(err, unix.EAGAIN), still > StuckAfter:
		_ = s.close() // the reader learns of it
	default:
		time.AfterFunc(min(max(still, shortestRetry), longestRetry), s.retry)
	}
}

func (s *Socket) endOutput() {
	for _, f := range s.waiters {
		go f()
	}
	s.output = output{}
}

// WhenSent returns false if the kernel has all that was written, or the Socket is closed. Otherwise it
// has f called once that is so. A writer keeps its memory within bounds by writing no more until then.
func (s *Socket) WhenSent(f func()) (later bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if later = len(s.unsent) > 0; later {
		s.waiters = append(s.waiters, f)
	}
	return later
}

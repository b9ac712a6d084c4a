package export

import (
	"io"
	"time"
)

// Relay writes one buffer while its caller fills another. Writing to a pipe or a socket takes about
// as long as encoding. The zero value is ready for Reset.
type Relay struct {
	out     io.Writer
	spare   []byte
	writing chan error // nil if no write is under way
	err     error
}

// Pass starts writing buf, and returns an empty buffer. After a failure it writes nothing more.
func (r *Relay) Pass(buf []byte) (empty []byte, err error) {
	if r.wait() != nil {
		return buf[:0], r.err
	}
	writing := make(chan error, 1)
	go func() {
		_, err := r.out.Write(buf)
		writing <- err
	}()
	empty, r.spare, r.writing = r.spare[:0], buf, writing
	return empty, nil
}

// Finish writes buf and returns once all has been written.
func (r *Relay) Finish(buf []byte) error {
	if r.wait() == nil && len(buf) > 0 {
		_, r.err = r.out.Write(buf)
	}
	return r.err
}

// Await waits at most so long for the write under way, and reports whether there is none.
func (r *Relay) Await(limit time.Duration) bool {
	if r.writing != nil {
		select {
		case r.err = <-r.writing:
			r.writing = nil
		case <-time.After(limit):
		}
	}
	return r.writing == nil
}

// Reset starts on another writer. Any earlier one must have had Finish.
func (r *Relay) Reset(out io.Writer) { r.out, r.err = out, nil }

func (r *Relay) wait() error {
	if r.writing != nil {
		r.err, r.writing = <-r.writing, nil
	}
	return r.err
}

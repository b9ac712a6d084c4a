package decode

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

var (
	newline         = []byte{'\n'}
	errTextTooLarge = fmt.Errorf("event is %w: its JSON is over %d bytes", event.ErrTooLarge, MaxEventTextBytes)
)

// source counts lines, removes a byte-order mark, and stops one token from filling memory.
type source struct {
	r           io.Reader
	read, limit int64
	newlines    int
	failure     error // of r, as opposed to bad JSON
}

func (s *source) Read(p []byte) (n int, err error) {
	if s.read >= s.limit {
		return 0, errTextTooLarge
	}
	p = p[:min(int64(len(p)), s.limit-s.read)]
	if s.read == 0 {
		n, err = s.readStart(p)
	} else {
		n, err = s.r.Read(p)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		s.failure = err
	}
	s.read += int64(n)
	s.newlines += bytes.Count(p[:n], newline)
	return n, err
}

func (s *source) readStart(p []byte) (n int, err error) {
	const mark = "\uFEFF"
	for n < len(mark) && err == nil {
		var more int
		more, err = s.r.Read(p[n:])
		n += more
	}
	switch start := p[:n]; {
	case bytes.HasPrefix(start, []byte(mark)):
		copy(start, "   ")
	case bytes.HasPrefix(start, []byte{0xFF, 0xFE}), bytes.HasPrefix(start, []byte{0xFE, 0xFF}):
		return 0, cell.Errorf(cell.Invalid, "the input is UTF-16: save it as UTF-8")
	}
	return n, err
}

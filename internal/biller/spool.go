package biller

import (
	"errors"
	"fmt"
	"sync"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// spool is a scratch file for bytes that are each taken back once. The file goes when all have
// been. It is safe for concurrent use.
type spool struct {
	mu      sync.Mutex
	file    billing.Scratch // nil while nothing waits
	end     int
	waiting int // extents
	closed  bool
}

// extent is where some bytes are in a spool.
type extent struct {
	offset, length int
	sum            uint32
}

func (s *spool) size() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end
}

var errSpoolClosed = spoolError(errors.New("the writer has stopped"))

func spoolError(err error) error {
	return fmt.Errorf("scratch file for the state that waits for the database: %w", err)
}

func (s *spool) add(create func() (billing.Scratch, error), data []byte) (at extent, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return at, errSpoolClosed
	}
	if s.file == nil {
		if s.file, err = create(); err != nil {
			return at, spoolError(err)
		}
	}
	if _, err := s.file.WriteAt(data, int64(s.end)); err != nil {
		return at, spoolError(err)
	}
	at = extent{s.end, len(data), crc.Of(data)}
	s.end += len(data)
	s.waiting++
	return at, nil
}

// read returns some bytes, and leaves them in the spool.
func (s *spool) read(at extent) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		return nil, errSpoolClosed
	}
	data := make([]byte, at.length)
	if n, err := s.file.ReadAt(data, int64(at.offset)); n < len(data) {
		return nil, spoolError(err)
	}
	if crc.Of(data) != at.sum {
		return nil, spoolError(errors.New("its checksum is wrong"))
	}
	return data, nil
}

// release lets go of so many extents.
func (s *spool) release(extents int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting -= extents; s.waiting == 0 {
		s.drop()
	}
}

func (s *spool) take(at extent) ([]byte, error) {
	defer s.release(1)
	return s.read(at)
}

func (s *spool) drop() {
	if s.file != nil {
		_ = s.file.Close() // nothing in it matters any more
	}
	s.file, s.end = nil, 0
}

func (s *spool) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.drop()
}

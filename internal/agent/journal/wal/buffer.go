package wal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/reuse"
)

// Buffer is working memory for events. Buffers are pooled, so that an idle log holds none.
type Buffer struct {
	// Builder collects the events of one record or batch.
	event.Builder
	// Decoded is room for the events of one block, which the buffer's user may overwrite at any time.
	Decoded event.Columns
	data    []byte
}

var buffers reuse.Pool[Buffer]

// GetBuffer returns an empty buffer.
func GetBuffer() *Buffer { return buffers.Get() }

// Release gives the buffer back to the pool.
func (s *Buffer) Release() {
	s.Reset()
	buffers.Put(s)
}

// Full reports whether the builder must be emptied before it takes another event.
func (s *Buffer) Full() bool {
	return s.Len() == event.MaxColumnEvents || s.Bytes() >= block.FullBytes
}

// merge adds the decoded events to the builder, unless that would overfill it. An empty builder
// takes any block.
func (s *Buffer) merge() bool {
	had := s.Len()
	if had > 0 && (s.Full() || had+s.Decoded.Len() > event.MaxColumnEvents) {
		return false
	}
	shapes := len(s.Shapes)
	s.AddColumns(&s.Decoded)
	if had == 0 || s.Bytes() < block.FullBytes+event.MaxBytes {
		return true
	}
	s.Truncate(had)
	s.Shapes = s.Shapes[:shapes] // the builder is only encoded and reset from here on
	return false
}

// Encode returns the builder's events as a record that begins at first and has the given flags.
// The result uses the buffer's memory until the next call; see Encoded.Clone.
func (s *Buffer) Encode(first event.Seq, flags Flags) Encoded {
	e := encodeRecord(s.data[:0], first, &s.Columns, Origin{Flags: flags})
	e.Flags |= flags
	s.data = e.data
	return e
}

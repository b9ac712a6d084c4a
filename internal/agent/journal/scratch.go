package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/reuse"
)

// scratch is working memory. It is pooled so that an idle journal holds none.
type scratch struct {
	event.Builder
	decoded  event.Columns
	queries  []retryid.Query
	attempts []attempt
	values   []event.Value
	data     []byte
}

var scratches reuse.Pool[scratch]

func getScratch() *scratch { return scratches.Get() }

func (s *scratch) release() {
	s.Reset()
	scratches.Put(s)
}

// full reports whether the builder must be closed before it takes another event.
func (s *scratch) full() bool {
	return s.Len() == event.MaxColumnEvents || s.Bytes() >= block.FullBytes
}

// merge adds the decoded events to the builder, unless that would overfill it. An empty builder
// takes any block.
func (s *scratch) merge() bool {
	had := s.Len()
	if had > 0 && (s.full() || had+s.decoded.Len() > event.MaxColumnEvents) {
		return false
	}
	shapes := len(s.Shapes)
	s.AddColumns(&s.decoded)
	if had == 0 || s.Bytes() < block.FullBytes+event.MaxBytes {
		return true
	}
	s.Truncate(had)
	s.Shapes = s.Shapes[:shapes] // the builder is only encoded and reset from here on
	return false
}

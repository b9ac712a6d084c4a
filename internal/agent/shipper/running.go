package shipper

import (
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// census is the leader's question about the running sandboxes, and the last that was answered.
type census struct{ asked, answered int64 }

// answerCensus returns the answer that is owed, or nil.
func (s *Shipper) answerCensus(now clock.Now) *wire.Running {
	if s.census.asked == s.census.answered {
		return nil
	}
	s.census.answered = s.census.asked
	count, names := s.own.Unfinished(now, 60, 30)
	return &wire.Running{Question: s.census.asked, Count: uint32(count), Names: names}
}

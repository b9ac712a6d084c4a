package shipper

import (
	"fmt"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// maxNamed is how many running sandboxes an answer names.
const maxNamed = 10

// census is the leader's question about the running sandboxes, and the last that was answered.
type census struct{ asked, answered int64 }

// answerCensus returns the answer that is owed, or nil.
func (s *Shipper) answerCensus(now clock.Now) *wire.Running {
	if s.census.asked == s.census.answered {
		return nil
	}
	s.census.answered = s.census.asked
	covered := s.own.Unfinished(now)
	answer := &wire.Running{Question: s.census.asked, Count: uint32(len(covered))}
	for _, sandbox := range covered[:min(len(covered), maxNamed)] {
		answer.Names = append(answer.Names, fmt.Sprintf("%.60q of %.30q", sandbox.Sandbox, sandbox.Tenant))
	}
	return answer
}

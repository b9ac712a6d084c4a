package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
)

// NextCompaction returns the job that merges the small records of one closed segment, none of
// whose events is at or before seq, or nil if there is none to do.
func (j *Journal) NextCompaction(seq event.Seq) *Job {
	if j.failed != nil {
		return nil
	}
	s, mixed := j.log.ToCompact(seq)
	if s == nil {
		return nil
	}
	if mixed {
		j.secureDating(history.PlaceAt(s, s.End().Seq))
	}
	c := j.log.BeginCompaction(s)
	return &Job{run: c.Run, finish: func(err error) error {
		shipping := j.history.Landed(s) || j.verified.Seq > s.Start().Seq
		return c.Finish(err, shipping)
	}}
}

package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// KeepOwed takes the store's word on which events of earlier epochs it waits for.
func (j *Journal) KeepOwed(events map[event.Epoch]runs.Ranges) { j.log.KeepOwed(events) }

// FirstRefused is the first of some events that the device refuses to give, or zero. Unlike other damage, that can pass.
func (j *Journal) FirstRefused(events runs.Ranges) (event.Seq, error) {
	return j.log.FirstRefused(events.Without(j.state.Enrolment.Disputed))
}

// CanReadAny reports whether any of some events can be read, or trying gives an error. It reads no others.
func (j *Journal) CanReadAny(events runs.Ranges) bool {
	return j.log.CanReadAny(events.Without(j.state.Enrolment.Disputed))
}

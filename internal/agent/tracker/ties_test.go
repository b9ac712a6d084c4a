package tracker

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// Changes go ahead of queued renews. Events of one time are billed in the order in which they were saved.
func TestARenewIsNotSavedBehindAChangeOfItsOwnTime(t *testing.T) {
	for step, want := range map[Step]string{Resize: "renew heard", Hibernate: "hibernate heard"} {
		s := newScript(t, journal.Running{})
		s.give(Start, 100)
		s.appendOne(false)
		s.answer(105, true)
		s.appendOne(false)
		s.answer(110, true)
		s.give(step, 110)
		s.wantSaved(want, false)
	}
}

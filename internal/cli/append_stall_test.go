package cli

import (
	"encoding/gob"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/cli/attempt"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

type stalledDisk struct{}

func (stalledDisk) Write(p []byte) (int, error) {
	time.Sleep(time.Minute)
	return len(p), nil
}

func TestBug660AStalledDiskDoesNotMakeARepeatPassForANewStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlier := new(attempt.Attempt)
		earlier.Sent.Events = 100
		l := &appendLoad{cmd: new(appendCmd)}
		l.attempt, l.ahead, l.heldParts = new(attempt.Attempt), []*attempt.Attempt{earlier}, gob.NewEncoder(stalledDisk{})
		parts := 0
		_, err := l.holdPossibleRepeat(t.Context(), func(timeout <-chan time.Time) (appendPart, bool) {
			select {
			case <-time.After(time.Millisecond):
				parts++
				return appendPart{Body: []byte(renewLine)}, true
			case <-timeout:
				return appendPart{}, true
			}
		})
		testkit.Check(t, err)
		if parts != 100 {
			t.Errorf("it gave up comparing after %d of 100 events, and would save those again", parts)
		}
	})
}

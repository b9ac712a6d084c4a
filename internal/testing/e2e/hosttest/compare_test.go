package hosttest

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The copy has not seen the events that it shares land, and the epoch's checksum has since moved on.
// The watermark waits for a copy only once that has an epoch, so it may pass the copy's events first.
func TestP1ACopyComparesWhatItSharesWithTheLog(t *testing.T) {
	for name, late := range map[string]bool{"at once": false, "after the watermark has passed its events": true} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t)
			h := l.newHost("h")
			h.goAway(200)
			twin := h.copy()
			l.waitPast(h.up(l.store).save(10))
			if late {
				twin.up(l.nowhere).save(10)
				l.waitPast(max(l.history.latest(), event.TimeOf(time.Now())))
				twin.end(syscall.SIGTERM)
			}
			twin.up(l.store).save(10)
			l.wantStates("h", "live, live")
			l.finish()
			twin.end(syscall.SIGTERM)
			if !strings.Contains(twin.output.String(), "must be compared") {
				t.Fatalf("it made no comparison:\n%s", twin.output.String())
			}
		})
	}
}

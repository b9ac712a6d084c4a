package hosttest

import (
	"strings"
	"syscall"
	"testing"
)

// The copy has not seen the events that it shares land, and the epoch's checksum has since moved on.
func TestP1ACopyComparesWhatItSharesWithTheLog(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.goAway(200)
	twin := h.copy()
	l.waitPast(h.up(l.store).save(10))
	twin.up(l.store).save(10)
	l.finish()
	twin.end(syscall.SIGTERM)
	if !strings.Contains(twin.output.String(), "must be compared") {
		t.Fatalf("it made no comparison:\n%s", twin.output.String())
	}
}

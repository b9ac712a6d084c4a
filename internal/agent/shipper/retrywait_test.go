package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAHostThatHasJustStartedIsNotBlamedOnItsLink(t *testing.T) {
	w, m := newWorld(t, 1)
	holderAfter := func(d time.Duration) cell.Holder {
		w.run(d)
		return testkit.Must(w.store.core.Watermark(w.store.clock())).HeldBy[0]
	}
	m.goAway()
	w.run(10 * time.Second)
	m.retryWait, m.cut = journal.RetryWait, false
	m.reboot()
	if waiting := holderAfter(journal.RetryWait / 2); waiting.Cause != cell.CauseAwaitsRetries {
		t.Errorf("while it waits for retries, it is %+v", waiting)
	}
	if later := holderAfter(journal.RetryWait); later.Reason != cell.Healthy {
		t.Errorf("after its wait, it is %+v", later)
	}
}

package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestATrackerBillsWhatRanThroughARecorderThatHasOnlyAppendAndRunning(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		for _, plot := range []func(*world){(*world).outlivedJournals, (*world).slowBootHearsLate} {
			runWorld(t, seed, nil, func(w *world) {
				w.wrapped = true
				w.startWith(3 * time.Second)
				plot(w)
			})
		}
	}
}

func TestALookupGetsThroughWhatWrapsAJournal(t *testing.T) {
	j := testkit.Must(Open(Options{Host: "h", Dir: t.TempDir(), WitnessDir: t.TempDir(), Replicas: []string{testkit.FreeAddr("127.0.0.1")}}))
	defer j.Close()
	r := recovererOf(struct{ Recorder }{j})
	if r == nil {
		t.Fatal("it has no lookup")
	}
	asked := event.Event{ID: "a", Type: event.Reap, Tenant: "t", Sandbox: "sb", Time: event.TimeOf(time.Now())}
	if _, err := r.Lookup(t.Context(), []event.Event{asked}); cell.CodeOf(err) != cell.NotEnrolled {
		t.Errorf("it gives %v, which is not the journal's answer", err)
	}
}

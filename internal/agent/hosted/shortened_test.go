package hosted

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// shortened stands for a journal that has forgotten the ids before some time, for want of room.
type shortened struct {
	*memjournal.Journal
	before *atomic.Int64
}

func (j shortened) Append(ctx context.Context, events []event.Event) ([]journal.Saved, error) {
	if slices.ContainsFunc(events, func(e event.Event) bool { return e.ID != "" && int64(e.Time) < j.before.Load() }) {
		return nil, cell.Errorf(cell.Invalid, "the time is from before the ids that are remembered")
	}
	return j.Journal.Append(ctx, events)
}

// A history waits in a full journal, which then makes room by forgetting ids. Its take may or may not have been saved before.
func TestBug4241ATakeWhoseIDIsForgottenEarlyIsRestatedAtItsOwnTime(t *testing.T) {
	for _, savedBefore := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			first := newService(t, func() error { return nil })
			j := shortened{first.Journal.(*memjournal.Journal), new(atomic.Int64)}
			history := []tracker.Change{happen(0, tracker.Start, 1)}
			if savedBefore {
				testkit.Must(first.Start(t.Context(), startWith("a", history)))
			}
			first.Close()
			options := first.Options
			options.Journal = j
			s := New(options)
			defer s.Close()

			time.Sleep(10 * time.Minute)
			j.Fail(cell.Errorf(cell.JournalFull, "full"))
			if _, err := s.Start(t.Context(), startWith("a", history)); err == nil {
				t.Fatal("a full journal has taken the history")
			}
			j.before.Store(int64(event.TimeOf(time.Now())))
			j.Fail(nil)
			time.Sleep(time.Minute)
			testkit.Must(s.Start(t.Context(), startWith("a", history)))
			earliest := event.MaxTime
			for _, e := range j.Events() {
				earliest = min(earliest, e.Time)
			}
			if began := event.TimeOf(history[0].At); earliest != began {
				t.Errorf("the sandbox began at %v, and its earliest event is of %v", began, earliest)
			}
		})
	}
}

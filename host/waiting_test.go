package host_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// failUntil makes the journal fail from now until a second.
func (b *bench) failUntil(second int) {
	b.journal.Fail(cell.Errorf(cell.JournalFull, "full"))
	go func() {
		b.until(second)
		b.journal.Fail(nil)
	}()
}

func TestATrackerBillsARunWhoseEndHasNoTime(t *testing.T) {
	runScripts(t, map[string]func(*bench) (want string){
		"a death while the history waits for the journal": func(b *bench) string {
			b.stopAt(1)
			b.until(5)
			b.failUntil(100)
			time.AfterFunc(55*time.Second, func() { b.dead.Store(true) })
			b.track(0, b.change(host.Start, 0, 1))
			b.until(101)
			return "0-55 x1"
		},
		"the same, at the end of a long history": func(b *bench) string {
			b.stopAt(1)
			b.until(5)
			b.failUntil(100)
			var history []host.Change
			for i := range 1500 {
				history = append(history, b.meter(2, "egress", 1))
				history[i].Sandbox = fmt.Sprint("earlier", i)
			}
			alive := func(host.Name) bool { return time.Since(b.zero) < time.Minute }
			options := host.TrackOptions{History: append(history, b.change(host.Start, 0, 1)), Alive: alive, Log: slog.New(slog.DiscardHandler)}
			b.tracker = testkit.Must(host.Track(b.Context(), b.journal, onlySandbox, options))
			b.until(101)
			return "0-55 x1"
		},
		"a name that is started again while the daemon is down": func(b *bench) string {
			b.stopAt(15)
			b.until(100)
			b.track(0, b.change(host.Start, 90, 2))
			b.until(101)
			return "0-10 x1, 90-101 x2"
		},
	})
}

// countingJournal notes the longest queue that its tracker has at any append.
type countingJournal struct {
	*memjournal.Journal
	tracker *tracker.Tracker
	longest int
}

func (j *countingJournal) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	time.Sleep(time.Millisecond) // in a bubble, this lets the tracker queue all that it will
	j.longest = max(j.longest, j.tracker.Status().Queued)
	return j.Journal.Append(ctx, events)
}

// The work for each change grows with the number of its sandbox's changes in the queue.
func TestBug2225OneSandboxsLongHistoryIsQueuedInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := make([]host.Change, 4*tracker.MaxBatch)
		for i := range history {
			history[i] = host.Change{Name: sandbox, Step: host.Resize, At: time.Now(), Size: host.Size{VCPUMilli: int64(i + 1)}}
			time.Sleep(time.Millisecond)
		}
		history[0].Step = host.Start
		journal := &countingJournal{Journal: memjournal.New()}
		journal.tracker = testkit.Must(tracker.New(t.Context(), journal, tracker.Options{Paced: true}))
		testkit.Check(t, errors.Join(journal.tracker.AddHistory(t.Context(), history), journal.tracker.Vouch(onlySandbox), journal.tracker.Start(t.Context(), true), journal.tracker.Close(t.Context())))
		if list := journal.Running().Sandboxes; journal.longest > 2*tracker.MaxBatch || len(list) != 1 || list[0].VCPUMilli != int64(len(history)) {
			t.Errorf("%d changes were queued at once, and the journal lists %+v", journal.longest, list)
		}
	})
}

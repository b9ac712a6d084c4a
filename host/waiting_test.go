package host_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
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
			b.tracker = testkit.Must(host.Track(b.Context(), b.journal, options))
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

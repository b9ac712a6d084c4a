package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// slowBootHearsLate has a sandbox change after its journal has stopped. The next boot is slow and cut off, and its
// tracker has renewed the sandbox by the time that it hears of that.
func (w *world) slowBootHearsLate() {
	w.quiet, w.trusting = true, true
	l := w.lives[0]
	w.change(l, false)
	w.pass(2 * time.Second)
	w.journal.NoteAlive(w.clocks())
	testkit.Check(w.t, w.journal.Close())
	down := w.now
	w.now = w.now.Add(11 * time.Second)
	w.change(l, false)
	unheard := l.unsent
	l.history, l.unsent = l.history[:len(l.history)-len(unheard)], nil
	l.outlive(down, w.now)
	w.now, w.cutOff, w.wrong = w.now.Add(time.Minute), true, -time.Hour
	w.booted = w.now.Add(-bootTime)
	l.restore(w.now)
	w.open()
	w.advance(0)
	w.startDaemon()
	w.pass(4*time.Second + w.upTo(5*time.Second))
	for _, c := range unheard {
		l.history = append(l.history, c)
		w.record(c)
	}
	w.pass(3 * time.Second)
	w.cutOff, w.wrong = false, 0
	w.pass(2 * time.Second)
	w.quiet, w.trusting = false, false
}

func TestATrackerRepairsWhatOvertookALateChangeAfterASlowBoot(t *testing.T) {
	runSeeds(t, (*world).slowBootHearsLate)
}

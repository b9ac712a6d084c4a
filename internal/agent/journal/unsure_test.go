package journal

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

func TestP9ATimeFromAClockThatTheJournalHasForgottenIsMarked(t *testing.T) {
	for name, forget := range map[string]func(*away){
		"damaged": func(a *away) {
			a.disk.Crash()
			for _, file := range []string{spellsFile, spareFile} {
				a.must(disk.Replace(a.disk, filepath.Join(a.options.Dir, file), []byte("damaged")))
			}
			a.reopen()
		},
		"displaced": func(a *away) {
			for i := range maxWalls {
				a.now.Wall = a.truth.Add(time.Duration(1-i%2) * 1000 * time.Hour)
				a.wait(time.Second)
				a.NoteAlive(a.now)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTracked(t, 1)
			a.now.Wall = a.truth.Add(-time.Hour)
			a.wait(time.Second)
			a.NoteAlive(a.now)
			late := dated(about(event.Claim, "sb"), a.now.Wall)
			a.now.Wall = a.truth
			a.NoteAlive(a.now)
			forget(a)
			a.must(a.settle())
			a.save(late)
			if events, _ := a.shipped(0); !events[0].Guessed {
				t.Errorf("the event ships as %+v", events[0])
			}
			a.wait(time.Hour)
			a.save(dated(about(event.Renew, "sb"), a.truth.Add(-time.Minute)))
			if events, _ := a.shipped(1); name == "damaged" && events[0].Guessed {
				t.Error("a time from long after the damage is marked")
			}
		})
	}
}

// A recovered cell is sent an earlier epoch's events again, from a view of that epoch.
func TestP9AnEventKeepsItsMarkWhenAnEarlierEpochIsSentAgain(t *testing.T) {
	a := newTracked(t, 1)
	a.reboot(-time.Hour)
	a.save(dated(about(event.Renew, "sb"), a.now.Wall.Add(-time.Minute)))
	a.must(a.settle())
	a.wantLastMarked()
	first, err := a.Read(0, 1)
	a.must(err)

	a.must(a.Prepare(new(Enrolment)))
	a.must(a.Begin(7, 2, a.truth, a.now))
	again, err := a.ViewOf(1).Read(0, 1)
	a.must(err)
	if !bytes.Equal(first.Block, again.Block) {
		t.Error("the event is sent again without its mark")
	}
}

// A slow clock is set right. A time from a right clock elsewhere lies just within the skew of the slow clock's last
// reading, and of the present. Correcting that time puts the event nearly a skew after its own append.
func TestP9ATimeThatIsCorrectedToAfterItsAppendIsMarked(t *testing.T) {
	a := newTracked(t, 1)
	a.wait(time.Hour)
	a.now.Wall = a.truth.Add(-9 * time.Second)
	for range 60 {
		a.wait(time.Second)
		a.NoteAlive(a.now)
	}
	a.now.Wall = a.truth
	a.NoteAlive(a.now)
	a.must(a.settle())
	happened := a.truth.Add(-4800 * time.Millisecond)
	a.save(dated(about(event.Claim, "sb"), happened))
	events, _ := a.shipped(0)
	if off := billedAt(&events[0]).Sub(happened); off != 0 && !events[0].Guessed {
		t.Errorf("the event is billed %v after it happened, with no mark", off)
	}
}

// An unchecked clock is right when a caller reads it, and the machine is then paused with both of its clocks. The
// journal cannot tell that from a clock that was slow all along, unless the clock showed a time that had already passed.
func TestP9ATimeThatMayBeFromBeforeAPauseIsMarked(t *testing.T) {
	for name, c := range map[string]struct {
		slow, pause time.Duration
		marked      bool
	}{
		"paused":       {pause: 9 * time.Second, marked: true},
		"plainly slow": {slow: 10 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTracked(t, 1)
			a.wait(time.Hour) // so that the last boot's clock cannot have given the time
			a.reboot(-c.slow)
			a.save(dated(about(event.Claim, "sb"), a.now.Wall))
			a.truth = a.truth.Add(c.pause)
			a.now.Wall = a.truth
			a.must(a.settle())
			if events, _ := a.shipped(0); events[0].Guessed != c.marked {
				t.Errorf("the event ships as %+v", events[0])
			}
		})
	}
}

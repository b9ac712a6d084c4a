package shipper

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// saveAt saves an event with an id and its caller's time.
func (m *machine) saveAt(t event.Time) string {
	m.t.Helper()
	names := m.stamp(1, func(e *event.Event) { e.ID, e.Time = e.Sandbox, t })()
	if len(names) == 0 {
		m.t.Fatalf("an event at %v is refused", t)
	}
	return names[0]
}

// The wall clock steps after an image is taken, and the original lands an event by it. The daemon reads that clock once more,
// and sends the event to the journal that takes over, whose clock is right.
func TestP9AJournalCorrectsATimeFromAClockThatOnlyAnotherSaw(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, -time.Minute, time.Hour} {
		for _, how := range []string{"cut off", "connected", "restarted", "replaced"} {
			t.Run(fmt.Sprint(wrong, " ", how), func(t *testing.T) {
				w, m := newWorld(t, 1)
				w.elapsed += 2 * time.Hour
				w.run(time.Second)
				image := m.fs.Copy()
				m.skew = wrong
				w.run(time.Second)
				m.saveAt(m.now().Wall)
				w.run(2 * time.Second)
				m.goAway()
				w.elapsed += 10 * time.Second
				read, happened := m.now().Wall, w.store.now()
				w.elapsed += 20 * time.Second
				if w.copies = nil; how == "replaced" {
					image = memdisk.New(2)
				}
				other := w.add(image)
				other.boots = 10
				other.reboot()
				if how != "cut off" {
					w.run(5 * time.Second)
				}
				if how == "restarted" {
					other.fs.Kill()
					other.open()
					w.run(time.Second)
				}
				// These are true times: from the present, from after the original's last event, and from before its clock's readings.
				want := map[string]event.Time{other.saveAt(read): happened}
				for _, at := range []event.Time{w.store.now(), happened, happened.Add(-90 * time.Minute)} {
					want[other.saveAt(at)] = at
				}
				w.run(10 * time.Second)
				w.wantAllLanded()
				for name, at := range want {
					if off := w.billedAt(name).Sub(at); off.Abs() > time.Second {
						t.Errorf("%s is billed %v from its true time", name, off)
					}
				}
			})
		}
	}
}

// The original lands no caller's time from its wrong clock, and only such an event shows the clock to another journal.
// The daemon gives the other journal a time with no uptime and no id.
func TestP9AJournalMarksABareTimeFromAClockThatOnlyAnotherSaw(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, -time.Minute, time.Hour} {
		for _, how := range []string{"connected", "cut off", "cut off and restarted", "replaced"} {
			t.Run(fmt.Sprint(wrong, " ", how), func(t *testing.T) {
				w, m := newTrackedWorld(t, 1)
				w.elapsed += 2 * time.Hour
				w.run(time.Second)
				image := m.fs.Copy()
				m.skew = wrong
				w.run(time.Second)
				m.save(1)
				read, happened := m.now().Wall, w.store.now()
				w.run(2 * time.Second)
				m.goAway()
				if w.copies = nil; how == "replaced" {
					image = memdisk.New(2)
				}
				other := w.add(image)
				other.boots = 10
				other.reboot()
				if how == "connected" || how == "replaced" {
					w.run(5 * time.Second)
				}
				name := other.stamp(1, func(e *event.Event) { e.Time = read })()[0]
				if how == "cut off and restarted" {
					other.fs.Kill()
					other.open()
				}
				prompt := other.stamp(1, func(e *event.Event) { e.Type, e.ID, e.Time = event.Claim, e.Sandbox, other.now().Wall })()[0]
				w.run(10 * time.Second)
				w.wantAllLanded()
				w.wantTrueOrGuessed(name, happened)
				if w.store.landed[prompt].Guessed {
					t.Error("a reading of the right clock is marked")
				}
			})
		}
	}
}

// The original saves a true time while cut off, and is down an hour later, when a copy's slow clock shows that time again.
func TestP9AnotherJournalsSlowClockMovesNoEventFromBeforeIt(t *testing.T) {
	t.Run("checked", func(t *testing.T) { savesBeforeAnothersSlowClock(t, false) })
	t.Run("unchecked", func(t *testing.T) { savesBeforeAnothersSlowClock(t, true) })
}

func savesBeforeAnothersSlowClock(t *testing.T, rebooted bool) {
	w, m := newWorld(t, 1)
	image := m.fs.Copy()
	m.goAway()
	if w.elapsed += time.Minute; rebooted {
		m.reboot()
	}
	happened := w.store.now()
	name := m.saveAt(happened)
	w.elapsed += time.Hour - 10*time.Second
	w.copies = nil
	other := w.add(image)
	other.boots, other.skew = 10, -time.Hour
	other.reboot()
	w.run(5 * time.Second)
	other.saveAt(other.now().Wall)
	w.run(20 * time.Second)
	w.copies, m.cut = append(w.copies, m), false
	m.reboot()
	w.run(10 * time.Second)
	w.wantAllLanded()
	if off := w.billedAt(name).Sub(happened); off != 0 {
		t.Errorf("it is billed %v from its true time", off)
	}
}

// The clock was corrected, and the original went on for ten minutes. It would itself take such a time for true by then.
func TestP9AnotherJournalsSlowClockIsForgotten(t *testing.T) {
	w, m := newWorld(t, 1)
	w.elapsed += 2 * time.Hour
	w.run(time.Second)
	m.skew = -time.Hour
	w.run(time.Second)
	shown := m.now().Wall
	m.saveAt(shown)
	m.skew = 0
	w.elapsed += 10 * time.Minute
	w.run(2 * time.Second)
	m.save(1)
	w.run(2 * time.Second)
	m.goAway()
	other := w.add(memdisk.New(2))
	w.run(5 * time.Second)
	name := other.saveAt(shown.Add(time.Second))
	w.run(5 * time.Second)
	w.wantAllLanded()
	if off := w.billedAt(name).Sub(shown.Add(time.Second)); off != 0 {
		t.Errorf("it is billed %v from its true time", off)
	}
}

// The clock was slow for a second. The later events have their caller's time, or are stamped.
func TestP9AnotherJournalsSlowClockMovesNoTimeThatItNeverShowed(t *testing.T) {
	t.Run("a little slow", func(t *testing.T) { afterABriefSlowClock(t, 20*time.Second, true) })
	t.Run("a little slow, then stamps", func(t *testing.T) { afterABriefSlowClock(t, 20*time.Second, false) })
	t.Run("very slow", func(t *testing.T) { afterABriefSlowClock(t, time.Hour, true) })
}

func afterABriefSlowClock(t *testing.T, slow time.Duration, ownTimes bool) {
	w, m := newWorld(t, 1)
	w.elapsed += 2 * time.Hour
	w.run(time.Second)
	happened := w.store.now().Add(12*time.Second - slow)
	m.skew = -slow
	w.run(time.Second)
	m.saveAt(m.now().Wall)
	m.skew = 0
	for range 5 {
		if w.run(3 * time.Second); ownTimes {
			m.saveAt(m.now().Wall)
		} else {
			m.save(1)
		}
	}
	w.run(2 * time.Second)
	m.goAway()
	other := w.add(memdisk.New(2))
	w.run(5 * time.Second)
	name := other.saveAt(happened)
	w.run(5 * time.Second)
	w.wantAllLanded()
	if off := w.billedAt(name).Sub(happened); off != 0 {
		t.Errorf("it is billed %v from its true time", off)
	}
}

func TestP9ATimeThatWasOnlyMovedDownShowsNoClock(t *testing.T) {
	t.Run("moved down", func(t *testing.T) { afterATimeThatWasMovedDown(t, false) })
	t.Run("and up again", func(t *testing.T) { afterATimeThatWasMovedDown(t, true) })
}

func afterATimeThatWasMovedDown(t *testing.T, lifted bool) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.saveAt(m.now().Wall.Add(90 * time.Second))
	if lifted {
		w.run(5 * time.Second)
		w.store.lose(1)
		w.run(5 * time.Second)
	}
	w.comeBack(m)
	w.run(2 * time.Second)
	m.goAway()
	ahead := m.now().Wall.Add(90 * time.Second)
	w.elapsed += 10 * time.Second
	other := w.add(memdisk.New(2))
	w.run(5 * time.Second)
	name, sent := other.saveAt(ahead), w.store.now()
	w.run(2 * time.Second)
	if w.wantAllLanded(); w.store.landed[name].ClockFault || w.store.landed[name].ReportedTime != ahead || w.store.landed[name].Time.Sub(sent).Abs() > time.Second {
		t.Errorf("it lands as %+v", w.store.landed[name])
	}
}

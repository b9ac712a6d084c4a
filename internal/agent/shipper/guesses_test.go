package shipper

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// settle connects until the journal knows the time, and is cut off before it has sent anything.
func (m *machine) settle() {
	m.t.Helper()
	for i := 0; m.j.Unsettled(m.now()); i++ {
		if i == 100 {
			m.t.Fatalf("the journal does not settle: %+v", m.s.Status())
		}
		m.hangUp()
		m.elapsed += 25 * time.Millisecond
		m.connect()
	}
	m.goAway()
}

// Both copies learn the time, ten minutes apart, before either lands anything. The backup then lands its part, and
// the original lands the rest, and lists a sandbox that the reboot ended.
func TestP9TwoCopiesThatHaveBothSettledDateALostBootAlike(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, 5 * time.Minute, -time.Hour} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(wrong, " ", restart), func(t *testing.T) {
				w, m := newWorld(t, 1)
				m.goAway()
				w.elapsed += time.Minute
				m.skew = wrong
				m.reboot()
				claimed := m.stamp(1, func(e *event.Event) { e.Type = event.Claim })()[0]
				first, backup := m.save(1)[0], m.fs.Copy()
				w.elapsed += time.Second
				second := m.save(1)[0]
				w.elapsed += time.Minute
				other := w.add(backup)
				other.boots = 10
				other.reboot()
				other.settle()
				if w.elapsed += 10 * time.Minute; restart {
					w.store.restore(w.store.survivor())
				}
				m.skew = 0
				m.reboot()
				m.settle()
				var ended event.Time
				for _, s := range m.j.Running().Sandboxes {
					if s.Sandbox == claimed {
						ended = s.Ended
					}
				}
				if len(w.store.landed) > 0 {
					t.Fatal("something has landed already")
				}
				other.cut = false
				w.run(5 * time.Second)
				other.goAway()
				m.cut = false
				w.run(10 * time.Second)
				w.wantAllLanded()
				if got := w.billedAt(second).Sub(w.billedAt(first)); got != time.Second {
					t.Errorf("two events that were a second apart are billed %v apart", got)
				}
				if got := ended.Sub(w.billedAt(claimed)); got != time.Second {
					t.Errorf("the reboot came a second after the claim, and ends its sandbox %v after it", got)
				}
			})
		}
	}
}

// landInTwoParts saves two events a second apart under a wrong clock. A backup lands the first, and the original the second.
// Before the original learns the time, the backup goes through more wrong clocks. The result is how the two events are billed.
func landInTwoParts(t *testing.T, more int, tracked bool) (apart time.Duration, first, second event.Boot) {
	w, m := newTrackedWorld(t, 1)
	m.goAway()
	w.elapsed += time.Minute
	m.skew = time.Hour
	m.reboot()
	save := func() string { return m.stamp(1, func(e *event.Event) { e.Tracked = tracked })()[0] }
	early, backup := save(), m.fs.Copy()
	w.elapsed += time.Second
	late := save()
	w.elapsed += time.Minute
	other := w.add(backup)
	other.boots = 10
	other.reboot()
	other.settle()
	for other.skew = 2 * time.Hour; more > 0; more-- {
		w.elapsed += time.Minute
		other.reboot()
		other.save(1)
		other.settle()
	}
	w.elapsed += 10 * time.Minute
	m.skew = 0
	m.reboot()
	m.settle()
	other.cut = false
	w.run(5 * time.Second)
	other.goAway()
	m.cut = false
	w.run(10 * time.Second)
	w.wantAllLanded()
	return w.billedAt(late).Sub(w.billedAt(early)), w.store.landed[early].Boot, w.store.landed[late].Boot
}

// Once the backup has gone through more wrong clocks than the cell keeps, each copy makes its own guess.
// The boots of their parts then differ, so that billing does not charge the time between the parts.
func TestP9TwoCopiesDateALostBootAlikeOrGiveItTwoNames(t *testing.T) {
	if apart, first, second := landInTwoParts(t, wire.MaxClocks-1, true); apart != time.Second || first != second || !first.Guessed() {
		t.Errorf("while the cell keeps the guess, two events that were a second apart are billed %v apart, in boots %q and %q", apart, first, second)
	}
	if apart, first, second := landInTwoParts(t, wire.MaxClocks, true); apart == time.Second || first == second || !first.Guessed() || !second.Guessed() {
		t.Errorf("once the cell has dropped the guess, the two are billed %v apart, in boots %q and %q", apart, first, second)
	}
}

// Untracked events have no boot, so nothing tells billing that the two parts were dated by different guesses.
func TestP9TwoCopiesDateALostBootsUntrackedEventsAlike(t *testing.T) {
	if apart, _, _ := landInTwoParts(t, wire.MaxClocks-1, false); apart != time.Second {
		t.Errorf("while the cell keeps the guess, two events that were a second apart are billed %v apart", apart)
	}
	var wrong error
	if apart, _, _ := landInTwoParts(t, wire.MaxClocks, false); apart != time.Second {
		wrong = fmt.Errorf("two events that were a second apart are billed %v apart, with no mark", apart)
	}
	testkit.KnownBug(t, 154, wrong)
}

// The original is still in that boot, and so knows the error. The backup lands its part first.
func TestP9ACopyGoesByTheErrorThatItsOriginalHasMeasured(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	w.elapsed += time.Minute
	m.skew = time.Hour
	m.reboot()
	happened, first, backup := w.store.now(), m.save(1)[0], m.fs.Copy()
	w.elapsed += time.Minute
	m.settle()
	w.elapsed += 10 * time.Minute
	other := w.add(backup)
	other.boots = 10
	other.reboot()
	w.run(5 * time.Second)
	if off := w.billedAt(first).Sub(happened); off.Abs() > time.Second {
		t.Errorf("it is billed %v from its true time", off)
	}
}

func (w *world) billedAt(name string) event.Time {
	e := w.store.landed[name].Event
	if e.Moved() && !e.ClockFault {
		return e.ReportedTime
	}
	return e.Time
}
